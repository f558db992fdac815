package ledger

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

// Statements that wait for a lock, or for their clients, can fill all places of the clients' before anybody knows that they will.
// Then requests of another sort than those are set apart, in queues that may have some of the places that are kept for commits.
// Nothing shows that they will give those back, so they get none that is kept for another login.
// See journal/set-apart.md.

// Shape identifies a statement but for its values. Zero is one that is not known.
type Shape uint64

// sort is what requests have in common that will probably wait for the same thing.
type sort struct {
	group    *Group
	startup  settings.Startup
	settings settings.Set
	shape    Shape
}

func (r *Request) sort() sort { return sort{r.Group, r.Startup, r.Want, r.Shape} }

// blocked reports whether r is known to need a table that is locked.
func (r *Request) blocked() bool { return !r.Since.IsZero() }

func (u use) isApart() bool { return u.purpose == apart }

// maySetApart reports whether a use's requests are moved between queues.
func (u use) maySetApart() bool {
	return u.class == Session && !u.pins && (u.purpose == Ordinary || u.isApart())
}

// findJam returns the sorts that last, if the clients have no place left and most of those do not come back. Otherwise it returns nil.
func (l *Ledger) findJam() map[sort]bool {
	b := &l.budget
	lasts := func(s *Slot) bool { return s.charged && s.age == overdue && s.queue.class.ofClients() }
	if b.admits(Session, another) || 2*l.count(func(s *Slot) bool { return lasts(s) && s.Returns() }) < max(1, b.forClients()-b.held()) {
		return nil
	}
	jam := map[sort]bool{}
	for _, s := range l.slots {
		if s.Returns() && s.age != brief {
			jam[s.sort] = true
		}
	}
	for _, q := range l.queues {
		for r := q.head(); r != nil && q.maySetApart(); r = r.behind {
			if r.blocked() {
				jam[r.sort()] = true
			}
		}
	}
	return jam
}

// queueFor returns the queue in which r should wait just now.
func (l *Ledger) queueFor(r *Request) *queue {
	u := r.use()
	home := r.Group.queue(u)
	if l.jam == nil || !u.maySetApart() || r.Shape == 0 || r.blocked() || l.jam[r.sort()] || l.budgetAdmits(home) {
		return home
	}
	u.purpose = apart
	return r.Group.queue(u)
}

// setApart moves waiting requests as a jam begins, changes or ends. Each keeps its time of arrival.
func (l *Ledger) setApart() {
	l.jam = l.findJam()
	for _, q := range slices.Clone(l.queues) {
		for r := q.head(); r != nil && q.maySetApart() && (l.jam != nil || q.isApart()); {
			next := r.behind
			if to := l.queueFor(r); to != q {
				l.dequeue(r)
				r.queue = to
				l.enqueue(r)
			}
			r = next
		}
	}
}
