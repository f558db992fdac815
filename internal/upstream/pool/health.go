package pool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/backend"
)

const (
	healthInterval   = 500 * time.Millisecond // also how soon a reload of the server is noticed
	recoveryInterval = 100 * time.Millisecond // the outage's backoff paces the dials
	scoutInterval    = 2 * time.Second
	leastInterval    = 10 * time.Millisecond // between checks, however often a census is asked for

	// starvedAfter is how long statements may wait, with none being served, before the node says so.
	starvedAfter = 5 * time.Second
)

// Ready returns nil if a writable primary answered the last check and the last
// dial, or else the cause. It does no I/O, and does not look at a pause.
func (p *Pool) Ready() error {
	p.mu.Lock()
	defer p.unlock()
	switch {
	case p.closed:
		return errClosed
	case p.outage.cause != nil:
		return p.outage.cause
	}
	return p.health
}

// Down reports whether no primary answers at all. One that refuses the proxy's own login is not down.
func (p *Pool) Down() bool {
	p.mu.Lock()
	defer p.unlock()
	return p.outage.cause != nil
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
	if s.kind.ServesClients() {
		p.starved = span{}
	}
}

func (p *Pool) healthLoop() {
	var censusDue time.Time
	for {
		err := p.check(&censusDue)
		p.settleDoubt(err)
		p.mu.Lock()
		if err != nil && p.outage.cause == nil && !p.closed && (p.health == nil || p.health.Error() != err.Error()) {
			p.note(slog.LevelError, "the health check failed", "error", err)
		}
		p.health = err
		interval := healthInterval
		if p.outage.cause != nil {
			interval = recoveryInterval
		} else if err == nil && time.Until(censusDue) > 0 {
			interval = min(interval, time.Until(censusDue))
		}
		p.unlock()

		select {
		case <-p.ctx.Done():
			return
		case <-time.After(interval):
		case <-p.recount:
			censusDue = time.Time{}
			time.Sleep(leastInterval)
		}
	}
}

// settleDoubt dials if a client's dial has got no answer, though the check has passed on a backend that was open.
// Should this one get none either, that starts an outage.
func (p *Pool) settleDoubt(checked error) {
	p.mu.Lock()
	doubted := p.doubted
	p.doubted = false
	p.unlock()
	if !doubted || checked != nil {
		return
	}
	if lease, err := p.acquireOwn(p.ctx, true); err == nil {
		lease.Release()
	}
}

// scoutLoop is apart from healthLoop, which a host that does not answer would hold up.
func (p *Pool) scoutLoop() {
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-time.After(scoutInterval):
			p.upstream.Scout(p.ctx)
		}
	}
}

// check asks the primary whether it still is one, and takes a census if one is due.
func (p *Pool) check(censusDue *time.Time) error {
	p.mu.Lock()
	afresh := p.outage.cause != nil || p.paused // a smart shutdown shows only to a new login
	p.unlock()
	lease, err := p.acquireOwn(p.ctx, afresh)
	if err != nil {
		return p.unchecked(err)
	}
	defer lease.Release()
	loaded, err := p.upstream.Check(p.ctx, lease.Conn)
	// Other nodes know this one by its Own backend's name, so a new one gets that at once.
	if err == nil && (time.Until(*censusDue) <= 0 || !isNodeName(lease.Conn.Param(applicationName))) {
		var next time.Duration
		next, err = p.takeCensus(lease.Conn)
		*censusDue = time.Now().Add(next)
	}
	if err == nil {
		p.noteLoadedText(loaded)
		return nil
	}
	lease.Discard()
	p.mu.Lock()
	defer p.unlock()
	if lease.Conn.Generation == p.generation {
		if errors.Is(err, context.DeadlineExceeded) {
			p.outage.stalled = true
		} else if errors.Is(err, backend.ErrNotPrimary) {
			p.noteFence()
		}
		p.extendOutage(err, time.Now())
	}
	return err
}

func (p *Pool) noteLoadedText(text string) {
	loaded, _ := strconv.ParseInt(text, 10, 64) // the server has cast it to an integer
	p.noteLoaded(loaded)
}

// noteLoaded takes a value of backend.LoadedSQL, and makes all profiles stale if the server has reloaded.
func (p *Pool) noteLoaded(loaded int64) {
	p.mu.Lock()
	defer p.unlock()
	if loaded > p.loaded {
		p.loaded = loaded
		p.reloads.Add(1)
	}
}

// unchecked judges a check that got no backend. A node whose backends are all busy is still serving.
func (p *Pool) unchecked(err error) error {
	p.mu.Lock()
	defer p.unlock()
	if wire.HasCode(err, codeTooMany) && len(p.slots) > 0 {
		return nil
	}
	return fmt.Errorf("log in as the upstream URL's user: %w", err)
}
