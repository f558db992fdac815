package sessions

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The server completes a partial DateStyle at the login. A client keeps that through a reload, on whichever backend.
func TestPartialDateStyleIsCompletedAtTheLogin(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install})
		s := quietStage(t, pg, "--max-backends", "48")
		with := func(name, value string) func(harness.Target) harness.Target {
			return func(target harness.Target) harness.Target { return target.With(name, value) }
		}
		var clients []pair
		logIn := func() {
			for _, as := range []func(harness.Target) harness.Target{
				asIs, with("DateStyle", "ISO"), with("datestyle", "YMD"), with("DateStyle", "German"), with("DateStyle", "SQL, SQL"),
				with("DateStyle", "US, ISO"), with("options", "-c DateStyle=Postgres"), with("options", "-e"), with("options", "-S 900 --datestyle=SQL"),
			} {
				clients = append(clients, s.connect(t, as))
			}
		}
		compare := func() {
			t.Helper()
			for i, c := range clients {
				for _, sql := range []string{"SHOW DateStyle", "INSERT INTO stamped (day) VALUES ('01/02/03') RETURNING day", "RESET DateStyle", "SHOW DateStyle"} {
					if want, got := c.direct.MustQuery(t, sql), c.proxied.MustQuery(t, sql); !slices.Equal(got, want) {
						t.Fatalf("client %d: %s gave %q, and directly %q", i, sql, got, want)
					}
				}
			}
		}
		reload := func(style string) {
			pg.Admin().Exec(t, "ALTER SYSTEM SET DateStyle = '"+style+"'", "SELECT pg_reload_conf()")
			for _, c := range []*harness.Client{clients[0].direct, clients[0].proxied} {
				harness.Eventually(t, "the reload", func() bool { return c.MustQuery(t, "SHOW DateStyle")[0] == style })
			}
		}
		logIn()
		compare()
		reload("SQL, DMY")
		logIn()
		compare()

		pg.Admin().Exec(t, "ALTER ROLE ALL SET DateStyle = 'ISO'")
		logIn()
		compare()
		pg.Admin().Exec(t, "ALTER ROLE ALL RESET DateStyle")
		reload("Postgres, MDY")
		pg.Admin().Exec(t, "ALTER ROLE ALL SET DateStyle = 'ISO'")
		logIn()
		compare()
	})
}
