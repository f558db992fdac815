package pool_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/wire"
	"pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

var none backend.Settings

// start returns a pool of the given size, and the superuser's login to a new database.
func start(t *testing.T, size int) (*pool.Pool, backend.Login, harness.Target) {
	t.Parallel()
	return startFor(t, size)
}

func startFor(t testing.TB, size int) (*pool.Pool, backend.Login, harness.Target) {
	t.Helper()
	pg := harness.Newest(t)
	db := pg.NewDatabase(t)
	log := slog.New(slog.NewTextHandler(t.Output(), nil))
	upstream, err := backend.NewUpstream(backend.DefaultConfig(pg.URL), log)
	harness.Must(t, err)
	config := pool.DefaultConfig()
	config.MaxBackends = size
	p, err := pool.New(config, upstream, prometheus.NewRegistry(), log)
	harness.Must(t, err)
	t.Cleanup(p.Close)
	login := backend.Login{Database: db.Database, User: db.User}
	t.Cleanup(p.Join(login, func() {}))
	return p, login, db
}

func acquire(t *testing.T, p *pool.Pool, class pool.Class, login backend.Login, want backend.Settings) *pool.Lease {
	t.Helper()
	lease, err := p.Acquire(t.Context(), class, login, want)
	harness.Must(t, err)
	harness.Must(t, lease.Conn.Configure(t.Context(), want))
	return lease
}

func waiting(p *pool.Pool) (n int) {
	for _, login := range p.Snapshot().Logins {
		n += login.Waiting
	}
	return n
}

func code(err error) string {
	if e, ok := errors.AsType[*wire.Error](err); ok {
		return e.Code
	}
	return fmt.Sprint(err)
}

func TestPrefersEqualSettingsAndKeepsCustomOnesApart(t *testing.T) {
	p, login, _ := start(t, 12)
	tenant, zone := none.With("app.tenant", "7"), none.With("TimeZone", "Asia/Tokyo")
	a, b, c := acquire(t, p, pool.Session, login, tenant), acquire(t, p, pool.Session, login, zone), acquire(t, p, pool.Session, login, none)
	harness.Must(t, a.Conn.Configure(t.Context(), none))
	b.Release()
	c.Release()
	a.Release()
	if got := acquire(t, p, pool.Session, login, zone); got.Conn != b.Conn {
		t.Error("did not get the backend with equal settings")
	}
	for range 2 {
		if got := acquire(t, p, pool.Session, login, none); got.Conn == a.Conn {
			t.Error("got a backend that once had a custom setting")
		}
	}
	if got := acquire(t, p, pool.Session, login, tenant); got.Conn != a.Conn {
		t.Error("did not reuse the backend for the same custom setting")
	}
}

func TestSkipsDeadBackend(t *testing.T) {
	p, login, db := start(t, 8)
	first := acquire(t, p, pool.Flush, login, none)
	first.Release()
	db.Exec(t, fmt.Sprintf("SELECT pg_terminate_backend(%d, 60000)", first.Conn.PID))
	rows, err := acquire(t, p, pool.Flush, login, none).Conn.Query(t.Context(), "SHOW application_name")
	if err != nil || rows[0][0] != "pgcarpool flush" {
		t.Errorf("got %v, %v", rows, err)
	}
}

func TestWaitersAreServedInOrder(t *testing.T) {
	p, login, _ := start(t, 8)
	var held *pool.Lease
	for range p.Limit(pool.Session) {
		held = acquire(t, p, pool.Session, login, none)
	}
	var order []int
	var done sync.WaitGroup
	gone, leave := context.WithCancel(t.Context())
	for i := range 6 {
		ctx := t.Context()
		if i == 2 {
			ctx = gone
		}
		done.Go(func() {
			if lease, err := p.Acquire(ctx, pool.Session, login, none); err == nil {
				order = append(order, i)
				lease.Release()
			}
		})
		harness.Eventually(t, "the request to wait", func() bool { return waiting(p) == i+1 })
	}
	leave()
	harness.Eventually(t, "one request to leave", func() bool { return waiting(p) == 5 })
	held.Release()
	held.Release() // must not free the next holder's lease
	done.Wait()
	if got := fmt.Sprint(order); got != "[0 1 3 4 5]" {
		t.Errorf("order = %s", got)
	}
}

func TestPinsAreCappedAndStarveNobody(t *testing.T) {
	p, login, _ := start(t, 8)
	var pins []*pool.Lease
	for {
		lease := acquire(t, p, pool.Session, login, none)
		if err := lease.Pin(); err != nil {
			if code(err) != "53300" || len(pins) == 0 {
				t.Fatalf("pin %d: %v", len(pins), err)
			}
			break
		}
		pins = append(pins, lease)
	}
	for _, class := range []pool.Class{pool.Flush, pool.Flush, pool.Replay, pool.Waiter, pool.Lookup} {
		acquire(t, p, class, login, none)
	}
	pins[0].Release()
	if acquire(t, p, pool.Session, login, none).Conn == pins[0].Conn {
		t.Error("a backend was reused though it was still pinned")
	}
}

