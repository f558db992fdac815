package merge

import (
	"context"
	"slices"
	"sync"
	"time"

	"pgcarpool/internal/contain"
	"pgcarpool/internal/merge/batch"
	"pgcarpool/internal/merge/flush"
	"pgcarpool/internal/upstream/pool"
)

// waitingRoom holds the rows that wait for another transaction's lock, away from all others.
//
// There may be thousands, and they share a few backends. A row runs alone in turns, each of which ends when it has waited
// for so long. Long turns keep a row's place in the server's queue for the lock, and double in length, since a row that only
// polled could wait for ever behind others that do queue. But they come round slowly, so one backend is kept for short
// polls, which soon find each row whose lock has gone.
//
// Upserts of one key would go on waiting for each other once the lock has gone. So only one of them has a turn at a time,
// and when that commits the others go back to their queue.
type waitingRoom struct {
	engine *Engine

	mu      sync.Mutex // guards the rest, and the turns of its rows
	rows    []*row     // that have no turn just now
	running []*row     // that have
	lent    int        // backends; see lend
	long    int        // of those, and of the turns
	timer   *time.Timer
}

// turns is a row's state in the waiting room.
type turns struct {
	long     int // that it has had
	lastLong time.Duration
	nextPoll time.Duration
	runAfter time.Duration // see mustRun
	cancel   func()        // ends the turn that is under way
	running  bool          // that has got its backend
}

// mustRun reports whether a turn that ends when its row has waited for so long should run it whatever the locks on its parent
// tables. That may waste an ID, but only the row itself can tell whether it needs them. It is due each time that the wait has doubled.
func (t *turns) mustRun(waited time.Duration) (due bool) {
	for t.runAfter = max(t.runAfter, maxPollGap); t.runAfter <= waited; due = true {
		t.runAfter += min(t.runAfter, maxTurn)
	}
	return due
}

const (
	pollTurn  = 3 * time.Millisecond
	firstTurn = 50 * time.Millisecond
	maxTurn   = 16 * time.Second
	// A row is polled again after half of the time that it has waited, within these limits.
	minPollGap = 10 * time.Millisecond
	maxPollGap = time.Second
	// A row whose client's timeout is this near needs a turn of its own, so that the server is the one to say that the time is up.
	lastCall = time.Second
)

// admit takes a row that is expected to wait.
func (w *waitingRoom) admit(r *row) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r.waiter.excused.Store(true)
	r.noteBlocked(w.engine.now())
	if r.abandoned.Load() {
		r.outcome = Gone
		r.giveBack()
		return
	}
	w.rows = append(w.rows, r)
	w.advance()
}

// withdraw takes r back if it has no turn, and otherwise may cut that short. A turn keeps to its client's timeouts by itself.
func (w *waitingRoom) withdraw(r *row, cut bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.turns.cancel != nil && (cut || !r.turns.running) {
		r.turns.cancel()
	}
	i := slices.Index(w.rows, r)
	if i >= 0 {
		w.rows = slices.Delete(w.rows, i, i+1)
	}
	return i >= 0
}

// advance starts the turns that are due and have a backend. The caller holds w.mu.
func (w *waitingRoom) advance() {
	backends := max(1, w.engine.server.limit(pool.Waiter))
	for len(w.running)+w.lent < backends && len(w.rows) > 0 && w.engine.ctx.Err() == nil {
		now := w.engine.now()
		i, length := w.next(backends, now)
		if i < 0 {
			w.wakeIn(length)
			return
		}
		r, long := w.rows[i], length > pollTurn
		w.rows, w.running = slices.Delete(w.rows, i, i+1), append(w.running, r)
		if long {
			w.long, r.turns.long, r.turns.lastLong = w.long+1, r.turns.long+1, now
		}
		if left := r.deadline - now; long && left < 2*length { // see lastCall
			length = max(left, 0) + firstTurn
		}
		length = min(length, max(r.lockDeadline()-now, pollTurn))
		ctx, cancel := context.WithCancel(w.engine.ctx)
		r.turns.cancel = cancel
		w.engine.spawn(func() { w.end(r, long, length, w.turn(ctx, r, length)) })
	}
}

// next picks a row and the length of its turn. If none is due, it returns -1 and the time until one is.
func (w *waitingRoom) next(backends int, now time.Duration) (i int, length time.Duration) {
	long, poll := -1, -1
	for i, r := range w.rows {
		if w.standsBehind(r, now) {
			continue
		}
		if long < 0 || r.turns.lastLong < w.rows[long].turns.lastLong {
			long = i
		}
		// Of those that have never been polled the newest goes first, which is the least likely to be part of a crowd.
		if poll < 0 || r.turns.nextPoll <= w.rows[poll].turns.nextPoll {
			poll = i
		}
	}
	if poll < 0 {
		return -1, lastCall / 4
	}
	due := w.rows[poll].turns.nextPoll
	switch length := min(firstTurn<<min(w.rows[long].turns.long, 16), maxTurn); {
	case w.long < backends-1:
		return long, length
	case due <= now:
		return poll, pollTurn
	case backends == 1:
		return long, min(length, max(due-now, firstTurn), 4*firstTurn)
	}
	return -1, due - now
}

