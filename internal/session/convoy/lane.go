package convoy

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/convoy/form"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/request"
)

// lane is where the reads of one login and set of settings wait for a convoy.
type lane struct {
	depot     *Depot
	id        uint64
	key       laneKey
	dialect   sqltext.Dialect
	timeout   time.Duration // for each read
	newDriver func() Driver
	members   int // under depot.mu
	forms     forms
	question  question

	crowd          crowd
	timedAt        atomic.Int64  // the plain.Moment of the last convoy that timed its forms
	shakenAt       atomic.Int64  // and of the last look that found a change
	serials        atomic.Uint64 // of its convoys
	keepsSnapshots atomic.Bool   // by its last convoy, its clients' transactions have one for all their statements

	mu       sync.Mutex
	waiting  []*read
	work     time.Duration // their costs
	convoys  int           // under way, or waiting for a backend
	starting int           // of those, the ones that have yet to take their reads
	lastAt   plain.Moment  // when one last began, or took its reads
	timed    bool          // a timer will look at the lane
	idle     []*trip
}

const (
	maxReads   = 128 // in one convoy
	maxConvoys = 64
	// overhead is about what a convoy costs the server beside its reads, and ample is work beside which that no longer counts.
	overhead, ample = 60 * time.Microsecond, time.Millisecond
	// overdue is how long a read waits for company while others are under way.
	overdue = 2 * time.Millisecond
)

var laneIDs atomic.Uint64

func newLane(d *Depot, key laneKey, c Client) *lane {
	env := c.Env()
	q := &lane{depot: d, id: laneIDs.Add(1), key: key, dialect: env.Dialect, timeout: d.cfg.Timeout, newDriver: c.Drivers(key.lent)}
	if env.StatementTimeout > 0 {
		q.timeout = min(q.timeout, env.StatementTimeout)
	}
	q.forms.lane = q
	return q
}

// takesAll reports whether a read rides even if it is the only one. On a lent backend that spares a login.
func (q *lane) takesAll() bool { return q.depot.cfg.From == 0 || q.key.lent }

// formOf returns that of a request's statement, or nil. A Query's values are then in key.
func (q *lane) formOf(req *request.Request, st *prepared.Statement, key *form.Key) *form.Form {
	switch {
	case req.Simple:
		if !key.Lift(st.SQL, q.dialect) {
			return nil
		}
	case st.Form != nil && st.Form.Lane == q.id:
		return st.Form
	default:
		key.Set(st.SQL, st.Params())
	}
	f := q.forms.find(key, st)
	switch {
	case f == nil:
	case f.Loose && !req.Simple && (!req.Parses || !req.Binds || sqltext.HasClockWord(st.SQL)): // it is read only now, and then never again
		return nil
	case st.Desc != nil: // so its types will not change
		st.Form = f
	}
	return f
}

// add takes the reads of one request.
func (q *lane) add(legs []*read) {
	r := legs[0]
	for range legs {
		q.crowd.enter(q.depot.cfg.From, r.arrived)
	}
	if r.trial {
		go q.try(slices.Clone(legs))
		return
	}
	q.mu.Lock()
	q.waiting, q.work = append(q.waiting, legs...), q.work+r.cost
	t := q.reserve(r.arrived)
	if q.mu.Unlock(); t != nil {
		go q.run(t)
	}
}

// reserve returns the trip of a convoy that should leave now, or nil. The more are under way, the more work it must have. It needs q.mu.
func (q *lane) reserve(now plain.Moment) *trip {
	if len(q.waiting) == 0 {
		return nil
	}
	wait := overdue
	if q.starting > 0 { // which takes these reads, unless its backend is stuck
		wait = q.depot.cfg.Patience()
	} else if q.work >= min(time.Duration(q.convoys*q.convoys)*overhead, ample) || len(q.waiting) >= maxReads {
		wait = 0
	}
	if wait > 0 && now-q.lastAt < plain.Moment(wait) || q.convoys >= maxConvoys {
		if !q.timed {
			q.timed = true
			time.AfterFunc(overdue, q.onTimer)
		}
		return nil
	}
	q.convoys, q.starting, q.lastAt = q.convoys+1, q.starting+1, now
	return q.takeTrip()
}

// takeTrip needs q.mu.
func (q *lane) takeTrip() (t *trip) {
	last := len(q.idle) - 1
	if last < 0 {
		return &trip{lane: q}
	}
	t, q.idle = q.idle[last], q.idle[:last]
	return t
}

func (q *lane) onTimer() {
	q.mu.Lock()
	q.timed = false
	if q.convoys >= maxConvoys || q.starting > 0 { // nobody else may look at them for long
		q.takeWhile(func(r *read) bool { return r.state.Load() == abandoned }, nil)
	}
	t := q.reserve(plain.Now())
	q.mu.Unlock()
	q.run(t)
}

// run drives one convoy after another, while they are due.
func (q *lane) run(t *trip) {
	for t != nil {
		again := t.drive(q.load)
		q.mu.Lock()
		for _, r := range again {
			q.work += r.cost
		}
		q.waiting, q.convoys, q.idle = slices.Insert(q.waiting, 0, again...), q.convoys-1, append(q.idle, t)
		t = q.reserve(plain.Now())
		q.mu.Unlock()
	}
}

// try drives a request that is on trial.
func (q *lane) try(legs []*read) {
	q.mu.Lock()
	t := q.takeTrip()
	q.mu.Unlock()
	for len(legs) > 0 {
		legs = append(legs[:0], t.drive(func(reads []*read, _ bool) []*read { return append(reads, legs...) })...)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.idle = append(q.idle, t)
}

// load appends the reads of a convoy that has got its backend, so that those which came meanwhile still join it. If it has got
// none, they all pass through.
func (q *lane) load(reads []*read, leased bool) []*read {
	var cost time.Duration
	var n, size int
	now := plain.Now()
	q.mu.Lock()
	reads = q.takeWhile(func(r *read) bool {
		n, cost, size = n+1, cost+r.cost, size+len(r.bind)+len(r.sql)+readOverhead
		return !leased || n == 1 || r.follows || n <= maxReads && cost <= q.depot.cfg.Budget() && size <= relay.MaxAhead/2
	}, reads)
	q.starting, q.lastAt = q.starting-1, now
	t := q.reserve(now)
	if q.mu.Unlock(); t != nil {
		go q.run(t)
	}
	return reads
}

// readOverhead is about what a read's messages add to its Bind.
const readOverhead = 64

// takeWhile moves waiting reads to a list, and drops those that are abandoned. It needs q.mu.
func (q *lane) takeWhile(takes func(*read) bool, list []*read) []*read {
	n := 0
	for ; n < len(q.waiting) && takes(q.waiting[n]); n++ {
		r := q.waiting[n]
		if q.work -= r.cost; r.state.Load() == abandoned {
			q.crowd.leave()
		} else {
			list = append(list, r)
		}
	}
	q.waiting = slices.Delete(q.waiting, 0, n)
	return list
}
