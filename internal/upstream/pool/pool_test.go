package pool_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.UnitMain(m) }

var none settings.Set

// start returns a pool of the given size, and the superuser's login to a new database.
func start(t *testing.T, size int) (*pool.Pool, backend.Login, harness.Target) {
	t.Parallel()
	return startFor(t, size)
}

func startFor(t testing.TB, size int) (*pool.Pool, backend.Login, harness.Target) {
	return startOn(t, harness.Newest(t), size)
}

func startOn(t testing.TB, pg *harness.Postgres, size int) (*pool.Pool, backend.Login, harness.Target) {
	t.Helper()
	db := pg.NewDatabase(t)
	log := slog.New(slog.NewTextHandler(t.Output(), nil))
	upstream, err := primary.NewUpstream(backend.DefaultConfig(pg.URL), log)
	harness.Must(t, err)
	config := pool.DefaultConfig()
	config.MaxBackends, config.PauseTimeout = size, 0
	p, err := pool.New(config, upstream, prometheus.NewRegistry(), log)
	harness.Must(t, err)
	t.Cleanup(p.Close)
	login := backend.Login{Database: db.Database, User: db.User}
	t.Cleanup(p.Join(login, new(pool.Told), func() {}))
	return p, login, db
}

func acquire(t *testing.T, p *pool.Pool, class pool.Class, login backend.Login, want settings.Set) *pool.Lease {
	t.Helper()
	lease, err := p.Acquire(t.Context(), pool.Request{Class: class, Login: login, Settings: want})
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
			if lease, err := p.Acquire(ctx, pool.Request{Class: pool.Session, Login: login}); err == nil {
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
		if err := pinNow(lease); err != nil {
			if !errors.Is(err, context.Canceled) || len(pins) == 0 {
				t.Fatalf("pin %d: %v", len(pins), err)
			}
			lease.Release()
			break
		}
		pins = append(pins, lease)
	}
	others := []*pool.Lease{acquire(t, p, pool.Flush, login, none), acquire(t, p, pool.Lookup, login, none)}
	for _, class := range []pool.Class{pool.Session, pool.Replay, pool.Waiter} {
		acquire(t, p, class, login, none).Release()
	}
	for _, lease := range others {
		lease.Release()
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
	go func() { paused <- pause(t, p) }()
	harness.Eventually(t, "the pause", p.Paused)
	go func() {
		_, err := p.Acquire(t.Context(), pool.Request{Class: pool.Flush, Login: login})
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
	_, err := p.Verify(t.Context(), login, logins.Stamp{})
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
		_, err := p.Acquire(t.Context(), pool.Request{Class: pool.Flush, Login: login})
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
		lease, err := p.Acquire(b.Context(), pool.Request{Class: pool.Session, Login: login})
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
				lease, err := p.Acquire(t.Context(), pool.Request{Class: class, Login: login})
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
		_, err := p.Acquire(t.Context(), pool.Request{Class: pool.Session, Login: login})
		served <- err
	}()
	harness.Eventually(t, "an answer", func() bool {
		useOthers()
		return len(served) > 0
	})
	harness.Must(t, <-served)
}

// pinNow does not wait for room.
func pinNow(lease *pool.Lease) error {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	return lease.PinWait(ended)
}

// fillPins returns the leases that hold all of a pool's pins.
func fillPins(t *testing.T, p *pool.Pool, login backend.Login) (pins []*pool.Lease) {
	for {
		lease := acquire(t, p, pool.Session, login, none)
		if pinNow(lease) != nil {
			lease.Release()
			return pins
		}
		pins = append(pins, lease)
	}
}

func TestPinsWaitTheirTurn(t *testing.T) {
	p, login, _ := start(t, 8)
	pins, holding := fillPins(t, p, login), acquire(t, p, pool.Session, login, none)
	granted := make(chan error, 2)
	go func() {
		_, err := p.Acquire(t.Context(), pool.Request{Class: pool.Session, Login: login, Pinned: true})
		granted <- err
	}()
	harness.Eventually(t, "the request to wait", func() bool { return waiting(p) == 1 })
	acquire(t, p, pool.Session, login, none).Release() // it holds up no other statement
	pins[0].Release()
	harness.Must(t, <-granted)

	gone, leave := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer leave()
	if err := holding.PinWait(gone); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with no room: %v", err)
	}
	go func() { granted <- holding.PinWait(t.Context()) }()
	pins[1].Unpin()
	harness.Must(t, <-granted)

	config := pool.DefaultConfig()
	config.MaxBackends, config.Wait = 8, 100*time.Millisecond
	p.Reload(config)
	_, err := p.Acquire(t.Context(), pool.Request{Class: pool.Session, Login: login, Pinned: true})
	if other := pins[1].PinWait(t.Context()); code(err) != "53300" || code(other) != "53300" {
		t.Errorf("after backend-wait: %v and %v", err, other)
	}
}

