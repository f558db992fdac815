package merge

import (
	"slices"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// Under a plan.TimedKey, rows that have waited together would get one time, and be each other's duplicates. So those that agree
// in the rest of the key form a series, and one that came a whole grain after the last also starts a grain after it. It waits
// for that before it parks, with no backend, and not for the other's commit. Rows that came closer could have met anyway.
//
// The server may still run two at once. A row that could only so have become a duplicate is not stored, and is sent again.

const (
	// A row's distance exceeds the grain by half as much as when it came, so that a backlog shrinks, and by maxMargin at most.
	maxMargin = 10 * time.Millisecond
	// Each held row needs a flush of its own, so under slow commits a backlog may grow. Rows beyond maxHeld keep no distance.
	maxHeld = 256
	// maxMeetings is how often a row is sent again. Each time counts as a setback.
	maxMeetings = 4
	// maxQueueing is how much longer than a grain a row may wait with a backend.
	maxQueueing = 250 * time.Millisecond
)

// spacing has the series that have had a row within their grain.
type spacing struct {
	mu    sync.Mutex // guards each series and place too
	byKey map[seriesKey]*series
}

type seriesKey struct {
	database string
	rest     uint64
}

type series struct {
	users   int
	last    *place   // to have come
	waiting []*place // to start, in order
	running []*place // that have started, and have no outcome
	started time.Duration
	stored  time.Duration // no stored row has a later time
}

// place is a row's part in its series.
type place struct {
	engine  *Engine
	bell    *bell
	key     seriesKey
	series  *series
	grain   time.Duration
	arrived time.Duration
	space   time.Duration // that it keeps from the start of the row before, or zero

	lone     bool          // no other came within a grain of it
	parked   time.Duration // for its present attempt
	meetings int
}

// use returns a key's series. It needs s.mu.
func (s *spacing) use(key seriesKey) *series {
	if s.byKey[key] == nil {
		s.byKey[key] = &series{started: -time.Hour, stored: -time.Hour}
	}
	s.byKey[key].users++
	return s.byKey[key]
}

// leave undoes use, after a while.
func (s *spacing) leave(key seriesKey, after time.Duration) {
	time.AfterFunc(after, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.byKey[key].users--; s.byKey[key].users == 0 {
			s.byKey[key].last = nil // an idle client may still hold the series
			delete(s.byKey, key)
		}
	})
}

func (p *place) lock() (unlock func()) {
	p.engine.spacing.mu.Lock()
	return p.engine.spacing.mu.Unlock
}

func (p *place) join() {
	defer p.lock()()
	p.series, p.space, p.lone = p.engine.spacing.use(p.key), p.grain+maxMargin, true
	if last := p.series.last; last != nil {
		if spare := (p.arrived - last.arrived).Abs() - p.grain; spare >= 0 && len(p.series.waiting) < maxHeld {
			p.space = p.grain + min(spare/2, maxMargin)
		} else {
			p.space, p.lone, last.lone = 0, false, false
		}
	}
	p.series.last = p
}

// due returns when the row may start, if no other does so first. It needs the lock.
func (p *place) due() time.Duration {
	if s := p.series; len(s.running) == 0 {
		return min(s.started+p.space, s.stored+p.grain)
	}
	return p.series.started + p.space
}

// mayStart queues the row, and reports whether its turn has come. If not, its bell will ring.
func (p *place) mayStart() bool {
	defer p.lock()()
	s := p.series
	if p.parked = p.engine.now(); p.space == 0 {
		return true
	}
	if !slices.Contains(s.waiting, p) {
		s.waiting = append(s.waiting, p)
	}
	wait := p.due() - p.parked
	if s.waiting[0] == p && wait > 0 {
		time.AfterFunc(wait, p.bell.ring)
	}
	return s.waiting[0] == p && wait <= 0
}

// setRunning also makes way for the next row. It needs the lock.
func (p *place) setRunning(running bool) {
	s, same := p.series, func(other *place) bool { return other == p }
	if s.running = slices.DeleteFunc(s.running, same); running {
		s.running = append(s.running, p)
	}
	if s.waiting = slices.DeleteFunc(s.waiting, same); len(s.waiting) > 0 {
		s.waiting[0].bell.ring()
	}
}

// noteSent comes with each sending of a row, which may have no place.
func (p *place) noteSent() {
	if p != nil && p.space > 0 {
		defer p.lock()()
		p.series.started = max(p.series.started, p.engine.now())
		p.setRunning(true)
	}
}

// endAttempt takes a row's outcome, and reports whether it may be a duplicate only because one of two was late.
func (p *place) endAttempt(stored, duplicate bool) (again bool) {
	defer p.lock()()
	s := p.series
	if stored {
		s.stored = max(s.stored, p.engine.now())
	}
	p.setRunning(false)
	met := len(s.running) > 0 || s.stored+p.grain > p.parked
	if again = duplicate && p.lone && met && p.meetings < maxMeetings; again {
		p.meetings++
	}
	return again
}

// awaitTurn reports whether the row may park, and otherwise sets c.result.
func (c *Client) awaitTurn(key plan.TimedKey) bool {
	r := &c.row
	if r.place == nil && key.Grain > 0 && !r.suspect {
		if hash, grain := r.SeriesKey(key), key.GrainOf(r.Cells); hash != 0 && grain > 0 {
			r.place = &place{engine: c.engine, bell: &c.waiter.bell, key: seriesKey{r.scope.Value().login.Database, hash}, grain: grain, arrived: r.arrived}
			r.place.join()
			c.lastPlace = r.place
		}
	}
	if r.place == nil {
		return true
	}
	stop := c.waiter.wait(nil, r.place.mayStart)
	if stop != nil {
		c.result = *stop
	}
	return stop == nil
}

// isDuplicate reports whether a key has kept the row out, and running it again would repeat nothing.
func (r *row) isDuplicate() bool {
	return r.outcome == Committed && r.Fate == flush.Skipped && !r.shape.Plan.SkipIsAnswer || r.outcome == Refused && flush.IsDuplicate(r.refusal)
}

// leave follows the row's last attempt.
func (p *place) leave() {
	defer p.lock()()
	p.setRunning(false)
	p.engine.spacing.leave(p.key, p.grain)
}

// KeepDistance waits until a row that has been left to its session may start. That must have its backend.
func (c *Client) KeepDistance() {
	if p := c.lastPlace; p != nil && p.space > 0 {
		c.lastPlace = nil
		time.Sleep(p.book())
	}
}

// book gives the row the next start, ahead of all that have no backend, and returns the time until then.
func (p *place) book() time.Duration {
	defer p.lock()()
	now, s := p.engine.now(), p.engine.spacing.use(p.key)
	p.series = s
	wait := max(0, p.due()-now)
	if wait > p.grain+maxQueueing {
		wait = 0
	}
	s.started, s.stored = max(s.started, now+wait), max(s.stored, now+wait+maxQueueing) // its outcome is never heard of
	p.engine.spacing.leave(p.key, wait+p.space)
	return wait
}