func TestPause(t *testing.T) {
	p, login, db := start(t, 8)
	busy := acquire(t, p, pool.Session, login, none)
	acquire(t, p, pool.Flush, login, none).Release()
	paused, served := make(chan error, 1), make(chan error, 1)
	go func() { paused <- p.Pause(t.Context()) }()
	harness.Eventually(t, "the pause", p.Paused)
	go func() {
		_, err := p.Acquire(t.Context(), pool.Flush, login, none)
		served <- err
	}()
	harness.Eventually(t, "the request to wait", func() bool { return waiting(p) == 1 })
	if len(paused) > 0 {
		t.Fatal("Pause returned while a lease was out")
	}
	busy.Release()
	harness.Must(t, <-paused)
	if n := db.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend'"); n != "1" {
		t.Errorf("%s connections to the database, counting this one", n)
	}
	_, err := p.Verify(t.Context(), login)
	harness.Must(t, err)
	p.Resume()
	harness.Must(t, <-served)
}

func TestProfile(t *testing.T) {
	p, login, db := start(t, 8)
	db.Exec(t, "ALTER DATABASE "+db.Database+" SET lock_timeout = '2min'")
	settings := none.With("statement_timeout", "1d").With("datestyle", "german").With("application_name", "worker 1").With("app.x", "y")
	got, err := p.Profile(t.Context(), login, settings)
	harness.Must(t, err)
	if got.LockTimeout != 2*time.Minute || got.StatementTimeout != 24*time.Hour || got.SynchronousCommit != "on" ||
		got.Param("DateStyle") != "German, DMY" || got.Param("application_name") != "worker 1" {
		t.Errorf("got %+v", got)
	}
	if _, err := p.Profile(t.Context(), login, none.With("datestyle", "martian")); code(err) != "22023" {
		t.Errorf("a bad value gave %v", err)
	}
}

func TestCloseFailsWaiters(t *testing.T) {
	p, login, _ := start(t, 4)
	held := acquire(t, p, pool.Flush, login, none)
	failed := make(chan error)
	go func() {
		_, err := p.Acquire(t.Context(), pool.Flush, login, none)
		failed <- err
	}()
	harness.Eventually(t, "the request to wait", func() bool { return waiting(p) == 1 })
	p.Close()
	if err := <-failed; code(err) != "57P03" {
		t.Errorf("got %v", err)
	}
	held.Release()
	if left := p.Snapshot().Backends; len(left) > 0 {
		t.Errorf("left %v", left)
	}
}

func BenchmarkAcquireRelease(b *testing.B) {
	p, login, _ := startFor(b, 24)
	for b.Loop() {
		lease, err := p.Acquire(b.Context(), pool.Session, login, none)
		if err != nil {
			b.Fatal(err)
		}
		lease.Release()
	}
}

func TestParallelDialsUnderAConnectionLimitAreNotFinal(t *testing.T) {
	p, login, db := start(t, 24)
	for i := range 10 {
		login.User = fmt.Sprint(db.Database, "_", i)
		db.Exec(t, "CREATE ROLE "+login.User+" LOGIN CONNECTION LIMIT 1")
		var callers sync.WaitGroup
		for _, class := range slices.Repeat([]pool.Class{pool.Flush, pool.Session, pool.Lookup}, 6) {
			callers.Go(func() {
				lease, err := p.Acquire(t.Context(), class, login, none)
				if err != nil {
					t.Errorf("%s for %s: %v", class, login.User, err)
					return
				}
				lease.Release()
			})
		}
		callers.Wait()
	}
}

func TestScriptDoesNotWaitForItsCallersOnlyBackend(t *testing.T) {
	p, login, db := start(t, 24)
	login.User = db.Database + "_limited"
	db.Exec(t, "CREATE ROLE "+login.User+" LOGIN CONNECTION LIMIT 1")
	acquire(t, p, pool.Session, login, none)
	if _, err := p.ScriptAs(t.Context(), login, "SELECT 1"); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

// The pool is full of backends that are each their login's last, and seldom idle for long.
func TestLongTransactionHoldsUpNoOtherOfItsLogin(t *testing.T) {
	const size = 8
	p, login, db := start(t, size)
	acquire(t, p, pool.Session, login, none)
	others := slices.Repeat([]backend.Login{login}, size-2) // the health check has one too
	for i := range others {
		others[i].User = fmt.Sprint(db.Database, "_", i)
		db.Exec(t, "CREATE ROLE "+others[i].User+" LOGIN")
	}
	useOthers := func() {
		for _, other := range others {
			acquire(t, p, pool.Flush, other, none).Release()
		}
	}
	useOthers()
	served := make(chan error, 1)
	go func() {
		_, err := p.Acquire(t.Context(), pool.Session, login, none)
		served <- err
	}()
	harness.Eventually(t, "an answer", func() bool {
		useOthers()
		return len(served) > 0
	})
	harness.Must(t, <-served)
}
