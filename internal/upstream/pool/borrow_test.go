package pool_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestLookupBorrowsTheFlushBackendWithoutItsRole(t *testing.T) {
	p, login, _ := start(t, 12)
	flush := acquire(t, p, pool.Flush, login, none.With("role", "pg_monitor"))
	flush.Release()
	var rows [][]string
	harness.Must(t, p.WithLogin(t.Context(), login, func(ctx context.Context, conn *backend.Conn) (err error) {
		rows, err = conn.Script(ctx, "SELECT pg_backend_pid(), current_user")
		return err
	}))
	if got, want := fmt.Sprint(rows[0]), fmt.Sprintf("[%d %s]", flush.Conn.PID, login.User); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if acquire(t, p, pool.Flush, login, none).Conn != flush.Conn {
		t.Error("the next flush did not get its backend as it was")
	}
}

func TestProfileBorrowsASessionsBackendWithoutItsSettings(t *testing.T) {
	p, login, _ := start(t, 12)
	login.Startup, _ = settings.ReadStartup(map[string]string{"TimeZone": "Asia/Tokyo"})
	stamp, err := p.Stamp(t.Context(), login.Database, login.User)
	harness.Must(t, err)
	admission, err := p.Verify(t.Context(), login, stamp)
	harness.Must(t, err)
	login.Defaults = admission.Defaults
	defer p.Join(login, new(pool.Told), func() {})()
	acquire(t, p, pool.Session, login, none.With("TimeZone", "UTC").With("lock_timeout", "5s")).Release()

	dials := p.Dials(login)
	profile, err := p.Profile(t.Context(), login, none)
	harness.Must(t, err)
	if profile.Param("TimeZone") != "Asia/Tokyo" || profile.LockTimeout != 0 || p.Dials(login) != dials {
		t.Errorf("after %d more logins, got %+v", p.Dials(login)-dials, profile)
	}
	if !acquire(t, p, pool.Session, login, none).Conn.Lent {
		t.Error("the next session is not told of the look-up")
	}
}
