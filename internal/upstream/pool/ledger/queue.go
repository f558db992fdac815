package ledger

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
)

// Request is a caller that wants a backend, or a pin for the one that it has. The caller sets the exported fields.
type Request struct {
	queue         *queue
	arrived       time.Time
	queued        bool
	ahead, behind *Request // its neighbours in its queue
	dialled       bool     // a dial has had it, and may go on after the answer
	passed        uint8    // how many namesakes have gone before it

	answered bool // or withdrawn
	kept     bool // its slot has a kept place
	slot     *Slot
	err      error
	Done     chan struct{} // which the ledger only carries

	Group    *Group
	Class    Class
	Kind     backend.Kind
	Purpose  Purpose
	Table    Table
	Pinned   bool // the lease starts pinned
	Stamps   bool // it reads a login's stamp; see IsHearer
	Lenders  Lenders
	Defaults *backend.Defaults // nil: the login's present ones
	Startup  settings.Startup

	Want     settings.Set
	Prefer   uint32 // the process ID of a backend, or 0
	Client   uint32 // who asks, if it should get the backend that it had last while no other has had that. Or 0
	Adapts   bool   // a backend with further custom settings is better than a login
	Urgent   bool   // it goes before all that are not
	Fresh    bool   // it wants a new login
	Lendable bool   // it could do with a backend that lacks its startup parameters; see login.Lending
	Gentle   bool   // under a connection limit, that takes the place of no client's last backend

	// See apart.go.
	Shape Shape     // of its first statement
	Since time.Time // when it first asked, if it has given a kept place back

	// The ledger only carries these too.
	Secret   backend.Secret // of a Fresh one
	RoleHash string         // of a Trial: the role's, from before it arrived
	Repeated bool           // a backend was opened for it while its defaults may have changed and changed back

	Leftovers string // see login.Leftovers
}

// Answered reports whether r has had its Grant or Refuse, or was withdrawn.
func (r *Request) Answered() bool { return r.answered }

// Answer returns the outcome of a request that is Answered.
func (r *Request) Answer() (*Slot, error) { return r.slot, r.err }

// OnSufferance reports whether it was granted a kept place, which it must give back sooner than wait for a table's lock.
func (r *Request) OnSufferance() bool {
	return r.kept && (r.queue.purpose == PrepareAtOnce || r.queue.isApart())
}

// Reusable reports whether the ledger is done with a request that is Answered.
func (r *Request) Reusable() bool { return !r.dialled }

// Heeded reports whether a Turn would look at the queue of a request that waits.
func (r *Request) Heeded() bool { return r.queue.heeded }

func (r *Request) use() use {
	return use{r.Class, r.Kind, r.Pinned, r.Stamps, r.Lenders, r.Purpose, r.Table, r.Defaults, r.Startup}
}

// Trial reports whether r tries a login that a client chose.
func (r *Request) Trial() bool { return r.Fresh && r.queue.kind != backend.Own }

// passedFor bounds the lead of a login's clients with rare startup parameters. Each set has a queue, which mostly has no lease.
const passedFor = time.Second

func (r *Request) before(other *Request) bool {
	switch {
	case r.Urgent != other.Urgent:
		return r.Urgent
	case r.Fresh != other.Fresh && r.queue == other.queue && r.queue.kind == backend.Own: // only a new login can end a stall
		return r.Fresh
	case r.Urgent && r.queue.isRare() != other.queue.isRare():
		return other.queue.isRare()
	case r.queue.rivals(other.queue) && r.arrived.Sub(other.arrived).Abs() > passedFor:
		return r.arrived.Before(other.arrived)
	case r.queue.leases != other.queue.leases:
		return r.queue.leases < other.queue.leases
	case r.queue.group != other.queue.group && r.queue.unserved() != other.queue.unserved(): // a login gains nothing by many sets of options
		return r.queue.unserved()
	}
	return r.arrived.Before(other.arrived)
}

// use is what a login wants a backend for. Request explains the fields.
type use struct {
	class    Class
	kind     backend.Kind
	pins     bool
	stamps   bool
	lenders  Lenders
	purpose  Purpose
	table    Table
	defaults *backend.Defaults
	startup  settings.Startup
}

