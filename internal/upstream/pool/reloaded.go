package pool

import (
	"context"
	"errors"
	"time"

	"pgcarpool/internal/upstream/backend"
)

// ProfileUnlessHeld is Profile for a client that can go on without it. It does not wait while clients hold all the
// backends that a connection limit allows, since their transactions may last. The look-up goes on, for a later call.
func (p *Pool) ProfileUnlessHeld(ctx context.Context, login backend.Login, settings backend.Settings) (*Profile, error) {
	for {
		wait := 100 * time.Millisecond
		if p.allHeld(login) {
			wait = 0
		}
		limited, stop := context.WithTimeout(ctx, wait)
		profile, err := p.Profile(limited, login, settings)
		timedOut := limited.Err() != nil && errors.Is(err, context.DeadlineExceeded)
		if stop(); !timedOut || wait == 0 || ctx.Err() != nil {
			return profile, err
		}
	}
}

func (p *Pool) allHeld(login backend.Login) bool {
	p.mu.Lock()
	defer p.unlock()
	g := p.group(login)
	return g.limited() && !g.has(func(s *slot) bool { return s.state != leased || s.kind != backend.General })
}
