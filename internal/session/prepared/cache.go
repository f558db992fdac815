package prepared

import (
	"strconv"
	"sync/atomic"

	"pgcarpool/internal/upstream/backend"
)

// Prefix starts the name of every statement that the proxy prepares on a backend.
const Prefix = "pgcarpool_"

// Copy is a statement on one backend.
type Copy struct {
	Name []byte

	key      Key
	lastUsed uint64
	home     atomic.Pointer[identity] // nil once it is gone. Clients whose statement this was read it without the lease
}

// identity tells caches apart, and keeps nothing of theirs alive.
type identity struct{ _ byte }

// Key is what clients must agree in to share a Copy.
type Key struct {
	Digest  Digest
	Parsing backend.Settings
	Own     string // the text of a statement of the proxy's own, which has neither of those
}

// Cache is the statements that one backend has. It belongs to whoever has the lease.
type Cache struct {
	id       *identity
	copies   map[Key]*Copy
	capacity int
	clock    uint64  // counts uses, and numbers names
	retired  []*Copy // still to be closed
}

// NewCache returns the Cache of a backend that has no statements.
func NewCache(capacity int) *Cache {
	return &Cache{id: new(identity), copies: map[Key]*Copy{}, capacity: capacity}
}

// New names a statement that is about to be parsed. Names are never used twice, so that a Parse or a
// Close that the server skips cannot leave one with the wrong text.
func (c *Cache) New() *Copy {
	c.clock++
	p := &Copy{Name: strconv.AppendUint([]byte(Prefix), c.clock, 10), lastUsed: c.clock}
	p.home.Store(c.id)
	return p
}

// Has reports whether p, which may be nil or from elsewhere, is on this backend, and counts that as a use.
func (c *Cache) Has(p *Copy) bool {
	if p == nil || p.home.Load() != c.id {
		return false
	}
	c.clock++
	p.lastUsed = c.clock
	return true
}

// Find returns the Copy that is shared under a key, or nil.
func (c *Cache) Find(key Key) *Copy {
	if p := c.copies[key]; c.Has(p) {
		return p
	}
	return nil
}

// Store shares p with later leases, in place of its predecessor or else of the least recently used.
func (c *Cache) Store(key Key, p *Copy) {
	victim := c.copies[key]
	if victim == nil && len(c.copies) >= c.capacity {
		for _, other := range c.copies {
			if victim == nil || other.lastUsed < victim.lastUsed {
				victim = other
			}
		}
	}
	if victim != nil {
		c.Retire(victim)
	}
	p.key, c.copies[key] = key, p
}

// Forget drops a statement that the backend does not have.
func (c *Cache) Forget(p *Copy) {
	p.home.Store(nil)
	if c.copies[p.key] == p {
		delete(c.copies, p.key)
	}
}

// ForgetAll is Forget for every statement.
func (c *Cache) ForgetAll() {
	for _, p := range c.copies {
		c.Forget(p)
	}
}

// Retire drops a statement that the backend has yet to be told to close.
func (c *Cache) Retire(p *Copy) {
	c.Forget(p)
	c.retired = append(c.retired, p)
}

// RetireAll is Retire for every statement.
func (c *Cache) RetireAll() {
	for _, p := range c.copies {
		c.Retire(p)
	}
}

// TakeRetired returns the statements to close. The list lasts until the next is retired.
func (c *Cache) TakeRetired() (retired []*Copy) {
	retired, c.retired = c.retired, c.retired[:0]
	return retired
}
