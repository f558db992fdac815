package pool

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/backend"
)

// Pause holds back clients' requests and closes idle backends until Resume. It returns when
// only resting leases, listeners and look-ups are left. If ctx ends first, the pool stays paused.
func (p *Pool) Pause(ctx context.Context) error {
	p.mu.Lock()
	if !p.paused {
		p.paused, p.settled, p.resumed = true, false, make(chan struct{})
	}
	p.unlock()
	poll := time.NewTicker(10 * time.Millisecond)
	defer poll.Stop()
	for {
		if quiet, err := p.quiesce(); quiet || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-poll.C:
			p.excuseBlockers(ctx)
		}
	}
}

func (p *Pool) quiesce() (quiet bool, err error) {
	p.mu.Lock()
	defer p.unlock()
	if !p.paused {
		return false, errResumed
	}
	p.closeIdle(func(s *slot) bool { return s.kind.ServesClients() && !p.outlastsPause(s) })
	quiet = len(p.writers) == 0 && !slices.ContainsFunc(p.slots, func(s *slot) bool {
		gone := s.state == lingering && p.outage.cause != nil && time.Since(s.since) >= s.conn.Afterlife() // no census can tell
		return !s.resting && (s.kind.ServesClients() && s.state != idle && !gone || s.state == dialing && p.triggers(s.group))
	})
	p.settled = p.settled || quiet
	return quiet, nil
}

// triggers reports whether a dial may write, and so must wait for a pause. In the proxy's own database the console needs dials.
func (p *Pool) triggers(g *group) bool {
	return p.triggered[g.key.database] && g.key.database != p.Own().Database
}

// holdsDials reports whether a pause keeps g from opening even a backend for look-ups.
func (p *Pool) holdsDials(g *group) bool { return p.paused && p.settled && p.triggers(g) }

// blockersSQL lists the processes for whose locks those of $1 wait, directly or through others. A prepared
// transaction, which any client might end, is 0.
const blockersSQL = `WITH RECURSIVE blockers (pid) AS (
SELECT pg_catalog.unnest(pg_catalog.pg_blocking_pids(pid)) FROM pg_catalog.unnest($1::pg_catalog.int4[]) pid
UNION SELECT pg_catalog.unnest(pg_catalog.pg_blocking_pids(pid)) FROM blockers) TABLE blockers`

// excuseBlockers lets each resting lease start one more transaction, if work that the pause waits for needs its locks or its pin.
func (p *Pool) excuseBlockers(ctx context.Context) {
	var working []string
	p.mu.Lock()
	for _, s := range p.slots {
		if s.state == leased && s.kind.ServesClients() && !s.resting {
			working = append(working, s.pid())
		}
	}
	for _, conn := range p.writers {
		working = append(working, fmt.Sprint(conn.PID))
	}
	held := slices.ContainsFunc(p.slots, func(s *slot) bool { return s.rousing && !s.excused })
	p.unlock()
	if !held || len(working) == 0 {
		return
	}
	rows, _ := p.QueryOwn(ctx, blockersSQL, "{"+strings.Join(working, ",")+"}") // without an answer, none is excused
	blockers := slices.Concat(rows...)
	p.mu.Lock()
	defer p.unlock()
	for _, s := range p.slots {
		s.excused = s.rousing && (slices.Contains(blockers, s.pid()) || slices.Contains(blockers, "0") || len(p.pinning) > 0)
	}
	p.wakeHeld()
}

// wakeHeld has those who wait for the end of a pause look again.
func (p *Pool) wakeHeld() {
	if p.paused {
		close(p.resumed)
		p.resumed = make(chan struct{})
	}
}

// Resume ends a pause.
func (p *Pool) Resume() {
	p.mu.Lock()
	defer p.unlock()
	if p.paused {
		p.paused = false
		close(p.resumed)
	}
	p.dispatch()
}