// stuckLog is a log that nobody reads.
type stuckLog struct{ writing, freed chan struct{} }

func (l stuckLog) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte("refuses new backends")) {
		close(l.writing)
		<-l.freed
	}
	return len(p), nil
}

func TestUnreadLogHoldsUpNoLease(t *testing.T) {
	t.Parallel()
	out := stuckLog{make(chan struct{}), make(chan struct{})}
	log := slog.New(slog.NewTextHandler(out, nil))
	upstream, err := primary.NewUpstream(backend.DefaultConfig(harness.Newest(t).URL), slog.New(slog.DiscardHandler))
	harness.Must(t, err)
	p, err := pool.New(pool.DefaultConfig(), upstream, prometheus.NewRegistry(), log)
	harness.Must(t, err)
	defer p.Close()
	defer close(out.freed)
	if _, err := p.Acquire(t.Context(), pool.Request{Class: pool.Session, Login: backend.Login{Database: "absent", User: "absent"}}); err == nil {
		t.Fatal("an absent role got a backend")
	}
	<-out.writing
	acquire(t, p, pool.Flush, p.Own(), none).Release()
}

type fixedID int

func (id fixedID) NodeID() int { return int(id) }

func (fixedID) Avoid([]int) {}

func TestNamesakesAreCounted(t *testing.T) {
	t.Parallel()
	var nodes []*pool.Pool
	for _, id := range []int{201, 201, 202} {
		p, _, _ := startFor(t, 4)
		p.Introduce(fixedID(id), netip.AddrPort{})
		nodes = append(nodes, p)
	}
	for i, want := range []int{1, 1, 0} {
		harness.Eventually(t, fmt.Sprint(want, " namesakes"), func() bool {
			n, err := nodes[i].Node().Namesakes(t.Context(), 201+i/2, nil)
			return err == nil && n == want
		})
	}
}

func TestProfileGoesStaleWhenTheServerReloads(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"TimeZone": "UTC"}})
		p, login, db := startOn(t, pg, 8)
		harness.Eventually(t, "the first check", func() bool { return p.Ready() == nil })
		before, err := p.Profile(t.Context(), login, none)
		harness.Must(t, err)
		flush := acquire(t, p, pool.Flush, login, settings.AsReported(none, before.Params))
		if before.Stale() {
			t.Fatal("a new profile is stale")
		}
		db.Exec(t, "ALTER SYSTEM SET TimeZone = 'Asia/Tokyo'", "SELECT pg_reload_conf()")
		harness.Eventually(t, "the profile to go stale", before.Stale)
		harness.Eventually(t, "the new value", func() bool {
			after, err := p.Profile(t.Context(), login, none)
			return err == nil && after.Param("TimeZone") == "Asia/Tokyo"
		})
		if rows, err := flush.Conn.Query(t.Context(), "SHOW TimeZone"); err != nil || rows[0][0] != "UTC" {
			t.Errorf("a backend that was given the reported values: %v, %v", rows, err)
		}
	})
}

// A first trial cannot tell whether it started before or after a change that came since the stamp, so it is made again.
func TestFirstTrialIsRepeatedOnlyAfterAChange(t *testing.T) {
	t.Parallel()
	p, login, db := startOn(t, harness.StartPostgres(t, localpg.Options{}), 8) // other tests change the shared server's defaults
	for want, change := range map[string]string{"1": "SELECT '%s'", "2": "ALTER ROLE %s SET work_mem = '5MB'"} {
		login.User = db.Database + "_" + want
		db.Exec(t, "CREATE ROLE "+login.User+" LOGIN")
		stamp, err := p.Stamp(t.Context(), login.Database, login.User)
		harness.Must(t, err)
		db.Exec(t, fmt.Sprintf(change, login.User))
		_, err = p.Verify(t.Context(), login, stamp)
		harness.Must(t, err)
		if got := fmt.Sprint(p.Dials(login)); got != want {
			t.Errorf("%s: %s dials, want %s", change, got, want)
		}
	}
}
