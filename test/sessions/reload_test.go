package sessions

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A SET outranks the server's configuration even if its value is, or once was, the default.
func TestOwnTimeoutsOutlastAReload(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install})
		s := quietStage(t, pg)
		const (
			set  = "SET statement_timeout = 0; SET lock_timeout = 0; SET idle_session_timeout = 0"
			show = "SELECT current_setting('statement_timeout'), current_setting('lock_timeout'), current_setting('idle_session_timeout')"
			read = "SELECT run('SELECT 2')" // after which all settings are read
		)
		early, late, reset, plain := s.connect(t, asIs), s.connect(t, asIs), s.connect(t, asIs), s.connect(t, asIs)
		run := func(c pair, statements ...string) {
			t.Helper()
			for _, sql := range statements {
				s.same(t, sql, c.direct.Query(sql), c.proxied.Query(sql))
			}
		}
		run(early, set, read)
		run(reset, set, "RESET ALL")
		run(plain, read)
		reload := func(value string) {
			pg.Admin().Exec(t, "ALTER SYSTEM SET statement_timeout = '"+value+"'", "ALTER SYSTEM SET lock_timeout = '"+value+"'",
				"ALTER SYSTEM SET idle_session_timeout = '"+value+"'", "SELECT pg_reload_conf()")
			// The server has signalled all of its backends before it starts another with the new value.
			harness.Eventually(t, "the reload", func() bool { return s.direct.Value(t, "SHOW lock_timeout") == value })
		}
		reload("1h")
		run(late, set)
		for _, value := range []string{"1h", "2h"} {
			reload(value)
			for _, c := range []pair{early, late, reset, plain} {
				run(c, show, read, show)
			}
		}
	})
}

// The server does not say where a custom setting's value comes from.
func TestCustomSettingFollowsAReloadUnlessItIsSet(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install})
		s := quietStage(t, pg)
		reload := func(value string) {
			pg.Admin().Exec(t, "SET app.release = ''", "ALTER SYSTEM SET app.release = '"+value+"'", "SELECT pg_reload_conf()")
			harness.Eventually(t, "the reload", func() bool { return s.direct.Value(t, "SELECT concat(current_setting('app.release', true))") == value })
		}
		reload("old")
		for _, db := range []harness.Target{s.direct, s.behind} {
			db.Exec(t, `CREATE FUNCTION choose(r text) RETURNS void LANGUAGE plpgsql AS $$
				BEGIN IF r IS NULL THEN RESET app.release; ELSE PERFORM set_config('app.release', r, false); END IF; END $$`)
		}
		const show, local = "SHOW app.release", "BEGIN; SET LOCAL app.release = trial; COMMIT"
		var clients []pair
		for _, statements := range [][]string{
			{local}, {local, local}, {"SELECT set_config('app.release', 'trial', true)"},
			{"SELECT choose('old')"}, {"SET app.release = old", "SELECT choose('old')"}, {"SET app.release = old", "BEGIN; RESET app.release; ROLLBACK"},
			{"RESET app.release; SET app.release = old"}, {"SET app.release = old; SET LOCAL app.release = trial"},
			{"SELECT set_config('app.' || 'release', 'old', false), set_config('app.release', 'trial', true)"},
			{"SET app.release = old"}, {"SET app.release = old", local, "SELECT run('SELECT 2')"}, {"RESET ALL; SET app.release = old"},
			{"SET app.release = ''"}, {"SET app.release = mine", "BEGIN; RESET ALL; ROLLBACK"}, {"SET app.release = old", "RESET work_mem"},
		} {
			c := s.connect(t, asIs)
			for _, sql := range append(statements, show) {
				s.same(t, sql, c.direct.Query(sql), c.proxied.Query(sql))
			}
			clients = append(clients, c)
		}
		reload("new")
		for i, c := range clients {
			s.same(t, fmt.Sprint("client ", i), c.direct.Query(show), c.proxied.Query(show))
		}
	})
}

