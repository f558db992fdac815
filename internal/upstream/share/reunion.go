package share

import "time"

// reunion keeps the first node at a restarted or promoted server from claiming all of it. The others would have
// the least budget just when their held statements arrive. See journal/riding-out-failures.md.
type reunion struct {
	generation   uint64 // of the server at the last census
	nodes, claim int    // as they were before it
	till         time.Time
}

// reunionWait is a few times the longest pause between a node's dials in an outage.
const reunionWait = 5 * time.Second

// note comes before each census is applied. It takes what the last one has left.
func (r *reunion) note(generation uint64, nodes, claim int, now time.Time) {
	if r.generation != 0 && generation > r.generation {
		if !r.awaits(nodes, now) {
			r.nodes, r.claim = nodes, claim
		}
		r.till = now.Add(reunionWait)
	}
	r.generation = max(r.generation, generation)
}

func (r *reunion) awaits(nodes int, now time.Time) bool { return nodes < r.nodes && now.Before(r.till) }

// most returns the largest claim of a node that finds so many.
func (r *reunion) most(nodes int, now time.Time) int {
	if r.awaits(nodes, now) {
		return r.claim
	}
	return MostAutomatic
}
