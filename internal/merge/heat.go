package merge

import (
	"sync"
	"sync/atomic"
	"time"
)

// Planning a form costs the database as much as dozens of inserts, and so does
// readying each backend for it. That is nothing for a few forms, but ruinous for
// thousands whose rows seldom meet. So when more than crowdForms are used within
// one heatWindow, only those with hotRows in a window merge.
const (
	heatWindow = 2 * time.Second
	crowdForms = 256
	hotRows    = 32
)

const reasonRare = "it is rare, and very many forms of insert are in use"

// crowd counts the forms in use.
type crowd struct {
	mu     sync.Mutex
	window time.Duration // when the current one began
	forms  int           // used in it

	crowdedTill instant
}

func (c *crowd) enter(window time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if window > c.window {
		c.window, c.forms = window, 0
	}
	c.forms++
	if c.forms > crowdForms {
		c.crowdedTill.store(window + 2*heatWindow)
	}
}

// heat counts one form's uses. The count may be a little off when they race.
type heat struct {
	window instant // when the one with the latest use began
	uses   atomic.Int32
	wasHot atomic.Bool // in the window before
}

// use records a use, and reports whether the form is worth merging.
func (h *heat) use(c *crowd, now time.Duration) bool {
	window := now - now%heatWindow + 1 // never zero, which stands for no use yet
	if last := h.window.load(); window > last && h.window.ns.CompareAndSwap(int64(last), int64(window)) {
		h.wasHot.Store(h.uses.Swap(0) >= hotRows && window == last+heatWindow)
		c.enter(window)
	}
	hot := h.uses.Load() >= hotRows || h.uses.Add(1) >= hotRows
	return hot || h.wasHot.Load() || now > c.crowdedTill.load()
}
