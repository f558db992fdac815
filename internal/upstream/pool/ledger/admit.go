package ledger

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// held reports whether a pause holds a kind of backend back. Logins go on, or nobody could resume.
func (l *Ledger) held(kind backend.Kind) bool { return l.gate.Paused() && kind.ServesClients() }

// withholds reports whether a queue gets no backend for now.
func (l *Ledger) withholds(q *queue, now time.Time) bool {
	return l.held(q.kind) || q.kind.ServesClients() && (l.gate.Unheard() || q.group.clients.Held(now) || l.gate.Barred(q.group.key.Database))
}

func (l *Ledger) admits(q *queue, now time.Time) bool {
	switch {
	case l.withholds(q, now), q.pins && !l.MayPin(q.group), q.class == Listen && !l.budget.mayHold(q.group.pinned == 0):
		return false
	case q.class == Session && !q.pins && q.leases > 0 && l.crowd.full(), l.strain.crowds(q, now), q.waits() && l.waitersFillLimit(q, now):
		return false
	case q.kind == backend.Own && q.class == Lookup && !q.group.Has(looksUp): // trials that hang must not keep the node from checking the primary
		return true
	}
	return l.budgetAdmits(q)
}

func (l *Ledger) budgetAdmits(q *queue) bool {
	b := &l.budget
	return b.admits(q.class, another) || q.isApart() && b.lendsFlushPlace() || q.leases == 0 && b.admits(q.class, l.needOf(q))
}

// waitersFillLimit reports whether leases that wait have all but one of the places that others leave under a limit on q's role or database.
// They get so many since only a backend gives a row its exact timeouts. A lease that is older than q's request may hold its lock, and so last as long.
func (l *Ledger) waitersFillLimit(q *queue, now time.Time) bool {
	if r := q.head(); r != nil {
		now = r.arrived
	}
	stays := func(s *Slot) bool {
		return s.Pinned() || s.charged && s.queue.class.ofClients() && !s.queue.waits() && !s.since.After(now)
	}
	fills := func(of Scope, limits ...int) bool {
		return slices.ContainsFunc(limits, func(limit int) bool {
			if limit <= 0 {
				return false
			}
			most := limit - 1 - l.count(func(s *Slot) bool { return of.Has(s) && stays(s) })
			return l.count(func(s *Slot) bool {
				return of.Has(s) && s.charged && !s.Pinned() && s.queue.waits() && s.queue.class == q.class
			}) >= max(1, most)
		})
	}
	key, nodes := q.group.key, l.limits.Nodes
	role, database := q.group.clients.ConnectionLimits()
	return fills(Scope{Role: key.User}, l.limits.OfRole(key.User), (role+nodes-1)/nodes) ||
		fills(Scope{Database: key.Database}, l.limits.OfDatabase(key.Database), (database+nodes-1)/nodes)
}

func looksUp(s *Slot) bool {
	return s.queue.class == Lookup && s.queue.purpose != KeepSnapshot && s.queue.leases > 0
}

// needOf ranks a queue by the leases that it, its login and its database hold. Pinned ones serve nobody else.
func (l *Ledger) needOf(q *queue) need {
	works := func(s *Slot) bool {
		return s.charged && !s.Pinned() && s.queue.class.ofClients() && s.queue.class != Listen
	}
	switch {
	case !q.unserved(), q.pins && q.group.pinned > 0:
		return another
	case q.finishesPrepared():
		return rescue
	case q.prepares() && q.group.served && q.purpose == PrepareAtOnce:
		return firstOfLogin
	case q.prepares() && q.group.served:
		return firstParse
	case q.class == Flush, q.group.served:
		return firstOfUse
	case l.count(func(s *Slot) bool { return works(s) && s.group.key.Database == q.group.key.Database }) > 0:
		return firstOfLogin
	}
	return firstOfDatabase
}

// holdsDials reports whether a pause keeps g from opening even a backend for look-ups.
func (l *Ledger) holdsDials(g *Group) bool { return l.gate.Settled() && l.loginWrites(g.key) }
