package pool

import "pgcarpool/internal/backend"

// Class is a use of a backend. Each has its own share of the budget.
type Class uint8

const (
	Flush   Class = iota // flushes and their catalog look-ups
	Large                // flushes of large rows
	Replay               // a row that runs alone
	Waiter               // a replay that is known to wait for a lock
	Session              // a client's statement or transaction
	Lookup               // checks of logins and of the primary
	Listen               // a shared listener, held for long
	classes
)

func (c Class) String() string {
	return [classes]string{"flush", "large", "replay", "waiter", "session", "lookup", "listen"}[c]
}

// kind says which backends may serve the class.
func (c Class) kind() backend.Kind {
	switch c {
	case Flush, Large:
		return backend.Flushing
	case Lookup, Listen:
		return backend.Internal
	}
	return backend.General
}

// budget counts leases, and decides whether a class may have another.
//
// A class may always use its reserve. Beyond that it competes, up to its limit,
// for what no class has reserved. Idle backends do not count: any can be evicted.
type budget struct {
	size    int
	reserve [classes]int
	limit   [classes]int
	maxHeld int // of pins and listeners together

	leased   [classes]int // pinned backends count under their class too
	evicting [classes]int // leases that are still replacing an evicted backend
	pinned   int
}

func (b *budget) resize(size int) {
	b.size = size
	n := max(size, 1)
	from := func(least, share int) int {
		if n < least {
			return 0
		}
		return max(1, share)
	}
	b.reserve = [classes]int{
		Flush: from(2, min(n/3, max(4, n/6))), Session: from(3, 1), Lookup: from(4, 1), Replay: from(5, n/12), Waiter: from(8, 1),
	}
	sessions := n - b.reserve[Flush] - b.reserve[Lookup] - b.reserve[Replay] - b.reserve[Waiter]
	// Pins never end by themselves, so they leave flushes their whole limit.
	b.maxHeld = max(1, (sessions+b.reserve[Flush]-max(1, n/3))*3/4)
	b.limit = [classes]int{
		Flush: max(1, n/3), Large: max(1, n/2), Replay: max(1, n/4), Waiter: max(1, n/8),
		Session: sessions, Lookup: max(2, n/8), Listen: b.maxHeld,
	}
}

func (b *budget) admits(c Class) bool {
	payer := c
	if c == Large && b.leased[Large] == 0 {
		payer = Flush
	}
	if b.charged(payer) < b.reserve[payer] {
		return true
	}
	return b.leased[c] < b.limit[c] && (c != Listen || b.mayHold()) && b.hasRoom(c)
}

// charged returns the leases that count against a class's reserve. Large has none, since one more
// would be lost to the sessions, so its first lease counts as a Flush.
func (b *budget) charged(c Class) int {
	switch first := min(b.leased[Large], 1); c {
	case Flush:
		return b.leased[c] + first
	case Large:
		return b.leased[c] - first
	}
	return b.leased[c]
}

// hasRoom reports whether one more lease would leave every class its reserve.
func (b *budget) hasRoom(c Class) bool {
	spoken := 0
	for k := range classes {
		spoken += max(b.charged(k), b.reserve[k])
	}
	if c == Listen {
		// The sessions that hold all the rest may be waiting for this very
		// listener. It borrows from the replays, and the next sessions to end pay that back.
		spoken -= max(1, b.reserve[Replay]+b.reserve[Waiter])
	}
	return spoken < max(b.size, 1)
}

// mayHold reports whether there is room for another pin or listener.
func (b *budget) mayHold() bool { return b.pinned+b.leased[Listen] < b.maxHeld }

// mayEvict reports whether a class may replace one more backend. A login costs
// the server as much as hundreds of rows. With more logins than backends, strict
// order would spend every lease on logging in, while open backends stood idle.
func (b *budget) mayEvict(c Class) bool { return b.evicting[c] < max(2, b.limit[c]/4) }
