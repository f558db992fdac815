package pool_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// After a reload of the server, each client with options of its own needs a login for its profile.
func TestLookUpOvertakesThoseWithRareOptions(t *testing.T) {
	const rare = 20
	p, login, _ := start(t, 8)
	harness.Eventually(t, "the pool to be ready", func() bool { return p.Ready() == nil })
	var held []*pool.Lease
	for range p.Limit(pool.Lookup) {
		held = append(held, acquire(t, p, pool.Lookup, login, none))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var askers sync.WaitGroup
	served := make(chan settings.Startup, rare+1)
	ask := func(options string) settings.Startup {
		login := login
		login.Startup, _ = settings.ReadStartup(map[string]string{"options": options})
		t.Cleanup(p.Join(login, new(pool.Told), func() {}))
		askers.Go(func() {
			if lease, err := p.Acquire(ctx, pool.Request{Class: pool.Lookup, Login: login}); err == nil {
				served <- login.Startup
				<-ctx.Done()
				lease.Release()
			}
		})
		return login.Startup
	}
	for n := range rare {
		ask(fmt.Sprint("-c lock_timeout=", 1000+n))
	}
	harness.Eventually(t, "the crowd to wait", func() bool { return waiting(p)+len(served) >= rare })
	for len(served) > 0 { // on a spare place
		<-served
	}
	before := waiting(p)
	shared := ask("-c work_mem=5MB")
	ask("-c work_mem=5MB")
	harness.Eventually(t, "the two to wait", func() bool { return waiting(p) >= before+2 })
	held[0].Release()
	if first := <-served; first != shared {
		t.Errorf("the first to be served has %v", first.Settings())
	}
	cancel()
	askers.Wait()
	for _, lease := range held {
		lease.Release()
	}
}
