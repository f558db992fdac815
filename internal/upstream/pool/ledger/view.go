package ledger

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// This file answers questions, and changes nothing.

// Slots returns all, oldest first. A step may change the slice.
func (l *Ledger) Slots() []*Slot { return l.slots }

// Has reports whether one of them matches.
func (l *Ledger) Has(match func(*Slot) bool) bool { return slices.ContainsFunc(l.slots, match) }

// Group returns that of a login, or nil.
func (l *Ledger) Group(key Key) *Group { return l.groups[key] }

// Groups yields all, in any order.
func (l *Ledger) Groups() iter.Seq[*Group] { return maps.Values(l.groups) }

// Generation returns that of the newest primary which a dial has met.
func (l *Ledger) Generation() uint64 { return l.generation }

// Limits returns those of the latest Resize.
func (l *Ledger) Limits() Limits { return l.limits }

// Size returns the budget, which is below its limit while the server is full.
func (l *Ledger) Size() int { return l.budget.size }

// Places returns how many backends there may be now. That is the Size, unless clients hold more than it leaves them.
func (l *Ledger) Places() int { return l.budget.places() }

// Limit returns how many leases of a class one login can hold at once.
func (l *Ledger) Limit(class Class) int { return l.budget.limit(class) }

// BusyLimit returns how many brief transactions may run at once, or 0 for no limit.
func (l *Ledger) BusyLimit() int { return int(l.crowd.limit) }

// Leased returns how many slots count under a class.
func (l *Ledger) Leased(class Class) int { return l.budget.leased[class] }

// Pins returns how many slots are Pinned.
func (l *Ledger) Pins() int { return l.budget.pinned }

// Held returns how many leases never end by themselves.
func (l *Ledger) Held() int { return l.budget.held() }

// Working reports whether any other lease for clients or flushes is out.
func (l *Ledger) Working() bool { return l.budget.clients()+l.budget.leased[Flush] > l.budget.held() }

// Crowded reports whether there are so many logins that they would take each other's last backends.
func (l *Ledger) Crowded() bool { return 2*len(l.groups) > l.budget.size }

// Full returns when the server last had no room, and whether it may still have none.
func (l *Ledger) Full() (at time.Time, still bool) { return l.full.at, l.full.refusal != nil }

// ShutOut reports whether the server is full, and the node has no backend for statements.
func (l *Ledger) ShutOut(now time.Time) bool {
	return l.full.recent(now) && !l.Has(func(s *Slot) bool { return s.kind != backend.Own && s.conn != nil && s.Works() })
}

// WouldLosePlace reports whether another client would probably take that of a backend which is closed.
func (l *Ledger) WouldLosePlace(now time.Time) bool {
	return l.full.recent(now) || l.full.refusal != nil && !l.limits.ServerHasRoom
}

// LacksOwn reports whether the node has no backend of its own, and the server has last been full or refused that login.
func (l *Ledger) LacksOwn() bool {
	if l.Has(func(s *Slot) bool { return s.kind == backend.Own && s.conn != nil && s.Works() }) {
		return false
	}
	for _, g := range l.groups {
		if g.key.Own && g.refusal != nil {
			return true
		}
	}
	return l.full.refusal != nil
}

// Needed reports whether a client that could give up its backend should: another waits, or the pool is paused or too large.
func (l *Ledger) Needed() bool {
	return l.gate.Paused() || l.surplus() > 0 || slices.ContainsFunc(l.queues, func(q *queue) bool { return q.kind.ServesClients() })
}

// AnyWaits reports whether a Turn could find a request to move on.
func (l *Ledger) AnyWaits() bool {
	return len(l.queues)+len(l.pinning) > 0 || l.freed != nil && l.freed.dialing > 0
}

// Waiting returns how many requests of a class wait.
func (l *Ledger) Waiting(class Class) (n int) {
	for _, q := range l.queues {
		n += q.requests.Len() * one(q.class == class)
	}
	return n
}

// Waiting returns how many of a login's requests wait, and the longest that one has.
func (g *Group) Waiting(now time.Time) (n int, longest time.Duration) {
	for _, q := range g.queues {
		if r := q.head(); r != nil {
			n, longest = n+q.requests.Len(), max(longest, now.Sub(r.arrived))
		}
	}
	return n, longest
}

// Foresee reports whether a look-up would now find a backend that is ready, and whether there is room for a new one.
func (l *Ledger) Foresee(r Request, now time.Time) (ready, room bool) {
	g := r.Group
	q := g.queues[r.use()]
	if q == nil {
		q = &queue{use: r.use(), group: g}
	}
	if q.requests.Len() > 0 && !q.expectsKeeper(now) || !l.admits(q, now) {
		return false, false
	}
	r.queue = q
	ready = l.choose(&r) != nil || q.expectsLender(briefLease, now) || q.expectsKeeper(now)
	plenty := 2*len(l.slots) < l.budget.places() || len(g.slots) >= roomyShare
	return ready, plenty && g.refusal == nil && l.full.refusal == nil
}

// SoonLends reports whether a look-up should wait for a flush's backend, or for the end of another look-up.
// Many small nodes would else all plan it a second time, just when their server is slow.
func (l *Ledger) SoonLends(r Request, now time.Time) bool {
	q := &queue{use: r.use(), group: r.Group}
	r.queue = q
	return l.isCramped() && !l.withholds(q, now) && (l.choose(&r) != nil || q.expectsLender(lenderPatience, now))
}

// Usage is what the clients of a scope hold and want.
type Usage struct {
	Holds   int // backends
	Lasting int // of those, the ones that will not be given back soon
	Demand  int // leases, and requests that wait
	Pins    int // with listeners, and those that wait; beside any, one more for a pin that cannot wait
}

// Usage sums up a scope.
func (l *Ledger) Usage(of Scope, now time.Time) (u Usage) {
	var held, waiting int
	for _, s := range l.slots {
		if !of.Has(s) {
			continue
		}
		if held += one(s.Pinned() || s.charged && s.queue.class == Listen); s.kind.ServesClients() {
			u.Holds++
			u.Demand += one(s.charged)
			u.Lasting += one(s.charged && (!s.Returns() && s.state != Dialing || now.Sub(s.since) > dueWithin))
		}
	}
	for _, r := range l.pinning {
		waiting += one(of.Has(r.slot))
	}
	for _, q := range l.queues {
		if of.Covers(q.group.key) {
			u.Demand += q.requests.Len()
			waiting += q.requests.Len() * one(q.pins || q.class == Listen)
		}
	}
	u.Pins = held + max(waiting, one(held > 0))
	return u
}

// Room is what a budget leaves to clients.
type Room struct {
	Clients int // places that any may fill
	Spare   int // further ones, for logins without a lease
	Pins    int
}

// RoomIn returns the room in a budget of some size. rescues is as in Limits.
func RoomIn(size int, rescues bool) Room {
	b := budget{size: size, rescues: rescues}
	return Room{b.forClients(), b.spare(), b.maxHeld(false)}
}
