package pool_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Where the server checks no password, a login's statements wait for the judge after each loss.
func TestEachLossIsJudged(t *testing.T) {
	t.Parallel()
	p, login, db := startOn(t, harness.StartPostgres(t, localpg.Options{}), 8) // others' changes of roles would close its backends
	var changed, evicted atomic.Bool
	var calls atomic.Int32
	p.SetJudge(func(context.Context, backend.Login) (func(backend.Secret) bool, error) {
		defer calls.Add(1)
		valid := !changed.Load()
		return func(backend.Secret) bool { return valid }, nil
	})
	login.Secret = password.FromText("unchecked")
	t.Cleanup(p.Join(login, new(pool.Told), func() { evicted.Store(true) }))
	for _, change := range []bool{false, false, true} {
		lease := acquire(t, p, pool.Session, login, none)
		pid, before := lease.Conn.PID, calls.Load()
		if lease.Release(); evicted.Load() {
			t.Fatal("a client with a valid secret was evicted")
		}
		changed.Store(change)
		db.Exec(t, fmt.Sprintf("SELECT pg_terminate_backend(%d, 60000)", pid))
		harness.Eventually(t, "the judge to be asked", func() bool { return calls.Load() > before })
	}
	harness.Eventually(t, "the client to be evicted", evicted.Load)
}

func TestLastBackendOfClientsWithAnOlderSecretIsEvictedLast(t *testing.T) {
	p, busy, _ := start(t, 4)
	rotated, other := busy, busy
	rotated.Database, other.Database = harness.Newest(t).NewDatabase(t).Database, harness.Newest(t).NewDatabase(t).Database
	for _, text := range []string{"first", "second"} {
		rotated.Secret = password.FromText(text)
		t.Cleanup(p.Join(rotated, new(pool.Told), func() {}))
	}
	t.Cleanup(p.Join(other, new(pool.Told), func() {}))
	acquire(t, p, pool.Session, rotated, none).Release()
	acquire(t, p, pool.Session, other, none).Release()
	for range 2 {
		defer acquire(t, p, pool.Session, busy, none).Release()
	}
	if !slices.ContainsFunc(p.Snapshot().Backends, func(b pool.BackendInfo) bool { return b.Database == rotated.Database }) {
		t.Error("it was evicted")
	}
}

func TestGuardsMakeWayForAQueueWithoutALease(t *testing.T) {
	p, busy, db := start(t, 12)
	for range 3 {
		rotated := busy
		rotated.Database = harness.Newest(t).NewDatabase(t).Database
		for _, text := range []string{"first", "second"} {
			rotated.Secret = password.FromText(text)
			t.Cleanup(p.Join(rotated, new(pool.Told), func() {}))
		}
		acquire(t, p, pool.Session, rotated, none).Release()
	}
	for range 5 {
		defer acquire(t, p, pool.Session, busy, none).Release()
	}
	for range 3 { // no session may have the places of the other logins
		defer acquire(t, p, pool.Flush, busy, none).Release()
	}
	busy.User = db.Database + "_other"
	db.Exec(t, "CREATE ROLE "+busy.User+" LOGIN")
	acquire(t, p, pool.Session, busy, none).Release()
}

func TestReplacingTheOnlyBackendIsATimeWithoutOne(t *testing.T) {
	p, login, _ := start(t, 8)
	config := pool.DefaultConfig()
	config.MaxBackends, config.RoleBackends = 8, 1
	p.Reload(config)
	var changed, evicted atomic.Bool
	p.SetJudge(func(context.Context, backend.Login) (func(backend.Secret) bool, error) {
		return func(backend.Secret) bool { return !changed.Load() }, nil
	})
	login.Secret = password.FromText("first")
	t.Cleanup(p.Join(login, new(pool.Told), func() { evicted.Store(true) }))
	acquire(t, p, pool.Session, login, none.With("app.tenant", "7")).Release()
	changed.Store(true)
	acquire(t, p, pool.Session, login, none).Release()
	harness.Eventually(t, "the client to be evicted", evicted.Load)
}