// A client writes its next statement for the values that its last answer has brought.
func TestFirstAnswerAfterAReloadTellsOfIt(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install})
		s := quietStage(t, pg)
		const insert = "INSERT INTO keyless VALUES ('a')"
		writer, pinger, beginner := s.proxied.Dial(t), s.proxied.Dial(t), s.proxied.Dial(t)
		harness.Eventually(t, "a row to merge", func() bool {
			writer.MustQuery(t, insert)
			return s.proxy.Metrics(t).Inserts("merged") > 0
		})
		for _, zone := range []string{"Asia/Tokyo", "America/Lima", "Europe/Rome", "Africa/Cairo"} {
			pg.Admin().Exec(t, "ALTER SYSTEM SET TimeZone = '"+zone+"'", "SELECT pg_reload_conf()")
			harness.Eventually(t, "the reload", func() bool { return s.direct.Value(t, "SHOW TimeZone") == zone })
			tells := func(c *harness.Client, sql string) {
				if c.MustQuery(t, sql); c.Params["TimeZone"] != zone {
					t.Errorf("after %s the client is in %s, and the server in %s", sql, c.Params["TimeZone"], zone)
				}
			}
			tells(writer, insert)
			s.proxied.Dial(t).Close() // a login brings the node the news too, should that row have passed through
			tells(pinger, "SELECT 1")
			tells(beginner, "BEGIN")
			beginner.MustQuery(t, "ROLLBACK")
		}
	})
}

// The new values must be looked up as the client's role, whose only backend may be in a transaction for good.
func TestReloadHoldsUpNoAnswerOfARoleAtItsLimit(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install})
		s := quietStage(t, pg, "--backend-wait", "10m", "--connect-timeout", "10m")
		pg.Admin().Exec(t, "ALTER ROLE app CONNECTION LIMIT 1")
		c, holder := s.proxied.Dial(t), s.proxied.Dial(t)
		holder.MustQuery(t, "BEGIN; SELECT 2")
		pg.Admin().Exec(t, "ALTER SYSTEM SET TimeZone = 'Asia/Tokyo'", "SELECT pg_reload_conf()")
		harness.Eventually(t, "the node to know", func() bool {
			return s.proxied.As("postgres", "").Dial(t).Params["TimeZone"] == "Asia/Tokyo"
		})
		for _, sql := range []string{"SELECT 1", "BEGIN", "ROLLBACK"} {
			c.MustQuery(t, sql)
		}
		holder.MustQuery(t, "COMMIT")
		harness.Eventually(t, "the client to be told", func() bool {
			c.MustQuery(t, "SELECT 1")
			return c.Params["TimeZone"] == "Asia/Tokyo"
		})
	})
}

func TestReturnedRowIsInTheStyleThatItsAnswerReports(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"fsync": "off"}})
		s := quietStage(t, pg)
		written := map[string]string{"ISO, MDY": "2030-01-02", "SQL, DMY": "02/01/2030", "SQL, MDY": "01/02/2030"}
		c := s.proxied.Dial(t)
		insert := func() {
			if day := c.MustQuery(t, "INSERT INTO stamped (day) VALUES ('2030-01-02') RETURNING day")[0]; day != written[c.Params["DateStyle"]] {
				t.Fatalf("got %s under %s", day, c.Params["DateStyle"])
			}
		}
		for _, style := range []string{"SQL, DMY", "SQL, MDY", "SQL, DMY", "ISO, MDY"} {
			merged := s.proxy.Metrics(t).Inserts("merged")
			harness.Eventually(t, "a row to merge", func() bool { insert(); return s.proxy.Metrics(t).Inserts("merged") > merged })
			pg.Admin().Exec(t, "ALTER SYSTEM SET DateStyle = '"+style+"'", "SELECT pg_reload_conf()")
			harness.Eventually(t, "the reload", func() bool { return s.direct.Value(t, "SHOW DateStyle") == style })
			harness.Eventually(t, "the client to be told", func() bool { insert(); return c.Params["DateStyle"] == style })
		}
	})
}
