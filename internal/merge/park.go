package merge

import (
	"runtime"
	"sync"
	"time"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/pool"
)

// line is the parked rows that may share a commit, and what starts their flights.
type line struct {
	engine      *Engine
	scope       scope
	sender      sender
	class       pool.Class // of its backends
	hotKeysTill instant    // until then, its flushes would only wait for each other's locks

	mu      sync.Mutex // guards the rest
	queue   batch.Queue[*row]
	timer   *time.Timer
	timerAt time.Duration // when it will fire, or batch.Never
}

// sender flushes the rows of a line.
type sender interface {
	// depart readies a flight that has just taken its rows.
	depart(f *flight, now time.Duration)
	// send flushes one group of the flight's rows, and acts on the outcome.
	send(f *flight, rows []*row)
}

func (s *line) init(e *Engine, in scope, by sender, policy batch.Policy) {
	s.engine, s.scope, s.sender, s.class = e, in, by, pool.Flush
	s.queue.Policy, s.timerAt = policy, batch.Never
}

// ownFlightRows is the largest batch that a client flushes on its own goroutine.
const ownFlightRows = 8

func (e *Engine) policy() batch.Policy {
	return batch.Policy{
		MaxRows: 1024, MaxBytes: 1 << 20, EnoughRows: 48, BesideRows: 160, BusyFlushes: 5,
		// One shape leaves some backends to the others.
		MaxFlights: max(1, e.pool.Limit(pool.Flush)*3/4),
	}
}

// park hands r over to the queue. If that starts a small flush and a backend is
// free, a caller that may block runs it, since waking another thread would take as long.
func (s *line) park(r *row, mayBlock bool) {
	r.abandoned.Store(false)
	r.returned.Store(false)
	r.outcome = Gone

	s.mu.Lock()
	s.queue.Load = int(s.engine.load.rate.Load())
	s.queue.Add(r.entry())
	start := s.reserve(s.engine.now())
	small := s.queue.Len() <= ownFlightRows
	s.mu.Unlock()
	if !start {
		return
	}
	if small && mayBlock {
		if l, err := s.engine.acquireAs(s.engine.noWait, s.class, s.scope); err == nil {
			s.fly(l, nil)
			return
		}
	}
	if s.launch(); !mayBlock {
		runtime.Gosched() // the caller has other clients to serve, and the flight would wait behind them
	}
}

// withdraw takes r back if it is parked. If a flight has it, the flight will
// give it back at the first moment when it is certainly not stored.
func (s *line) withdraw(r *row) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	r.abandoned.Store(true)
	return s.queue.Withdraw(r)
}

// take cuts the batch of the flight that was reserved. It also returns how long a flight usually takes.
func (s *line) take(dst []batch.Entry[*row]) (entries []batch.Entry[*row], began, usual time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	began = s.engine.now()
	s.queue.Serial = began < s.hotKeysTill.load()
	entries = s.queue.Take(dst, began)
	s.advance(began)
	return entries, began, s.queue.Usual()
}

// finish ends a flight, and parks again the rows that it could not place. It
// returns those whose clients want them back.
func (s *line) finish(began time.Duration, taken []batch.Entry[*row], later []*row, pause time.Duration) (abandoned []*row) {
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
func (s *line) advance(now time.Duration) {
	if s.reserve(now) {
		s.launch()
	}
}

func (s *line) launch() {
	s.engine.spawn(func() { s.fly(s.engine.acquireAs(s.engine.ctx, s.class, s.scope)) })
}

// reserve reports whether a flight is due, which the caller must then run, and
// otherwise sets the timer. The caller holds s.mu.
func (s *line) reserve(now time.Duration) bool {
	start, askAt := s.queue.Start(now)
	switch {
	case askAt >= s.timerAt: // it fires soon enough
	case s.timer == nil:
		s.timer, s.timerAt = time.AfterFunc(askAt-now, s.onTimer), askAt
	default:
		s.timer.Reset(askAt - now)
		s.timerAt = askAt
	}
	return start
}

func (s *line) onTimer() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timerAt = batch.Never
	s.advance(s.engine.now())
}
