package pool

import (
	"context"
	"sync"
	"time"
)

// A deadline that has passed while the node did not run says nothing of the server, whose answer may lie in the socket.

const (
	pulseInterval = 500 * time.Millisecond
	leastStop     = 3 * time.Second
)

// pulse notices that the process has been stopped. It is safe for concurrent use.
type pulse struct {
	mu        sync.Mutex
	ran, woke time.Time
}

func (p *pulse) run(ctx context.Context) {
	for tick := time.Tick(pulseInterval); ; {
		p.stoppedSince(time.Time{})
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}

// stoppedSince reports whether a stop has ended after some time. Each call is a beat.
func (p *pulse) stoppedSince(since time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if !p.ran.IsZero() && now.Sub(p.ran) > leastStop {
		p.woke = now
	}
	p.ran = now
	return p.woke.After(since)
}
