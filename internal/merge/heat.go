package merge

import (
	"sync"
	"sync/atomic"
	"time"
)

// Planning a form costs the database as much as dozens of inserts, and so does
// readying each backend for it. That is nothing for a few forms, but ruinous for
// thousands whose rows seldom meet. So when more than crowdForms are used within
// one heatWindow, only those with busyRows in a window, whose rows do meet, get a
// shape of their own. The rest go in mixed batches. A form that cannot gets a shape
// at hotRows, and below that its rows run alone.
const (
	heatWindow = 2 * time.Second
	crowdForms = 256
	hotRows    = 32
	busyRows   = 2048
	// Fewer forms make a crowd on a node that keeps fewer than this many plans for each.
	plansAForm = 32
)

const reasonRare = "it is rare, and very many forms of insert are in use"

// crowd counts the forms in use.
type crowd struct {
	limit int // more forms than this are a crowd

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
	if c.forms > c.limit {
		c.crowdedTill.store(window + 2*heatWindow)
	}
}

// heat counts one form's uses. The count may be a little off when they race.
type heat struct {
	window instant // when the one with the latest use began
	uses   atomic.Int32
	before atomic.Int32 // uses in the window before
}

// windowAt returns when the window began. That is never zero, which stands for no use yet.
func windowAt(now time.Duration) time.Duration { return now - now%heatWindow + 1 }

// touch records a use of a form that does not count towards the crowd.
func (h *heat) touch(now time.Duration) {
	if window := windowAt(now); window > h.window.load() {
		h.window.store(window)
	}
}

// use records a use, and reports whether a shape would serve the form better than running alone.
func (h *heat) use(c *crowd, now time.Duration) bool {
	window := windowAt(now)
	if last := h.window.load(); window > last && h.window.ns.CompareAndSwap(int64(last), int64(window)) {
		h.before.Store(h.uses.Swap(0))
		if window != last+heatWindow {
			h.before.Store(0)
		}
		c.enter(window)
	}
	if h.uses.Load() < busyRows {
		h.uses.Add(1)
	}
	return h.reaches(hotRows, c, now)
}

// reaches reports whether the form has had so many uses in a window, or need not.
func (h *heat) reaches(uses int32, c *crowd, now time.Duration) bool {
	return max(h.uses.Load(), h.before.Load()) >= uses || now > c.crowdedTill.load()
}
