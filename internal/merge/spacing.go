package merge

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
)

// Under a plan.TimedKey, rows that have waited together would get one time, and be each other's duplicates. So those that agree
// in the rest of the key form a series, and one that came a whole grain after the last also starts a grain after it. It waits
// for that before it parks, with no backend, and not for the other's commit. Rows that came closer could have met anyway.
//
// Where the grain is not known, a row assumes the coarsest that it came apart by.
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
	wide     bool // see plan.TimedKey
}

type series struct {
	users     int
	last      *place        // to have come
	booked    *place        // to start last
	waiting   []*place      // to start, in order
	running   []*place      // that have started, and have no outcome
	nextAlone time.Duration // see staysInSeries
	started   time.Duration
	pace      time.Duration // the longest gap that a held row has ended since the last came
	stored    time.Duration // no stored row has a later time
}

// place is a row's part in its series.
type place struct {
	engine  *Engine
	bell    *bell
	key     seriesKey
	series  *series
	grain   time.Duration // zero until join, if it is not known
	arrived time.Duration
	rested  time.Duration // see Client.restedFor
	keeps   time.Duration // its series, after it has left
	space   time.Duration // that it keeps from the start of the row before, or zero

	lone     bool          // no other came within a grain of it
	held     bool          // it has had to wait for its turn
	parked   time.Duration // for its present attempt
	sent     time.Duration // last, or zero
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
			s.byKey[key].last, s.byKey[key].booked = nil, nil // an idle client may still hold the series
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
	s, apart := p.engine.spacing.use(p.key), time.Hour
	if s.last != nil {
		apart = (p.arrived - s.last.arrived).Abs()
		if p.grain == 0 && p.rested > 0 && apart <= s.pace+maxMargin { // the node may have made that distance
			apart = min(apart, p.rested)
		}
	}
	if p.keeps = cmp.Or(p.grain, time.Second); p.grain == 0 {
		p.grain = coarsestGrain(apart, s.last != nil && (s.last.sent == 0 || s.last.sent > p.arrived))
	}
	if spare := apart - p.grain; spare >= 0 && len(s.waiting) < maxHeld {
		p.space, p.lone = p.grain+min(spare/2, maxMargin), true
	} else {
		s.last.lone = false
	}
	p.series, s.last, s.pace = s, p, 0
}

// coarsestGrain returns a power of ten from a millisecond to a second. Behind a row that has waited all that time, it is any whole seconds.
func coarsestGrain(apart time.Duration, stalled bool) time.Duration {
	if stalled && apart >= time.Second {
		return apart.Truncate(time.Second)
	}
	grain := time.Second
	for grain > max(apart, time.Millisecond) {
		grain /= 10
	}
	return grain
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
	may := s.waiting[0] == p && wait <= 0
	p.held = p.held || !may
	return may
}