// Drain says that the node is stopping. Nobody can resume it then, so what a pause holds back is refused.
func (p *Pool) Drain() {
	p.mu.Lock()
	defer p.unlock()
	p.draining = true
	p.wakeHeld()
}

var errDrained = wire.Fatalf("57P01", "terminating connection due to administrator command: the proxy is paused, and shutting down")

// outlastsPause reports whether a backend stays open while paused: the last of clients whose password may have expired,
// and the newest of the node's own, by which other nodes count it. None does once the server is going down, since a smart
// shutdown waits for each.
func (p *Pool) outlastsPause(s *slot) bool {
	switch {
	case p.outage.cause != nil:
		return false
	case s.kind == backend.Own:
		named := func(s *slot) bool { return isNodeName(s.conn.Param(applicationName)) } // one that a look-up opened is not
		return !slices.ContainsFunc(p.slots[slices.Index(p.slots, s)+1:], func(newer *slot) bool {
			return newer.kind == backend.Own && newer.state == idle && (named(newer) || !named(s))
		})
	}
	return !s.group.secret.IsZero() && s.wanted() && s.isLast() || s.guards()
}

func (p *Pool) sweepPause() {
	if !p.paused {
		return
	}
	p.closeIdle(func(s *slot) bool { return !p.outlastsPause(s) })
	p.refuseQueued(func(q *queue) error {
		if p.draining && p.held(q.kind) {
			return errDrained
		}
		return nil
	})
}

// Rest declares that the backend has no transaction open, and starts none before Rouse. A pause does not wait for it.
func (l *Lease) Rest() {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	if l.slot != nil {
		l.slot.resting = true
	}
}

// Rouse ends a rest. Like Acquire, it waits for the end of a pause or a fence for at most Config.Wait.
// After an error, which is ctx's or a *wire.Error, the lease still rests.
func (l *Lease) Rouse(ctx context.Context) error {
	p := l.pool
	p.mu.Lock()
	defer p.unlock()
	s := cmp.Or(l.slot, &slot{})
	s.rousing = true
	err := p.awaitResume(ctx, func() bool { return p.outage.fenced || p.paused && (!s.excused || p.settled) })
	s.resting, s.rousing, s.excused = s.resting && err != nil, false, false
	return err
}

// BeginWrite is Rouse for a connection that has no lease. A pause waits until end is called.
// A write that has run already holds locks, which other work may need to end. So it is held only once the pause has taken hold.
func (p *Pool) BeginWrite(ctx context.Context, conn *backend.Conn, hasRun bool) (end func(), err error) {
	p.mu.Lock()
	defer p.unlock()
	if err := p.awaitResume(ctx, func() bool { return p.outage.fenced || p.paused && (!hasRun || p.settled) }); err != nil {
		return nil, err
	}
	if conn.Generation != p.upstream.Generation() { // it is about to be closed
		return nil, unavailable()
	}
	p.writers = append(p.writers, conn)
	return func() {
		p.mu.Lock()
		defer p.unlock()
		p.writers = without(p.writers, conn)
	}, nil
}

// awaitResume releases p.mu while it waits.
func (p *Pool) awaitResume(ctx context.Context, held func() bool) error {
	for deadline := time.Now().Add(p.config.Wait); !p.closed && held(); {
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case p.draining && p.paused:
			return errDrained
		case time.Until(deadline) <= 0:
			p.metrics.refusals.WithLabelValues("timeout").Inc()
			if !p.paused {
				return unavailable()
			}
			return errPaused
		}
		resumed, longest := p.resumed, time.Until(deadline)
		if !p.paused { // nothing signals the end of a fence
			resumed, longest = nil, min(longest, recoveryInterval)
		}
		p.unlock()
		select {
		case <-resumed:
		case <-ctx.Done():
		case <-p.ctx.Done():
		case <-time.After(longest):
		}
		p.mu.Lock()
	}
	return nil
}

// Paused reports whether the pool is paused.
func (p *Pool) Paused() bool {
	p.mu.Lock()
	defer p.unlock()
	return p.paused
}
