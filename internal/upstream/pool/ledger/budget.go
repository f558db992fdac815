package ledger

// budget counts leases, by Ledger.tally, and decides whether a queue may have another. Idle backends do not count: any can be replaced.
//
// A lease may last as long as a lock does, and cannot be taken back. So some places are always kept from those that
// want more, whether or not anybody has lately asked for them: for look-ups, for flushes, for the barrier, for work
// that ends others' waits, and for a login or a database that has no backend. They depend on the size alone.
// Beyond those, each login that has clients is promised a place.
type budget struct {
	size      int
	rescues   bool // all clients may come to wait for a prepared transaction, or for a standby that connects through the node
	overdraws bool // the size may fall below what clients hold, and the reserves then lie beside that; see places
	prepares  bool // some client has sent a Parse by itself; see Prepare

	leased    [Classes]int // with pinned backends, and discarded ones that have not yet ended
	evicting  [Classes]int // leases that are still replacing an evicted backend
	pinned    int
	lent      int // clients' leases that were given a kept place
	apart     int // others, which were given one of the flushes' places
	due       int // those of the former that are young, and so will soon give it back themselves
	preparing int // leases for such a Parse
	stuck     int // replays that have lasted, as of the last sweep
	logins    int // that have a client without a pin, or are served
	served    int // logins with a statement's lease that is neither pinned nor known to wait
}

// need is how badly a queue needs a lease.
type need uint8

const (
	another         need = iota // it has one
	firstOfUse                  // its login has leases for other uses
	firstParse                  // the same, for Prepare
	firstOfLogin                // only other roles of its database have any
	firstOfDatabase             // none has
	rescue                      // those who hold all the rest may be waiting for it
)

// The sizes from which a reserve is affordable.
const (
	sizeForSpare   = 6
	sizeForBarrier = 12 // below it, flushes and the barrier take turns: both wait only for a commit
)

