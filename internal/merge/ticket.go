package merge

import (
	"context"
	"errors"
	"slices"
	"time"

	"pgcarpool/internal/merge/batch"
	"pgcarpool/internal/upstream/pool"
)

// Flushes only poll a locked table, so that their rows stay parked and their backends free. Each poll starts at the back of the
// server's queue, though, and exclusive locks that follow each other would keep it out for ever. So a queue whose rows have
// waited for a while also takes a ticket: a transaction without rows that keeps its place in the server's queue.
// If a poll still fails once that has the lock, its rows are flushed in that transaction.
type ticket struct {
	table  *table
	began  time.Duration // its transaction begins later
	lapse  *time.Timer   // gives it up, unless polls go on failing
	locked chan lease    // offers its backend while that has the lock
}

const (
	ticketAfter  = 300 * time.Millisecond
	ticketLapses = time.Second
	leastInLine  = time.Second
	// ticketOffered is how long a ticket keeps the lock for a poll to take. That is longer than one takes to come round.
	ticketOffered = 150 * time.Millisecond
)

// ticketFor returns the queue's ticket. If it has none, it takes one for rows that have waited long enough, and returns nil.
func (q *queue) ticketFor(rows []*row, now time.Duration) *ticket {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.ticket != nil {
		q.ticket.lapse.Reset(ticketLapses)
		return q.ticket
	}
	e, shape, waited, after, least := q.engine, rows[0].shape, now-rows[0].lockedOutAt, ticketAfter, leastInLine
	for _, r := range rows {
		if r.lockTimeout > 0 { // it counts from the ticket's start, and must end within the ticket's wait; see line
			after, least = min(after, r.lockTimeout/10), maxTurn
		}
	}
	if q.key.table == 0 || waited < after {
		return nil
	}
	ctx, cancel := context.WithCancel(e.ctx)
	t := &ticket{table: shape.table, began: now, lapse: time.AfterFunc(ticketLapses, cancel), locked: make(chan lease)}
	q.ticket = t
	e.spawn(func() {
		defer cancel()
		l, err := e.standInLine(ctx, q.scope, waited, least, func(l lease, turn time.Duration) error {
			defer e.line.join(q.scope, shape, e.now(), turn)()
			return l.AwaitLock(shape.Shape, turn, now)
		})
		if t.table.record(err, now); err == nil {
			select {
			case t.locked <- l:
			case <-time.After(ticketOffered):
				l.release()
			}
		}
		q.mu.Lock()
		defer q.mu.Unlock()
		q.ticket = nil
	})
	return nil
}

// useTicket flushes those of a locked table's rows that the queue's ticket can take, and returns the others.
func (f *flight) useTicket(rows []*row) (left []*row) {
	t := f.queue.ticketFor(rows, f.engine.now())
	if t == nil {
		return rows
	}
	var served []*row
	for _, r := range rows {
		if r.shape.table == t.table && r.arrived < t.began {
			served = append(served, r)
		} else {
			left = append(left, r)
		}
	}
	var l lease
	select {
	case l = <-t.locked:
	default:
		return rows
	}
	usual, end := f.backend, l.discard // unless there is no panic
	defer func() { f.backend = usual; end() }()
	// The lock goes with a rollback, so a bad row must be named at once.
	if served = slices.DeleteFunc(served, f.dropsOut); len(served) > 0 {
		f.backend = l
		f.flush(batch.Group[*row]{Rows: served, Care: batch.Careful})
	}
	end = l.release
	return left
}

var errNoRoom = errors.New("no backend is free to wait for a lock")

// standInLine has one of the waiting room's backends wait for a table's lock, for
// about as long again as has been waited so far, or for least. It returns that backend if wait succeeds.
func (e *Engine) standInLine(ctx context.Context, s scope, waited, least time.Duration, wait func(lease, time.Duration) error) (lease, error) {
	longest, ok := e.waitingRoom.lend()
	if !ok {
		return nil, errNoRoom
	}
	defer e.waitingRoom.takeBack()
	l, err := e.server.lease(ctx, pool.Waiter, s)
	if err != nil {
		return nil, err
	}
	defer e.watchWait(l, s, waited)()
	if !e.runCancellable(ctx, l, func() { err = wait(l, min(max(2*waited, least), longest)) }) {
		return nil, errors.Join(errNoRoom, ctx.Err())
	}
	if err != nil {
		l.release()
		return nil, err
	}
	return l, nil
}
