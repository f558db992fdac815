package pool_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// On a fake clock, with no server: each wait ends when it should, and says why.
func TestWaitsWithoutAPrimary(t *testing.T) {
	login, wait := backend.Login{Database: "shop", User: "web"}, pool.DefaultConfig().Wait
	statement := func(ctx context.Context, p *pool.Pool) error {
		_, err := p.Acquire(ctx, pool.Request{Class: pool.Session, Login: login})
		return err
	}
	lookUp := func(ctx context.Context, p *pool.Pool) error {
		_, err := p.Acquire(ctx, pool.Request{Class: pool.Lookup, Login: login})
		return err
	}
	atTheGate := func(ctx context.Context, p *pool.Pool) error {
		_, err := p.Enter(ctx, login, new(backend.Conn), nil)
		return err
	}
	url := "postgres:///postgres?user=proxy&host=" + t.TempDir() // which has no socket
	nothing := func(*pool.Pool) {}
	for name, c := range map[string]struct {
		ask          func(context.Context, *pool.Pool) error
		before, then func(*pool.Pool) // then comes a second into the wait
		want         error
		after        time.Duration
	}{
		"a statement":              {statement, nothing, nothing, gate.Unavailable(), wait},
		"a look-up":                {lookUp, nothing, nothing, gate.Unavailable(), 0},
		"a statement in a pause":   {statement, (*pool.Pool).Hold, nothing, gate.ErrPaused, wait},
		"the same, and a drain":    {statement, (*pool.Pool).Hold, (*pool.Pool).Drain, gate.ErrDrained, time.Second},
		"a statement, and a close": {statement, nothing, (*pool.Pool).Close, gate.ErrClosed, time.Second},
		"a kept one in a pause":    {atTheGate, (*pool.Pool).Hold, nothing, gate.ErrPaused, wait},
		"a kept one, and a drain":  {atTheGate, (*pool.Pool).Hold, (*pool.Pool).Drain, gate.ErrDrained, time.Second},
		"a kept one, and a resume": {atTheGate, (*pool.Pool).Hold, (*pool.Pool).Resume, gate.Unavailable(), wait},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := slog.New(slog.DiscardHandler)
				upstream, err := primary.NewUpstream(backend.DefaultConfig(url), log)
				harness.Must(t, err)
				p, err := pool.New(pool.DefaultConfig(), upstream, prometheus.NewRegistry(), log)
				harness.Must(t, err)
				defer p.Close()
				synctest.Wait()
				c.before(p)
				began := time.Now()
				later := time.AfterFunc(time.Second, func() { c.then(p) })
				defer later.Stop()
				err = c.ask(t.Context(), p)
				late := time.Since(began) - c.after
				if err == nil || err.Error() != c.want.Error() || late < 0 || late > 2*primary.RecoveryInterval+ledger.TickInterval {
					t.Errorf("got %v after %s, want %v after %s", err, time.Since(began), c.want, c.after)
				}
				gone, leave := context.WithCancel(t.Context())
				if leave(); c.after == wait && !errors.Is(c.ask(gone, p), context.Canceled) || waiting(p) > 1 { // the health check may wait
					t.Errorf("a caller that has given up gets another error, or leaves one of %d requests", waiting(p))
				}
			})
		})
	}
}
