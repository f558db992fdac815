package backend_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.UnitMain(m) }

func dial(t *testing.T, pg *harness.Postgres, kind backend.Kind) *backend.Conn {
	upstream, err := primary.NewUpstream(backend.DefaultConfig(pg.URL), slog.New(slog.DiscardHandler))
	harness.Must(t, err)
	conn, err := upstream.Dial(t.Context(), upstream.Own(), kind)
	harness.Must(t, err)
	t.Cleanup(conn.Quit)
	return conn
}

func settingsIn(text string) (s settings.Set) {
	for pair := range strings.FieldsSeq(text) {
		name, value, _ := strings.Cut(pair, "=")
		s = s.With(name, value)
	}
	return s
}

func show(t *testing.T, conn *backend.Conn, sql string) string {
	t.Helper()
	rows, err := conn.Query(t.Context(), sql)
	harness.Must(t, err)
	return fmt.Sprint(rows[0])
}

func TestConfigureFromAnySettingsToAnyOther(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		pg.Admin().Exec(t, "CREATE ROLE outer_role; CREATE ROLE inner_role ROLE outer_role")
		defer pg.Admin().Exec(t, "DROP ROLE outer_role, inner_role")
		conn := dial(t, pg, backend.General)
		const sql = "SELECT session_user, current_user, current_setting('log_statement'), length(current_setting('search_path'))"
		cases := map[string]string{
			"":                                  "[postgres postgres none 15]",
			"role=inner_role":                   "[postgres inner_role none 15]",
			"role=inner_role log_statement=ddl": "[postgres inner_role ddl 15]",
			"session_authorization=outer_role":  "[outer_role outer_role none 15]",
			"session_authorization=outer_role role=inner_role log_statement=mod": "[outer_role inner_role mod 15]",
			"search_path= statement_timeout=1min":                                "[postgres postgres none 0]",
		}
		for from := range cases {
			for to, want := range cases {
				harness.Must(t, conn.Configure(t.Context(), settingsIn(from)))
				harness.Must(t, conn.Configure(t.Context(), settingsIn(to)))
				if got := show(t, conn, sql); got != want {
					t.Errorf("from %q to %q: got %s, want %s", from, to, got, want)
				}
			}
		}
	})
}

func TestConfigureLeavesARoleThatMayNotSetConfig(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, "REVOKE ALL ON FUNCTION set_config FROM PUBLIC")
		upstream, err := primary.NewUpstream(backend.DefaultConfig(db.URL()), slog.New(slog.DiscardHandler))
		harness.Must(t, err)
		conn, err := upstream.Dial(t.Context(), upstream.Own(), backend.General)
		harness.Must(t, err)
		defer conn.Quit()
		harness.Must(t, conn.Configure(t.Context(), settingsIn("role=pg_monitor")))
		harness.Must(t, conn.Configure(t.Context(), settingsIn("work_mem=5MB")))
		if got := show(t, conn, "SELECT current_user, current_setting('work_mem')"); got != "[postgres 5MB]" {
			t.Errorf("got %s", got)
		}
	})
}

func TestRefusedConfigureChangesNothing(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		conn, good := dial(t, pg, backend.General), settingsIn("timezone=Asia/Tokyo")
		harness.Must(t, conn.Configure(t.Context(), good))
		if conn.Configure(t.Context(), settingsIn("app.x=1 timezone=UTC work_mem=lots")) == nil {
			t.Fatal("a bad value was accepted")
		}
		if got := show(t, conn, "SHOW timezone"); got != "[Asia/Tokyo]" || conn.Param("TimeZone") != "Asia/Tokyo" || conn.Settings() != good {
			t.Errorf("time zone is %s, reported as %s", got, conn.Param("TimeZone"))
		}
		if conn.Suits(good) {
			t.Error("app.x now reads as empty, yet the backend suits a client that never set it")
		}
	})
}

func TestFlushBackendKeepsItsTransactionLimit(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		conn, want := dial(t, pg, backend.Flushing), "[] 0s"
		if pg.Install.Major >= 17 {
			want = "[0] 5s"
			harness.Must(t, conn.Configure(t.Context(), settingsIn("transaction_timeout=1h")))
			harness.Must(t, conn.Configure(t.Context(), settingsIn("")))
		}
		if got := fmt.Sprint(show(t, conn, "SELECT current_setting('transaction_timeout', true)"), " ", conn.TransactionLimit()); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

func TestBackendThatIsNotReadOutlastsTheSilence(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		config := backend.DefaultConfig(pg.URL)
		config.SessionSilence = 2 * time.Second
		upstream, err := primary.NewUpstream(config, slog.New(slog.DiscardHandler))
		harness.Must(t, err)
		conn, err := upstream.Dial(t.Context(), upstream.Own(), backend.General)
		harness.Must(t, err)
		defer conn.Close()
		const rows = 100_000
		harness.Must(t, conn.Write(wire.AppendQuery(nil, fmt.Sprintf("SELECT lpad(i::text, 1000) FROM generate_series(1, %d) i", rows))))
		for end := time.Now().Add(4 * config.SessionSilence); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			conn.Tend()
		}
		for i := 1; i <= rows; {
			typ, body, err := conn.Next()
			harness.Must(t, err)
			if typ == wire.MsgDataRow {
				if !strings.HasSuffix(string(body), fmt.Sprint(" ", i)) {
					t.Fatalf("row %d is %q", i, body)
				}
				i++
			}
		}
	})
}

func TestAbandonedQueryLeavesNoReusableBackend(t *testing.T) {
	conn := dial(t, harness.Newest(t), backend.General)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := conn.Query(ctx, "SELECT pg_sleep(600)"); !errors.Is(err, context.DeadlineExceeded) || conn.Recycle() {
		t.Errorf("got %v; reusable: %v", err, conn.Recycle())
	}
}

func TestBackendKeepsItsRecordOfCodeAsAnyKind(t *testing.T) {
	upstream, err := primary.NewUpstream(backend.DefaultConfig(harness.Newest(t).URL), slog.New(slog.DiscardHandler))
	harness.Must(t, err)
	conn, err := upstream.Dial(t.Context(), upstream.Own(), backend.General)
	harness.Must(t, err)
	defer func() { conn.Quit() }()
	*backend.Lasting[string](conn), conn.FlushedCode = "compiled", true
	for _, kind := range []backend.Kind{backend.Flushing, backend.Internal, backend.General} {
		backend.Local[string](conn)
		conn, err = upstream.Become(t.Context(), conn, kind)
		harness.Must(t, err)
		if _, isNew := backend.Local[string](conn); !isNew || *backend.Lasting[string](conn) != "compiled" || !conn.FlushedCode {
			t.Errorf("as kind %d it has kept its user's state, or lost its process's", kind)
		}
	}
}