// queue holds the requests of one login and use, oldest first.
type queue struct {
	use
	group    *Group
	requests line
	shortage shortage
	times    leaseTimes
	leases   int  // that it holds or is opening, but for pinned ones
	heeded   bool // it is in the window
}

func (g *Group) queue(u use) *queue {
	q := g.queues[u]
	if q == nil {
		q = &queue{use: u, group: g}
		g.queues[u] = q
	}
	return q
}

// isRare reports whether q has options that no other client shares. Each such set takes a login for its look-up, and
// after a reload of the server thousands may want one at once.
func (q *queue) isRare() bool {
	return q.startup != settings.Startup{} && q.group.clients.With(q.startup) < 2
}

// rivals reports whether two queues are of one login and class, and have different startup parameters.
func (q *queue) rivals(other *queue) bool {
	return q.group == other.group && q.class == other.class && q.startup != other.startup
}

func (q *queue) head() *Request { return q.requests.first }

// unserved reports whether q's login has no lease for q's use, whatever its clients' startup parameters.
func (q *queue) unserved() bool {
	return q.leases == 0 && !q.group.Has(func(s *Slot) bool {
		other := s.queue.use
		other.startup = q.startup
		return other == q.use && s.queue.leases > 0
	})
}

// starts reports whether s's backend has the defaults and the parameters that q's clients logged in with.
func (q *queue) starts(s *Slot) bool {
	if s.startup != q.startup {
		return false
	}
	if q.defaults == nil {
		return s.defaults.Same(q.group.clients.Defaults())
	}
	return s.defaults.Same(q.defaults)
}

// enqueue puts r in its place: at the back if it is new, near the front if its dial failed.
func (l *Ledger) enqueue(r *Request) {
	if l.gate.Closed() {
		l.refuse(r, gate.ErrClosed, Uncounted)
		return
	}
	if r.queue.requests.Len() == 0 {
		at := len(l.queues)
		for (r.dialled || r.slot != nil) && at > 0 && r.arrived.Before(l.queues[at-1].head().arrived) { // it has had a dial or a dead backend, and keeps its turn
			at--
		}
		l.queues = slices.Insert(l.queues, at, r.queue)
		l.window.offer(r.queue)
		r.queue.shortage.begin(r.arrived)
	}
	r.queue.requests.insert(r)
}

func (l *Ledger) dequeue(r *Request) {
	if !r.queued {
		return
	}
	q := r.queue
	q.requests.remove(r)
	if q.requests.Len() == 0 {
		l.queues = without(l.queues, q)
		if q.heeded {
			l.window.remove(q)
			l.window.refill(l.queues)
		}
		q.shortage.end(l.now)
	}
}

// retry queues r again, unless it has been answered.
func (l *Ledger) retry(r *Request) {
	if !r.answered {
		l.enqueue(r)
	}
}

// grant answers r with a slot that is Out.
func (l *Ledger) grant(r *Request, s *Slot, unchecked bool) {
	l.dequeue(r)
	r.answered, r.slot, r.err, r.kept = true, s, nil, s.place != common
	l.actions = append(l.actions, Action{Verb: Grant, Request: r, Slot: s, Unchecked: unchecked})
}

// refuse answers r with an error, unless it has been answered.
func (l *Ledger) refuse(r *Request, err error, why Reason) {
	if !r.answered {
		l.dequeue(r)
		r.answered, r.slot, r.err = true, nil, err
		l.actions = append(l.actions, Action{Verb: Refuse, Request: r, Reason: why})
	}
}

// refuseQueued fails all requests of each queue for which reason returns an error.
func (l *Ledger) refuseQueued(reason func(*queue) error) {
	for _, q := range slices.Backward(l.queues) {
		for err := reason(q); err != nil && q.requests.Len() > 0; {
			l.refuse(q.head(), err, Uncounted)
		}
	}
}

// without removes an element that the list holds.
func without[T comparable](list []T, element T) []T {
	i := slices.Index(list, element)
	return slices.Delete(list, i, i+1)
}
