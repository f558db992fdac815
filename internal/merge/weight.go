package merge

import "runtime/debug"

// The cache is bounded in bytes too, since a form of a wide table takes a hundred times the usual. These are estimates.

// cacheRoom is the most that the cache may weigh.
func cacheRoom() int { return int(min(256<<20, debug.SetMemoryLimit(-1)/8)) }

// weight leaves out the verdict.
func (t *template) weight() int { return 1<<10 + 2*len(t.key.text) }

// weight includes a shape, although forms may share one, and leaves out its table.
func (p *planned) weight(shapeKey string) int {
	return 4<<10 + 4*len(shapeKey) + 2*len(p.binding.Own) + 256*(len(p.binding.Sources)+len(p.binding.Returned)) + len(p.identity.Condition)
}