// isWaived reports whether a row need not wait in a wide series, having been held in its own and met nobody yet.
// Two waits in a row would add up from one reading to the next, and spread to all devices.
func (p *place) isWaived(earlier []*place) bool {
	defer p.lock()()
	p.parked = p.engine.now()
	return p.key.wide && p.meetings == 0 && slices.ContainsFunc(earlier, func(own *place) bool { return own.held && !own.key.wide })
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

// noteSent comes with each sending of a row.
func (p *place) noteSent() {
	defer p.lock()()
	if p.sent = p.engine.now(); p.space > 0 {
		s := p.series
		if p.held {
			s.pace = max(s.pace, p.sent-s.started)
		}
		s.started, s.booked = max(s.started, p.sent), nil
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

// takePlaces puts the row in its series, for which all clients wait in one order.
func (c *Client) takePlaces() {
	r := &c.row
	r.anyRow(func(each *row) bool {
		for i := range each.shape.Plan.TimedKeys {
			if key := &each.shape.Plan.TimedKeys[i]; key.Binds(each.Cells) {
				r.places = append(r.places, &place{
					engine: c.engine, bell: &c.waiter.bell, key: seriesKey{r.scope.Value().login.Database, each.SeriesKey(key), key.Wide},
					grain: key.GrainOf(each.Cells), arrived: r.arrived, rested: c.restedFor(),
				})
			}
		}
		return false
	})
	slices.SortFunc(r.places, inOneOrder)
	r.places = slices.CompactFunc(r.places, func(a, b *place) bool { return a.key == b.key })
	if r.unit != nil {
		r.places = joinFine(r.places)
	}
	for _, p := range r.places {
		p.join()
	}
	c.lastPlaces = r.places
}

// inOneOrder puts wide series last, so that no row heads one while it waits in its own.
func inOneOrder(a, b *place) int {
	switch {
	case a.key.wide == b.key.wide:
		return cmp.Compare(a.key.rest, b.key.rest)
	case a.key.wide:
		return 1
	}
	return -1
}

// joinFine makes one of a unit's places whose grain may be a millisecond, which it then shares only with units for just the same keys.
// Those are so short that ordinary waits hold rows, and one delay would spread to all series.
func joinFine(places []*place) (left []*place) {
	var whole *place
	for _, p := range places {
		switch {
		case p.grain > time.Millisecond:
			left = append(left, p)
		case whole == nil:
			whole, left = p, append(left, p)
		default:
			whole.key.rest, whole.grain = whole.key.rest+p.key.rest, min(whole.grain, p.grain)
		}
	}
	slices.SortFunc(left, inOneOrder)
	return left
}

// restedFor returns the time since a row of the client's was last held, or zero if none was. Under an unknown grain, its next row is apart from
// others by no more than that, if it comes at its series' own pace. Otherwise clients that send without a pause would keep for ever a distance that the node has made.
func (c *Client) restedFor() time.Duration {
	if c.heldTill == 0 {
		return 0
	}
	return max(1, c.row.arrived-c.heldTill)
}

// awaitTurn reports whether the row may park, and otherwise sets c.result.
func (c *Client) awaitTurn() bool {
	r := &c.row
	if r.places == nil && !r.suspect {
		c.takePlaces()
	}
	for i, p := range r.places {
		if p.isWaived(r.places[:i]) || p.mayStart() {
			continue
		}
		if stop := c.waiter.wait(nil, p.mayStart); stop != nil {
			c.result = *stop
			return false
		}
		c.heldTill = c.engine.now()
	}
	return true
}

// endAttempt tells a row's series of its outcome, and has it sent again if it may be a needless duplicate.
func (r *row) endAttempt() {
	stored, duplicate := r.outcome == Committed && (r.unit != nil || r.Fate == flush.Stored), r.unit == nil && r.isDuplicate()
	for _, p := range r.places {
		if r.outcome == Replay && r.unit != nil && r.unit.alone && p.space > 0 {
			p.book()
		}
		if p.endAttempt(stored, duplicate) {
			r.outcome = replan
		}
	}
}

// staysInSeries reports whether a blocked row must wait before it may go to its session. That cannot send it again, and may
// start it late, so the rows of a series go there far apart.
func (r *row) staysInSeries(now time.Duration) bool {
	if len(r.places) == 0 || r.obstacle != tableLock && r.blockedAt != now {
		return false
	}
	defer r.places[0].lock()()
	if slices.ContainsFunc(r.places, func(p *place) bool { return p.lone && now < p.series.nextAlone }) {
		return true
	}
	for _, p := range r.places {
		if p.lone {
			p.series.nextAlone = now + maxQueueing
		}
	}
	return false
}

// isDuplicate reports whether a key has kept the row out, and running it again would repeat nothing.
func (r *row) isDuplicate() bool {
	return r.outcome == Committed && r.Fate == flush.Skipped && !r.shape.Plan.SkipIsAnswer || r.outcome == Refused && flush.IsDuplicate(r.refusal)
}

// leave follows the row's last attempt.
func (p *place) leave() {
	defer p.lock()()
	p.setRunning(false)
	p.engine.spacing.leave(p.key, p.keeps)
}

// KeepDistance waits until a row that has been left to its session may start. That must have its backend.
func (c *Client) KeepDistance() {
	var wait time.Duration
	for _, p := range c.lastPlaces {
		if p.space > 0 {
			wait = max(wait, p.book())
		}
	}
	c.lastPlaces = nil
	time.Sleep(wait)
}

// book gives the row the next start, ahead of all that have no backend, and returns the time until then.
func (p *place) book() time.Duration {
	defer p.lock()()
	now, s := p.engine.now(), p.engine.spacing.use(p.key)
	p.series = s
	wait := max(0, p.due()-now)
	if wait > p.keeps+maxQueueing || s.booked == p {
		wait = 0
	}
	s.booked = p
	s.started, s.stored = max(s.started, now+wait), max(s.stored, now+wait+maxQueueing) // its outcome is never heard of
	p.engine.spacing.leave(p.key, wait+p.space)
	return wait
}