// one returns 1 if the condition holds, and else 0.
func one(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (b *budget) forLookups() int { return one(b.size >= 2) }
func (b *budget) forRescue() int  { return one(b.rescues && b.size >= sizeForSpare) }

// forBarrier returns whether that has a place of its own. It shares the flushes' only one while a statement that is set apart has it.
func (b *budget) forBarrier() int {
	return one(b.size >= sizeForBarrier && (b.apart == 0 || b.forFlushes() > 1))
}

func (b *budget) forFlushes() int {
	if b.size < 3 || b.size < sizeForSpare && b.size-b.held() < 3 { // the one open place serves all in turn
		return 0
	}
	return max(1, min(b.size/12, 4))
}

// ofFlushes returns how many of their places clients have. One always stays.
func (b *budget) ofFlushes() int { return min(b.apart, max(0, b.forFlushes()-1)) }

// flushes returns how many leases count against the places that are kept for those.
func (b *budget) flushes() int { return b.leased[Flush] + b.ofFlushes() }

// lendsFlushPlace reports whether a statement that is set apart may have one, or the barrier's if there is only one.
func (b *budget) lendsFlushPlace() bool {
	if b.forFlushes() <= 1 {
		return b.forBarrier() > 0 && b.leased[Barrier] == 0 && b.free() >= 0
	}
	return b.apart < b.forFlushes()/2 && b.flushes() < b.forFlushes() && b.free() >= 0
}

// spare returns how many places are kept for logins without a lease. The last of several is for a database without one.
func (b *budget) spare() int {
	if b.size < sizeForSpare {
		return 0
	}
	return max(1, b.size/12)
}

func (b *budget) reserves() int {
	return b.forLookups() + b.forFlushes() + b.forBarrier() + b.forRescue() + b.spare()
}

// forClients returns how many places any clients may fill.
func (b *budget) forClients() int { return max(1, b.size-b.reserves()) }

// forPlain returns how many of those are kept from blocked rows, for statements that need no pin.
func (b *budget) forPlain() int { return min(b.forClients()-1, max(1, b.forClients()/4)) }

func (b *budget) clients() int {
	return b.leased[Session] + b.leased[Replay] + b.leased[Waiter] + b.leased[Listen]
}

// held returns how many leases never end by themselves.
func (b *budget) held() int { return b.pinned + b.leased[Listen] }

// maxHeld bounds those. A login's first has a little more room.
func (b *budget) maxHeld(first bool) int {
	most, open := b.size*2/3-2, b.forClients()
	if first {
		most += b.size / 8
	}
	return max(1, min(most, open-max(1, open/8)))
}

func (b *budget) mayHold(first bool) bool { return b.held() < b.maxHeld(first) }

// places returns how many backends there may be now. That is the size, unless clients hold more than it leaves them.
// It then falls to the size as their leases end.
func (b *budget) places() int {
	taken := b.clients() - b.ofFlushes() - min(b.lent, b.spare()+b.forRescue())
	if !b.overdraws {
		return b.size
	} else if b.held() > b.maxHeld(true) {
		taken = max(taken, b.held()+max(1, b.forPlain()))
	}
	return max(b.size, taken+b.reserves())
}

// free returns how many places are neither leased, nor kept for look-ups, flushes and the barrier.
func (b *budget) free() int {
	commits := max(b.flushes()+b.leased[Barrier], b.forFlushes())
	if b.forBarrier() > 0 {
		commits = max(b.flushes(), b.forFlushes()) + 1
	}
	return max(b.places(), 1) - max(b.leased[Lookup], b.forLookups()) - commits - b.clients() + b.ofFlushes()
}

// room returns how many of the free places a need may have.
func (b *budget) room(n need) int {
	kept := b.spare()
	switch n {
	case rescue:
		return b.free()
	case firstOfDatabase:
		kept = 0
	case firstOfLogin:
		kept = min(1, max(0, kept-1))
	case firstOfUse, firstParse: // one stays for another role, and one for another database
		kept = min(kept, max(2, kept/2))
	case another:
	}
	// While those are out, a place that another lease frees is anybody's. Or logins that are always new would get every one.
	return b.free() - min(b.forRescue()+kept, max(0, b.forRescue()+b.spare()-b.due))
}

// promised returns how many places await the first statements of connected logins. With those that such statements have, they
// are at most half of what pins leave.
func (b *budget) promised() int {
	return max(0, min(b.logins, (b.forClients()-b.held())/2)-b.served)
}

// forParse returns how many of the clients' places await a Parse, since no spare one would serve it.
func (b *budget) forParse() int {
	return one(b.prepares && b.preparing == 0 && b.spare() <= 2 && b.forClients()-b.held() >= 4)
}

// limit returns how many leases of a class one queue can hold at once.
func (b *budget) limit(c Class) int {
	switch n := b.size; c {
	case Flush:
		return max(1, n/3, min(n-8, n*3/4))
	case Replay:
		return max(1, n/4)
	case Waiter:
		return max(1, min(b.mostBlocked(), b.forClients()-b.forPlain())*3/4)
	case Lookup:
		return max(2, n/8)
	case Listen:
		return b.maxHeld(false)
	case Barrier:
		return 1
	}
	return b.forClients()
}

func (b *budget) mostBlocked() int { return max(1, b.size/2) }

// admits reports whether a queue of a class may have another lease.
func (b *budget) admits(c Class, n need) bool {
	promised := b.promised() * one(c == Waiter || c != Flush && n < firstOfLogin)
	promised += b.forParse() * one(c == Waiter || c != Flush && n < firstParse)
	if c == Session {
		return b.room(n) > promised
	}
	within := n != another || b.leased[c] < b.limit(c)
	owed := max(0, b.forPlain()-max(0, b.leased[Session]-b.pinned))
	switch c {
	case Lookup:
		return b.leased[c] == 0 || b.leased[c] < b.limit(c) && b.free() > 0
	case Barrier: // those who hold all the rest may be waiting for it, but a flush is not
		return b.leased[c] == 0 && (b.forBarrier() > 0 || b.leased[Flush] == 0 || b.room(firstOfUse) > 0)
	case Listen: // the sessions that hold all the rest may be waiting for this very listener
		return b.room(firstOfDatabase)+max(0, b.forFlushes()-one(b.spare() > 0)-b.flushes()) > 0
	case Waiter: // it will only wait, so it gets no spare place
		return within && b.leased[c] < b.mostBlocked() && b.room(another) > max(promised, owed*one(b.leased[c] > 0))
	case Flush:
		if b.flushes()+b.leased[Barrier]*(1-b.forBarrier()) < b.forFlushes() {
			return true
		}
	case Replay: // one that no flush has tried may be waiting for a lock, which the next does not need
		within = within || b.leased[c]-b.stuck < b.limit(c) && b.room(n) > owed
	}
	return within && b.room(n) > max(promised, min(owed, 1)*one(b.leased[c] > 0))
}