// standsBehind reports whether another row has a turn for r's key, and r has time to see what becomes of that.
func (w *waitingRoom) standsBehind(r *row, now time.Duration) bool {
	key := r.lockedKey()
	return key != 0 && now+lastCall < min(r.deadline, r.lockDeadline()) &&
		slices.ContainsFunc(w.running, func(other *row) bool { return other.lockedKey() == key })
}

func (w *waitingRoom) wakeIn(delay time.Duration) {
	if w.timer != nil {
		w.timer.Reset(delay)
		return
	}
	w.timer = time.AfterFunc(delay, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.advance()
	})
}

// turn runs a row alone. It ends early if ctx does.
func (w *waitingRoom) turn(ctx context.Context, r *row, length time.Duration) flush.Verdict {
	e := w.engine
	l, err := e.server.lease(ctx, pool.Waiter, r.scope.Value())
	if err != nil {
		return flush.Verdict{End: batch.RolledBack, Err: err}
	}
	w.mu.Lock()
	r.turns.running = ctx.Err() == nil
	w.mu.Unlock()
	if !r.turns.running {
		l.release()
		return flush.Verdict{End: batch.RolledBack, Err: ctx.Err()}
	}
	if r.deadline != batch.Never {
		r.Own.Timeout = max(r.deadline-e.now(), 0) + time.Millisecond
	}
	now := e.now()
	r.Own.Retried = now+2*length < min(r.deadline, r.lockDeadline())
	defer e.watchWait(l, r.scope.Value(), now-r.blockedAt)()
	r.Own.AwaitsParents = r.Own.Retried && !r.turns.mustRun(now+length-r.blockedAt)
	verdict := flush.Verdict{End: batch.Uncertain, Err: contain.ErrPanic}
	if e.runCancellable(ctx, l, func() { verdict = l.RunAlone(&r.Row, length, now) }) {
		l.release()
	}
	r.Own.Retried, r.Own.AwaitsParents = false, false
	return verdict
}

// lend sets a backend aside for one long wait that is no row's turn, if there is one to spare, and says how long that may be.
func (w *waitingRoom) lend() (longest time.Duration, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch backends := w.engine.server.limit(pool.Waiter); {
	case w.long < backends-1:
		longest = maxTurn
	case len(w.rows)+len(w.running)+w.lent == 0: // the only one
		longest = maxPollGap
	default:
		return 0, false
	}
	w.long, w.lent = w.long+1, w.lent+1
	return longest, true
}

// takeBack ends what lend has begun.
func (w *waitingRoom) takeBack() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.long, w.lent = w.long-1, w.lent-1
	w.advance()
}

// pollGap returns the time until a row's next poll. One that wastes an ID each time is polled ever less often.
func pollGap(r *row, now time.Duration) time.Duration {
	waited, longest := now-r.blockedAt, maxPollGap
	if len(r.Sequences) > 0 {
		longest = max(longest, waited/8)
	}
	return min(max(waited/2, minPollGap), longest)
}

// end acts on the verdict of a turn.
func (w *waitingRoom) end(r *row, long bool, length time.Duration, v flush.Verdict) {
	outcome, waits := w.engine.judge(r, v, length)
	now, table := w.engine.now(), r.shape.table
	if v.Waited && (now >= r.blockedAt+r.heldFor || table.isBlocked(now)) {
		table.noteBlocked(now)
	} else if !waits && r.turns.running && now < r.blockedAt+r.heldFor { // a turn that never ran shows nothing
		r.shape.spend(falseAlarmCost, now)
	}
	if v.Waited || v.End == batch.Committed {
		table.noteKey(r, v.Waited, now)
	}
	if waits {
		table.parents.note(r, now)
	}
	parentFreed := outcome == Committed && table.parents.forget(r)

	var freed []*row
	defer func() { w.engine.putBack(freed, atOnce) }()
	w.mu.Lock()
	defer w.mu.Unlock()
	r.turns.cancel()
	r.turns.cancel, r.turns.running = nil, false
	w.running = slices.DeleteFunc(w.running, func(other *row) bool { return other == r })
	if long {
		w.long--
	}
	if waits && !r.abandoned.Load() {
		r.turns.nextPoll = min(now+pollGap(r, now), r.lockDeadline())
		w.rows = append(w.rows, r)
		w.advance()
		return
	}
	if outcome == Committed {
		freed = w.free(r, parentFreed)
	}
	if hadWaited := r.turns.nextPoll != 0 || long; hadWaited && outcome == Committed { // its lock has gone, so others' may have
		for _, other := range w.rows {
			if other.shape.table == table {
				other.turns.nextPoll = min(other.turns.nextPoll, now)
			}
		}
	}
	if r.outcome = outcome; waits {
		r.outcome = Gone
	}
	r.giveBack()
	w.advance()
}

// free removes and returns the rows that may be here only for having the key or the parent of one that is now stored. The caller holds w.mu.
func (w *waitingRoom) free(stored *row, parentFreed bool) (freed []*row) {
	key := stored.lockedKey()
	if key == 0 && !parentFreed {
		return nil
	}
	w.rows = slices.DeleteFunc(w.rows, func(r *row) bool {
		switch {
		case key != 0 && r.lockedKey() == key:
			r.ranAlone = false
		case parentFreed && !r.ranAlone && r.shape.table == stored.shape.table && r.sharesParent(stored):
			r.forgetWaits()
		default:
			return false
		}
		freed = append(freed, r)
		return true
	})
	return freed
}
