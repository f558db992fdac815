package pool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// starvedAfter is how long statements may wait, with none being served, before the node says so.
const starvedAfter = 5 * time.Second

// Ready returns nil if a writable primary answered the last check and the last
// dial, or else the cause. It does no I/O, and does not look at a pause.
func (p *Pool) Ready() error {
	p.mu.Lock()
	defer p.unlock()
	switch {
	case p.closed:
		return errClosed
	case p.outage.Cause != nil:
		return p.outage.Cause
	}
	return p.monitor.Health()
}

// Down reports whether no primary answers at all. One that refuses the proxy's own login is not down.
func (p *Pool) Down() bool {
	p.mu.Lock()
	defer p.unlock()
	return p.outage.Cause != nil
}

// Available is Ready, but also fails while no statement can get a backend.
func (p *Pool) Available() error {
	if err := p.Ready(); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.unlock()
	switch waited := p.starved.end.Sub(p.starved.start); {
	case waited > p.starvationLimit():
		return fmt.Errorf("statements have waited for %s, and none has got a backend", waited.Round(time.Second))
	case p.full.recent(time.Now()) && p.count(func(s *slot) bool { return s.kind != backend.Own && s.conn != nil && s.works() }) == 0:
		return errors.New("the database has reached max_connections, and the node has no backend for statements")
	}
	return nil
}

type span struct{ start, end time.Time }

func (p *Pool) starvationLimit() time.Duration { return min(starvedAfter, p.config.Wait/2) }

// noteStarvation extends the span for which statements have waited in vain, over the gaps between those that give up.
func (p *Pool) noteStarvation(now time.Time) {
	waiting := !p.paused && slices.ContainsFunc(p.queues, func(q *queue) bool { return q.kind.ServesClients() && !q.pins && q.class != Waiter })
	if now.Sub(p.starved.end) > p.starvationLimit() {
		p.starved = span{}
	}
	if waiting && p.starved.start.IsZero() {
		p.starved.start = now
	}
	if waiting {
		p.starved.end = now
	}
}

// served notes that a statement has got or returned a backend.
func (p *Pool) served(s *slot) {
	if s.queue.kind.ServesClients() {
		p.starved = span{}
	}
}
