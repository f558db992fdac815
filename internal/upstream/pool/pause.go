package pool

import (
	"context"
	"time"
)

// Pause holds back clients' requests and closes idle backends until Resume. It
// returns when only pins, listeners and look-ups are left. If ctx ends first, the pool stays paused.
func (p *Pool) Pause(ctx context.Context) error {
	p.mu.Lock()
	p.paused = true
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
		}
	}
}

func (p *Pool) quiesce() (quiet bool, err error) {
	p.mu.Lock()
	defer p.unlock()
	if !p.paused {
		return false, errResumed
	}
	p.closeIdle(func(s *slot) bool { return s.kind.ServesClients() })
	for _, s := range p.slots {
		if s.kind.ServesClients() && !s.pinned {
			return false, nil
		}
	}
	return true, nil
}

// Resume ends a pause.
func (p *Pool) Resume() {
	p.mu.Lock()
	defer p.unlock()
	p.paused = false
	p.dispatch()
}

// Paused reports whether the pool is paused.
func (p *Pool) Paused() bool {
	p.mu.Lock()
	defer p.unlock()
	return p.paused
}
