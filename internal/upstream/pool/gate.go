package pool

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// A pause or a fence stops every client before its next transaction. Most wait in Acquire. Those that keep their
// connection between transactions wait here, by the same rule.

// Rest declares that the backend has no transaction open, and starts none before Rouse. A pause does not wait for it.
func (l *Lease) Rest() {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	if l.slot != nil {
		l.slot.resting = true
	}
}

// Rouse ends a rest, once the gate is open. It waits for at most Config.Wait.
// After an error, which is ctx's or a *wire.Error, the lease still rests.
func (l *Lease) Rouse(ctx context.Context) error {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	err := l.pool.awaitGate(ctx)
	if err == nil && l.slot != nil {
		l.slot.resting = false
	}
	return err
}

// Enter is Rouse for a connection that has no lease. A pause waits until leave is called, and calls ended if it has ended the process.
func (p *Pool) Enter(ctx context.Context, login backend.Login, conn *backend.Conn, ended func()) (leave func(), err error) {
	p.mu.Lock()
	defer p.unlock()
	if err := p.awaitGate(ctx); err != nil {
		return nil, err
	}
	if conn.Generation != p.upstream.Generation() { // it is about to be closed
		return nil, unavailable()
	}
	if p.barred(login.Database) {
		return nil, errBarred
	}
	one := process{login, conn, &ended}
	p.entered = append(p.entered, one)
	return func() {
		p.mu.Lock()
		defer p.unlock()
		p.entered = without(p.entered, one)
	}, nil
}

// awaitGate releases p.mu while it waits.
func (p *Pool) awaitGate(ctx context.Context) error {
	for deadline := time.Now().Add(p.config.Wait); !p.closed && (p.paused || p.outage.Fenced); {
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
			resumed, longest = nil, min(longest, primary.RecoveryInterval)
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
