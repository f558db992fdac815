package pool

// budget counts leases, and decides whether a queue may have another. Idle backends do not count: any can be replaced.
//
// A lease may last as long as a lock does, and cannot be taken back. So three things are kept from those
// that want more: a place for look-ups, as many for flushes as they have lately used, and a few spare
// places. The spare ones go only to a queue that has no lease at all, so that a stuck login or table stops no other.
type budget struct {
	size      int
	logins    int  // that have clients
	flushes   int  // how many have lately been wanted at once
	prepares  bool // the server allows prepared transactions
	stretched bool // size is more than the node's share; see stretch

	leased   [classes]int // with pinned backends, and discarded ones that have not yet ended
	evicting [classes]int // leases that are still replacing an evicted backend
	pinned   int
	elders   int // leases from before the share last shrank
	former   int // the size until then
	least    int // what the leases have needed since then, elders or not; it only falls
}

// spare returns how many places are kept for queues without a lease.
func (b *budget) spare() int {
	if b.size < 6 {
		return 0
	}
	return max(1, min(b.logins-1, b.size/8))
}

// twoPhase returns how many places are kept for TwoPhase.
func (b *budget) twoPhase() int {
	if !b.prepares {
		return 0
	}
	return min(1, b.spare())
}

// reserve returns how many places are kept for a class.
func (b *budget) reserve(c Class) int {
	// What pins and listeners leave must do for a look-up, a flush and one more.
	switch open := b.size - b.pinned - b.leased[Listen]; {
	case c == Lookup && b.size >= 2, c == Session && open >= 4, c == Flush && open >= 3 && b.spare() == 0:
		return 1
	case c == Flush && open >= 3:
		return min(b.flushes, b.size/3, max(4, b.size/6))
	}
	return 0
}

// limit returns how many leases a class can hold at once, but for the first of each queue.
func (b *budget) limit(c Class) int {
	switch n := b.size; c {
	case Flush:
		return max(1, n/3, min(n-8, n*3/4))
	case Replay:
		return max(1, n/4)
	case Waiter:
		return max(1, min(2, n/4), n/6)
	case Lookup:
		return max(2, n/8)
	case Listen:
		return b.maxHeld()
	}
	return max(1, b.size-b.reserve(Lookup)-b.reserve(Flush)-b.spare()-b.twoPhase())
}

// maxHeld bounds pins and listeners together. They never end by themselves, so they leave a third to the rest.
func (b *budget) maxHeld() int { return max(1, b.size*2/3-2) }

// mayHold reports whether there is room for another pin or listener. A login's first has a little more.
func (b *budget) mayHold(first bool) bool { return !b.stretched && b.held() < b.mostHeld(first) }

func (b *budget) held() int { return b.pinned + b.leased[Listen] }

func (b *budget) mostHeld(first bool) int {
	if first {
		return b.maxHeld() + b.size/8
	}
	return b.maxHeld()
}

// stretch returns the size that leaves a few places beside the pins and listeners, which a larger share may have allowed.
func (b *budget) stretch(share int) int {
	if within := (budget{size: share}); b.held() <= within.mostHeld(true) {
		return share
	}
	return max(share, b.held()+max(4, min(share/3, 8)))
}

// withElders returns a size with room for the elders that a share has no place for.
func (b *budget) withElders(share int) int {
	within := *b
	within.size, within.flushes = share, max(b.flushes, 1)
	return max(share, min(share+b.elders-within.limit(Session), b.former), b.least)
}

// needs returns the size that leaves a flush and a look-up a place beside the other leases, and admits no more of those.
func (b *budget) needs() int {
	n := b.twoPhase()
	for c := range classes {
		kept := min(b.reserve(c), 1)
		if c != Flush && c != Lookup {
			kept = max(kept, b.leased[c])
		}
		n += kept
	}
	return n
}

// admits reports whether a queue of a class may have another lease. first says that it has none.
func (b *budget) admits(c Class, first bool) bool {
	switch {
	case c == Lookup:
		return b.leased[c] < b.limit(c) && (b.leased[c] == 0 || b.room(c, 0) > 0)
	case c == Listen && b.spare() == 0:
		// The sessions that hold all the rest may be waiting for this very listener.
		return b.room(c, 0) > 0
	case first || c == Listen:
		return b.room(c, 1) > 0
	}
	return b.leased[c] < b.limit(c) && b.room(c, b.size) > b.spare()
}

// room returns how many more leases a class could have, if each other kept its reserve up to most.
func (b *budget) room(c Class, most int) int {
	room := max(b.size, 1) - b.leased[c] - b.twoPhase()
	for other := range classes {
		if other != c {
			room -= max(b.leased[other], min(b.reserve(other), most))
		}
	}
	return room
}

// mayEvict reports whether a class may replace one more backend. A login costs
// the server as much as hundreds of rows. With more logins than backends, strict
// order would spend every lease on logging in, while open backends stood idle.
func (b *budget) mayEvict(c Class) bool { return b.evicting[c] < max(2, b.size/12) }
