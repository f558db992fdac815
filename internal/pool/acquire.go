package pool

import (
	"container/list"
	"context"
	"slices"
	"time"

	"pgcarpool/internal/backend"
)

// request is a caller that waits for a lease.
type request struct {
	queue    *queue
	table    Table
	lane     *lane // while it is queued, if it has a table
	want     backend.Settings
	fresh    bool           // it wants a new login, with secret
	secret   backend.Secret // if fresh
	trial    bool           // it is fresh, and a client chose its login
	urgent   bool           // it goes before all that are not
	arrived  time.Time
	place    *list.Element // nil while it is not queued
	answered bool          // or abandoned
	answer   chan answer   // has room for the one answer
}

type answer struct {
	lease *Lease
	err   error
}

// queue holds the requests of one login and class, oldest first.
type queue struct {
	group    *group
	class    Class
	requests list.List
}

func (q *queue) head() *request { return q.requests.Front().Value.(*request) }

func (r *request) use() use { return use{r.queue.class, r.table} }

func (r *request) before(other *request) bool {
	if r.urgent != other.urgent {
		return r.urgent
	}
	return r.arrived.Before(other.arrived)
}

// Acquire leases a backend of a login, waiting at most Config.Wait. It prefers
// one that has the wanted settings, but does not configure it.
//
// An error is ctx's or a *wire.Error. That is FATAL if the database no longer
// admits the login and no backend of it is left.
func (p *Pool) Acquire(ctx context.Context, class Class, login backend.Login, want backend.Settings) (*Lease, error) {
	return p.AcquireFor(ctx, class, 0, login, want)
}

// AcquireFor is Acquire for a statement that may have to wait for a lock on the given table.
func (p *Pool) AcquireFor(ctx context.Context, class Class, table Table, login backend.Login, want backend.Settings) (*Lease, error) {
	now := time.Now()
	p.mu.Lock()
	g := p.group(login)
	// After every dispatch no queued request can go on, so this overtakes none that could.
	if g.queues[class].requests.Len() == 0 && p.admits(class) {
		if lease := p.takeIdle(g, use{class, table}, want, now); lease != nil {
			p.mu.Unlock()
			return lease, nil
		}
	}
	return p.wait(ctx, &request{queue: &g.queues[class], table: table, want: want, urgent: class == Lookup, arrived: now})
}

// wait queues r and waits for its answer. It is called with p.mu held, and releases it.
func (p *Pool) wait(ctx context.Context, r *request) (*Lease, error) {
	r.answer = make(chan answer, 1)
	r.queue.group.active = r.arrived
	p.enqueue(r)
	p.dispatch()
	p.mu.Unlock()

	select {
	case a := <-r.answer:
		p.metrics.waits[r.queue.class].Observe(time.Since(r.arrived).Seconds())
		return a.lease, a.err
	case <-ctx.Done():
	}
	p.mu.Lock()
	p.reply(r, nil, ctx.Err())
	p.dispatch()
	p.mu.Unlock()
	if a := <-r.answer; a.lease != nil {
		a.lease.Release()
	}
	return nil, ctx.Err()
}

// enqueue puts r in its place: at the back if it is new, near the front if its dial failed.
func (p *Pool) enqueue(r *request) {
	if p.closed {
		p.reply(r, nil, errClosed)
		return
	}
	q := r.queue
	r.lane = p.lanes.count(r.use(), 0, 1)
	switch {
	case q.requests.Len() == 0:
		p.queues = append(p.queues, q)
		r.place = q.requests.PushBack(r)
	case r.before(q.head()):
		r.place = q.requests.PushFront(r)
	default:
		ahead := q.requests.Back()
		for r.before(ahead.Value.(*request)) {
			ahead = ahead.Prev()
		}
		r.place = q.requests.InsertAfter(r, ahead)
	}
}

func (p *Pool) dequeue(r *request) {
	if r.place == nil {
		return
	}
	q := r.queue
	q.requests.Remove(r.place)
	r.place = nil
	p.lanes.count(r.use(), 0, -1)
	if q.requests.Len() == 0 {
		p.queues = without(p.queues, q)
	}
}

// reply answers r, unless it has been answered.
func (p *Pool) reply(r *request, lease *Lease, err error) {
	if !r.answered {
		p.dequeue(r)
		r.answered = true
		r.answer <- answer{lease, err}
	}
}

// refuseQueued fails all requests of each queue for which reason returns an error.
func (p *Pool) refuseQueued(reason func(*queue) error) {
	for _, q := range slices.Backward(p.queues) {
		for err := reason(q); err != nil && q.requests.Len() > 0; {
			p.reply(q.head(), nil, err)
		}
	}
}

// held reports whether a pause holds a class back. Logins go on, or nobody could resume.
func (p *Pool) held(class Class) bool { return p.paused && class.kind() != backend.Internal }

func (p *Pool) admits(class Class) bool { return !p.held(class) && p.budget.admits(class) }

// Patience returns how long a request of a class may wait. A client that is
// logging in should rather try another node.
func (p *Pool) Patience(class Class) time.Duration {
	if class == Lookup {
		return min(p.config.Wait, 2*p.upstream.Config().ConnectTimeout)
	}
	return p.config.Wait
}
