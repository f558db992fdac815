package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestSkipBehindATemporaryObjectWaitsForTheStandby(t *testing.T) {
	t.Parallel()
	const view = "CREATE TEMP VIEW own AS SELECT skip()::text"
	plays := []struct{ before, messages string }{
		{view, "Q TABLE own"},
		{view, "Q BEGIN; TABLE own; COMMIT"},
		{view, "P - TABLE own | B | E | S"},
		{"SELECT obey('view')", "Q TABLE own"},
		{"SELECT make_view()", "Q TABLE own"},
		{"CREATE TEMP VIEW own AS SELECT changing()::text", "Q TABLE own"},
		{"CREATE TEMP TABLE own (); CREATE TRIGGER skip AFTER DELETE ON own EXECUTE FUNCTION skip_instead()", "Q DELETE FROM own"},
	}
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.behind.Exec(t, "INSERT INTO orders VALUES ('view', '"+view+"')", "CREATE FUNCTION changing() RETURNS void LANGUAGE sql AS ''",
			"CREATE FUNCTION make_view() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE TEMP VIEW own AS SELECT changing()::text; END'")
		standby, err := s.pg.Standby(t.Context(), localpg.Options{})
		harness.Must(t, err)
		t.Cleanup(func() { harness.Must(t, standby.Stop()) })
		after := func(sql string) *harness.Client {
			c := s.proxied.Dial(t)
			c.MustQuery(t, sql)
			return c
		}
		var clients []*harness.Client
		for _, play := range plays {
			clients = append(clients, after(play.before))
		}
		withTable, owner := after("CREATE TEMP TABLE own ()"), after("SELECT obey('read')")
		harness.Must(t, standby.Stop())
		s.behind.Exec(t, "CREATE OR REPLACE FUNCTION changing() RETURNS void RETURN skip()")
		s.behind.Exec(t, "SELECT skip()") // the first draw after a checkpoint is logged, and so would wait by itself

		withTable.MustQuery(t, "BEGIN; TABLE own; COMMIT")
		owner.MustQuery(t, "BEGIN; TABLE t; COMMIT")
		for i, play := range plays {
			expectWait(t, s, clients[i], parseMessages(t, play.messages), play.before+" / "+play.messages)
		}
		s.watcher.MustQuery(t, "ALTER SYSTEM SET synchronous_standby_names = ''") // or the backends could not drop their objects and end
		s.watcher.MustQuery(t, "SELECT pg_reload_conf()")
	})
}
