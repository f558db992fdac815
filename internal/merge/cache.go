package merge

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"unique"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/flush"
)

type tableKey struct {
	scope       unique.Handle[scope]
	identity    flush.Identity
	fingerprint catalog.Fingerprint
}

type shapeKey struct {
	table *table
	text  string
}

// cache holds a bounded number of templates, and the shapes and tables that
// they use. What it drops keeps working for those who still hold it.
type cache struct {
	mu        sync.RWMutex
	limit     int
	templates map[templateKey]*template
	shapes    map[shapeKey]*shape
	tables    map[tableKey]*table
}

func (c *cache) init(limit int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = limit
	c.templates, c.shapes, c.tables = map[templateKey]*template{}, map[shapeKey]*shape{}, map[tableKey]*table{}
}

func (c *cache) lookUp(s unique.Handle[scope], text []byte) *template {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.templates[templateKey{s, string(text)}]
}

// replace puts fresh in the place of old, which may be nil, unless another
// template has got there first. It returns the one that is there.
func (c *cache) replace(old, fresh *template) *template {
	c.mu.Lock()
	defer c.mu.Unlock()
	if there := c.templates[fresh.key]; there != nil && there != old {
		return there
	}
	c.store(fresh)
	return fresh
}

// put enters t in the place of any other.
func (c *cache) put(t *template) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.store(t)
}

func (c *cache) store(t *template) {
	if len(c.templates) >= c.limit || len(c.shapes) >= 2*c.limit {
		c.evict()
	}
	c.templates[t.key] = t
}

// evict keeps the most recently used templates, up to half the limit, and what they need.
func (c *cache) evict() {
	byUse := slices.SortedFunc(maps.Values(c.templates), func(a, b *template) int {
		return cmp.Or(cmp.Compare(b.heat.window.load(), a.heat.window.load()), cmp.Compare(b.heat.uses.Load(), a.heat.uses.Load()))
	})
	shapes, tables := map[*shape]bool{}, map[*table]bool{}
	for i, t := range byUse {
		if i >= c.limit/2 {
			delete(c.templates, t.key)
		} else if t.isPlanned() && t.shape != nil {
			shapes[t.shape], tables[t.shape.table] = true, true
		}
	}
	maps.DeleteFunc(c.shapes, func(_ shapeKey, s *shape) bool { return !shapes[s] })
	maps.DeleteFunc(c.tables, func(_ tableKey, t *table) bool { return !tables[t] })
}

// share returns the one shape of that text on that table, making either if it is new.
func (c *cache) share(key tableKey, text string, newTable func() *table, newShape func(*table) *shape) *shape {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.tables[key]
	if t == nil || t.stale.Load() {
		t = newTable()
		c.tables[key] = t
	}
	s := c.shapes[shapeKey{t, text}]
	if s == nil {
		s = newShape(t)
		c.shapes[shapeKey{t, text}] = s
	}
	return s
}

// liveShapes returns the shapes whose tables have not changed.
func (c *cache) liveShapes() []*shape {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(c.shapes)), func(s *shape) bool { return s.table.stale.Load() })
}
