package pool

import (
	"errors"
	"fmt"
	"time"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/wire"
)

const (
	healthInterval   = time.Second
	recoveryInterval = 100 * time.Millisecond // the outage's backoff paces the dials
)

// Ready returns nil if a writable primary answered the last check and the last
// dial, or else the cause. It does no I/O, and does not look at a pause.
func (p *Pool) Ready() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.closed:
		return errClosed
	case p.outage.cause != nil:
		return p.outage.cause
	}
	return p.health
}

func (p *Pool) healthLoop() {
	for {
		err := p.check()
		p.mu.Lock()
		if err != nil && p.outage.cause == nil && !p.closed && (p.health == nil || p.health.Error() != err.Error()) {
			p.log.Error("the health check failed", "error", err)
		}
		p.health = err
		interval := healthInterval
		if p.outage.cause != nil {
			interval = recoveryInterval
		}
		p.mu.Unlock()

		select {
		case <-p.ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}

// check asks the primary whether it still is one.
func (p *Pool) check() error {
	p.mu.Lock()
	recovering := p.outage.cause != nil
	p.mu.Unlock()
	lease, err := p.acquireOwn(p.ctx, recovering)
	if err != nil {
		return p.unchecked(err)
	}
	defer lease.Release()
	if err = p.upstream.Check(p.ctx, lease.Conn); err == nil {
		return nil
	}
	lease.Discard()
	p.mu.Lock()
	defer p.mu.Unlock()
	if lease.Conn.Generation == p.generation {
		// A silent or demoted server still holds its sockets open. Work sent
		// there would hang or fail, whereas work that waits here is safe.
		if errors.Is(err, backend.ErrNotPrimary) {
			p.closeIdle(anySlot)
		}
		p.extendOutage(err, time.Now())
	}
	return err
}

// unchecked judges a check that got no backend. A node whose backends are all busy is still serving.
func (p *Pool) unchecked(err error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if e, ok := errors.AsType[*wire.Error](err); ok && e.Code == codeTooMany && len(p.slots) > 0 {
		return nil
	}
	return fmt.Errorf("log in as the upstream URL's user: %w", err)
}
