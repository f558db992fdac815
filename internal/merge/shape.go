package merge

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/wire"
)

const (
	// Guards cost something for every row, so they last only this long after a shape's last bad row.
	guardsLast = 5 * time.Second
	// Where a cheaper guard does most of its work, the dear one lasts only this long after it was needed.
	dearGuardLasts = time.Second
	// ownFlightRows is the largest batch that a client flushes on its own goroutine.
	ownFlightRows = 8
	// A shape has hot keys for hotLasts after a batch has held one key hotRepeats times.
	hotRepeats = 3
	hotLasts   = time.Second
)

// shape is the rows that may share a statement, and their queue.
type shape struct {
	engine  *Engine
	scope   scope
	table   *table
	plan    *plan.Plan
	formats wire.Formats // one for each column that clients ask for
	sample  string       // one statement of this shape, without values
	stats   shapeStats

	guards     atomic.Uint32 // plan.Guards that are on
	badGuards  atomic.Uint32 // plan.Guards whose statement the server refuses
	lastBad    instant       // when a row was last replayed
	lastRemedy instant       // when a guard was last turned on
	hotTill    instant       // until then, its flushes would only wait for each other's locks
	lastLocked instant       // when one was last found blocked
	noCopyTill instant       // until then, flushes are likely to fail, which a COPY does not explain
	brokenTill instant       // until then, rows are replayed without trying a flush

	mu         sync.Mutex
	queue      batch.Queue[*row]
	timer      *time.Timer
	timerAt    time.Duration // when it will fire, or batch.Never
	statements map[plan.Guards]statements
}

// statements are the forms of a shape's flush under one set of guards.
type statements struct {
	insert *flush.Statement
	bulk   *flush.Copy // may be nil
}

// shapeFor returns the shape of a template that has just been planned.
func (e *Engine) shapeFor(t *template, p *planned) *shape {
	formats := make(wire.Formats, len(p.description.Fields))
	for i := range formats {
		formats[i] = t.form.formats.At(i)
	}
	text := fmt.Sprint(p.plan.SQL(0), p.plan.Params(), p.plan.Sequences, p.plan.SkipIsAnswer, formats)
	s := e.cache.share(tableKey{t.key.scope, p.identity, p.plan.Table.Fingerprint}, text,
		func() *table { return &table{Table: flush.NewTable(p.identity, p.plan.Table)} },
		func(table *table) *shape {
			return &shape{
				engine: e, scope: t.key.scope.Value(), table: table, plan: p.plan, formats: formats,
				sample: withoutValues(t.form.sql), queue: batch.Queue[*row]{Policy: e.policy()},
				timerAt: batch.Never, statements: map[plan.Guards]statements{},
			}
		})
	s.table.record(t.born, nil)
	return s
}

func (e *Engine) policy() batch.Policy {
	return batch.Policy{
		MaxRows: 1024, MaxBytes: 1 << 20, EnoughRows: 48, BesideRows: 160,
		// One shape leaves some backends to the others.
		MaxFlights: max(1, e.pool.Limit(pool.Flush)*3/4),
	}
}

// activeGuards returns the guards that are on at the given time.
func (s *shape) activeGuards(now time.Duration) plan.Guards {
	guards := s.guards.Load()
	if guards != 0 && now > s.lastBad.load()+guardsLast {
		s.guards.CompareAndSwap(guards, 0)
		return 0
	}
	if guards&uint32(plan.GuardKeys) != 0 && guards&uint32(plan.GuardUnique) != 0 && now > s.lastRemedy.load()+dearGuardLasts {
		s.guards.And(^uint32(plan.GuardUnique))
	}
	return plan.Guards(guards &^ s.badGuards.Load())
}

// admits reports whether a row that has just arrived should be parked.
func (s *shape) admits(r *row) bool {
	if s.activeGuards(r.arrived)&plan.GuardValues != 0 && !r.plausible() {
		s.lastBad.store(r.arrived)
		return false
	}
	return r.arrived > s.brokenTill.load()
}

func (s *shape) statementsFor(guards plan.Guards) statements {
	s.mu.Lock()
	defer s.mu.Unlock()
	guards = s.plan.InSQL(guards)
	if s.statements[guards].insert == nil {
		s.statements[guards] = statements{&flush.Statement{SQL: s.plan.SQL(guards), Params: s.plan.Params()}, flush.NewCopy(s.plan, guards)}
	}
	return s.statements[guards]
}

// park hands r over to the queue. If that starts a small flush and a backend is
// free, the caller runs it, since waking another thread would take as long.
func (s *shape) park(r *row) {
	r.abandoned.Store(false)
	r.returned.Store(false)
	r.outcome = Gone

	s.mu.Lock()
	s.queue.Add(r.entry())
	start, small := s.ask(s.engine.now()), s.queue.Len() <= ownFlightRows
	s.mu.Unlock()
	if !start {
		return
	}
	if small {
		if l, err := s.engine.acquire(s.engine.noWait, s.scope); err == nil {
			s.fly(l, nil)
			return
		}
	}
	s.launch()
}

// withdraw takes r back if it is parked. If a flight has it, the flight will
// give it back at the first moment when it is certainly not stored.
func (s *shape) withdraw(r *row) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	r.abandoned.Store(true)
	return s.queue.Withdraw(r)
}

// take cuts the batch of the flight that advance started. It also returns how long a flight usually takes.
func (s *shape) take(dst []batch.Entry[*row]) (entries []batch.Entry[*row], began, usual time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	began = s.engine.now()
	s.queue.Serial = began < s.hotTill.load()
	entries = s.queue.Take(dst, began)
	s.advance(began)
	return entries, began, s.queue.Usual()
}

// finish ends a flight, and parks again the rows that it could not place. It
// returns those whose clients want them back.
func (s *shape) finish(began time.Duration, taken []batch.Entry[*row], later []*row, pause time.Duration) (abandoned []*row) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.engine.now()
	s.queue.Finish(began, now, taken)
	var entries []batch.Entry[*row]
	for _, r := range later {
		if r.abandoned.Load() {
			abandoned = append(abandoned, r)
		} else {
			entries = append(entries, r.entry())
		}
	}
	if len(entries) > 0 {
		s.queue.Return(entries, now+pause)
	}
	s.advance(now)
	return abandoned
}

// advance starts a flight if one is due. The caller holds s.mu.
func (s *shape) advance(now time.Duration) {
	if s.ask(now) {
		s.launch()
	}
}

func (s *shape) launch() {
	s.engine.spawn(func() { s.fly(s.engine.acquire(s.engine.ctx, s.scope)) })
}

// ask reports whether the caller must start a flight, and otherwise sets the timer. The caller holds s.mu.
func (s *shape) ask(now time.Duration) bool {
	start, askAt := s.queue.Start(now)
	switch {
	case askAt >= s.timerAt:
	case s.timer == nil:
		s.timer, s.timerAt = time.AfterFunc(askAt-now, s.wake), askAt
	default:
		s.timer.Reset(askAt - now)
		s.timerAt = askAt
	}
	return start
}

func (s *shape) wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timerAt = batch.Never
	s.advance(s.engine.now())
}
