package localpg

import (
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expect(t *testing.T, s *Server, sql, want string) {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), s.URL)
	must(t, err)
	var got string
	must(t, conn.QueryRow(t.Context(), sql).Scan(&got))
	must(t, conn.Close(t.Context()))
	if got != want {
		t.Errorf("%s = %q, want %q", sql, got, want)
	}
}

func TestServerLifeOnEachVersion(t *testing.T) {
	installs, err := Find()
	must(t, err)
	for _, install := range installs {
		t.Run(install.Version, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			primary, err := Start(ctx, Options{Install: install, Settings: map[string]string{"cluster_name": `it's\`}})
			must(t, err)
			t.Cleanup(func() { must(t, primary.Stop()) })
			expect(t, primary, "SHOW cluster_name", `it's\`)

			must(t, primary.Exec(ctx, "CREATE TABLE kept AS SELECT 'yes' AS v; CREATE UNLOGGED TABLE lost AS SELECT 1"))
			must(t, primary.Crash())
			must(t, primary.Restart(ctx))
			expect(t, primary, "SELECT v || (SELECT count(*) FROM lost) FROM kept", "yes0")

			standby, err := primary.Standby(ctx, Options{})
			must(t, err)
			t.Cleanup(func() { must(t, standby.Stop()) })
			expect(t, standby, "SHOW transaction_read_only", "on")
			must(t, primary.Stop())
			must(t, standby.Promote(ctx))
			expect(t, standby, "UPDATE kept SET v = v || '!' RETURNING v", "yes!")
			if _, err := os.Stat(primary.DataDir()); !os.IsNotExist(err) {
				t.Errorf("Stop left the data directory: %v", err)
			}
		})
	}
}

func TestFailedStartQuotesTheLog(t *testing.T) {
	_, err := Start(t.Context(), Options{Settings: map[string]string{"no_such_setting": "1"}})
	if err == nil || !strings.Contains(err.Error(), "no_such_setting") {
		t.Fatalf("got %v, want an error that names the setting", err)
	}
}

func TestFindRefusesAListedDirectoryWithoutAServer(t *testing.T) {
	dir := t.TempDir()
	t.Setenv(BinEnv, dir)
	if _, err := Find(); err == nil || !strings.Contains(err.Error(), dir) {
		t.Fatalf("got %v, want an error that names the directory", err)
	}
}
