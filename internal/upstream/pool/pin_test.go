package pool_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Transactions that want a pin halfway through hold a backend while they wait.
func TestThoseWhoWaitForAPinStarveNoOtherStatement(t *testing.T) {
	for name, limit := range map[string]int{"the node's cap": 0, "a role's cap": 8} {
		t.Run(name, func(t *testing.T) {
			p, login, _ := start(t, 24)
			config := pool.DefaultConfig()
			config.MaxBackends, config.RoleBackends, config.Wait = 24, limit, time.Hour
			p.Reload(config)
			pins := fillPins(t, p, login)

			const hopefuls = 20
			outcomes := make(chan error, hopefuls)
			for range hopefuls {
				go func() {
					lease, err := p.Acquire(t.Context(), pool.Request{Class: pool.Session, Login: login})
					if err == nil {
						if err = lease.PinWait(t.Context()); err != nil {
							lease.Release()
						}
					}
					outcomes <- err
				}()
			}
			next := func() error {
				harness.Eventually(t, "an answer", func() bool { return len(outcomes) > 0 })
				return <-outcomes
			}
			for range hopefuls / 2 {
				if err := next(); !errors.As(err, new(pool.PinRefusal)) {
					t.Fatalf("got %v", err)
				}
			}
			acquire(t, p, pool.Session, login, none).Release()

			pins[0].Release() // the oldest have kept their turn
			for next() != nil {
			}
		})
	}
}
