package sessions

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// dropAmbient drops the definitions that every statement is taken to reach, which make the proxy more careful
// than it is with most databases.
const dropAmbient = "DROP OPERATOR ### (NONE, text); DROP DOMAIN telling CASCADE"

// bareStage is a quiet stage without them.
func bareStage(t *testing.T, pg *harness.Postgres, args ...string) *stage {
	s := quietStage(t, pg, args...)
	for _, db := range []harness.Target{s.direct, s.behind} {
		db.Exec(t, dropAmbient)
	}
	return s
}

// TestVanishedDefinitionsOnAWarmBackend plays its scripts once more without a crowd, so that the proxy cannot
// read a definition for another client's sake, and the next client gets the very same backend.
func TestVanishedDefinitionsOnAWarmBackend(t *testing.T) {
	t.Parallel()
	for _, sc := range readScripts(t, "testdata/vanished.txt") {
		for _, protocol := range sc.protocols() {
			t.Run(sc.title+"/"+protocol, func(t *testing.T) {
				t.Parallel()
				harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
					play(t, bareStage(t, pg), sc.lines, protocol == "extended")
				})
			})
		}
	}
}

func TestAnEventTriggerComesAndGoes(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		s := bareStage(t, pg)
		admin := s.behind.As(pg.Admin().User, pg.Admin().Password)
		admin.Exec(t, "CREATE FUNCTION on_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_secret('event'), set_config('role', 'other', false); END $$")
		a := s.proxied.Dial(t)
		a.MustQuery(t, "CREATE TABLE first ()")
		a.MustQuery(t, "BEGIN")
		admin.Exec(t, "CREATE EVENT TRIGGER passing ON ddl_command_end EXECUTE FUNCTION on_ddl()")
		a.MustQuery(t, "LOCK private")
		a.MustQuery(t, "CREATE TABLE second ()")
		admin.Exec(t, "DROP EVENT TRIGGER passing")
		a.MustQuery(t, "COMMIT")
		if got := s.proxied.Value(t, "SELECT concat(current_user, current_setting('app.secret', true))"); got != "app" {
			t.Errorf("the next client has %q", got)
		}
		expectValues(t, a, "SELECT current_user, current_setting('app.secret')", "other|event")
	})
}

func (s *stage) probes(t *testing.T, kind string) int {
	return s.gauge(t, "pgcarpool_session_probes_total", `kind="`+kind+`"`)
}

// A backend reads each partition once.
func TestKnownPartitionsAndNewSavepointsNeedNoLookUp(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		const partitions = 100
		s := bareStage(t, script{undisturbed: true}.server(t, install))
		s.behind.Exec(t, "CREATE TABLE split (id serial, k int) PARTITION BY LIST (k)", fmt.Sprintf(`DO $$ BEGIN FOR k IN 1..%d LOOP
			EXECUTE format('CREATE TABLE part%%s PARTITION OF split FOR VALUES IN (%%1$s)', k); END LOOP; END $$`, partitions))
		a := s.proxied.Dial(t)
		round := func(savepoint string) (catalog, channels int) {
			for k := 1; k <= partitions; k++ {
				a.MustQuery(t, fmt.Sprintf("BEGIN; SAVEPOINT %s%d; INSERT INTO split (k) VALUES (%[2]d); COMMIT", savepoint, k))
			}
			return s.probes(t, "catalog"), s.probes(t, "channels")
		}
		cold, coldChannels := round("first")
		if catalog, channels := round("second"); cold == 0 || max(catalog-cold, channels-coldChannels) > partitions/5 {
			t.Errorf("%d probes of the catalog and %d of the channels for %d partitions", catalog-cold, channels-coldChannels, partitions)
		}
	})
}

// The proxy reads all of the session's state after each of these transactions, since they make a table.
func TestReadingAllStateChangesNothing(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := script{undisturbed: true}.server(t, install)
		s := bareStage(t, pg)
		pg.Admin().Exec(t, "ALTER ROLE app SET app.secret = 'default'")
		a := s.proxied.With("statement_timeout", "50000").With("DateStyle", "ISO").With("temp_buffers", "2000").Dial(t)
		const work = `CREATE TEMP TABLE beside (id serial) ON COMMIT DROP; INSERT INTO beside DEFAULT VALUES;
			SELECT run('SELECT 1'), (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid()), current_setting('statement_timeout'), current_setting('app.secret')`
		first, before := a.MustQuery(t, work), s.probes(t, "settings")
		for range 10 {
			if got := a.MustQuery(t, work); !slices.Equal(got, first) {
				t.Fatalf("got %q after %q", got, first)
			}
		}
		if n := s.probes(t, "settings") - before; n != 10 {
			t.Errorf("%d probes of the settings", n)
		}
		// This needs no backend while the client has just the settings that it logged in with, spelled as it did.
		leases := s.gauge(t, "pgcarpool_session_leases_total")
		if a.MustQuery(t, "RESET ALL"); s.gauge(t, "pgcarpool_session_leases_total") != leases {
			t.Error("the client's settings have changed")
		}
	})
}

// TestDefinitionsComeAndGoUnderLoad has clients race with DDL from elsewhere. Each use leaves the client's mark
// under a name that no lasting definition has, and nobody may see another's. A client that may have lost its own can be refused it.
func TestDefinitionsComeAndGoUnderLoad(t *testing.T) {
	t.Parallel()
	const mark = "set_config('app.passing', current_setting('application_name'), false)"
	for name, c := range map[string]struct{ create, drop, use string }{
		"function": {"CREATE FUNCTION passing() RETURNS text LANGUAGE sql AS $$ SELECT " + mark + " $$", "DROP FUNCTION passing", "SELECT passing()"},
		"view":     {"CREATE VIEW passing AS SELECT " + mark, "DROP VIEW passing", "TABLE passing"},
		"trigger": {
			"CREATE TRIGGER passing AFTER DELETE ON keyless WHEN (" + mark + " = '') EXECUTE FUNCTION tell('never')",
			"DROP TRIGGER passing ON keyless", "DELETE FROM keyless",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				s := bareStage(t, pg, fewBackends...)
				var done atomic.Bool
				var clients sync.WaitGroup
				defer func() { done.Store(true); clients.Wait() }()
				var uses atomic.Int64
				for i := range 6 {
					own := fmt.Sprint("client", i)
					client, spare := s.proxied.With("application_name", own).Dial(t), s.proxied.With("application_name", own).Dial(t)
					clients.Go(func() {
						for !done.Load() && !t.Failed() {
							if used := client.Query(c.use); used.Failed() {
								if !slices.Contains([]string{"42883", "42P01", "XX000"}, used.Code()) { // what a race with the DROP gives directly
									t.Errorf("%s got:\n%v", own, used)
								}
								continue
							}
							uses.Add(1)
							replies := client.Query("SELECT coalesce(nullif(current_setting('app.passing', true), ''), '" + own + "')")
							if replies.Code() == "55000" && strings.Contains(replies.String(), "may have lost a setting") && spare != nil { // the name is new to the node only once
								client.Close()
								client, spare = spare, nil
								uses.Add(-1)
							} else if !slices.Equal(replies.Rows(), []string{own}) {
								t.Errorf("%s got:\n%v", own, replies)
							}
						}
					})
				}
				elsewhere := s.behind.Dial(t)
				for round := 0; (round < 100 || uses.Load() < 100) && !t.Failed(); round++ {
					elsewhere.MustQuery(t, c.create)
					elsewhere.MustQuery(t, fmt.Sprint("SELECT pg_sleep(", round%4, " / 1000.0)"))
					elsewhere.MustQuery(t, c.drop)
					elsewhere.MustQuery(t, "SELECT pg_sleep(0.005)")
				}
			})
		})
	}
}

// Only code that goes while a transaction runs can have made a setting that its sweep misses.
func TestChangeBetweenTransactionsPutsNoClientInDoubt(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE t AS SELECT 1 AS n; GRANT ALL ON t TO app; CREATE FUNCTION step() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; CREATE TRIGGER touch BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION touch()`
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"fsync": "off", "autovacuum": "off"}})
		s := stageWith(t, pg, schema)
		admin, c := s.behind.As(pg.Admin().User, "").Dial(t), s.proxied.Dial(t)
		for n, change := range []string{
			"ALTER TABLE t ADD more int", "CREATE OR REPLACE FUNCTION step() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'",
			"CREATE FUNCTION passing() RETURNS int RETURN 1; DROP FUNCTION passing", "CREATE OPERATOR @# (RIGHTARG = int, FUNCTION = int4um)",
			"CREATE TRIGGER again BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION touch()",
			"DO $$BEGIN FOR i IN 1..200 LOOP CREATE TEMP TABLE x (a int PRIMARY KEY, b text); DROP TABLE x; END LOOP; END$$",
		} {
			c.MustQuery(t, "UPDATE t SET n = n + step()")
			c.MustQuery(t, ";") // answered once its backend is free
			admin.MustQuery(t, change)
			time.Sleep(time.Second) // for which a backend's mark may serve
			c.MustQuery(t, "UPDATE t SET n = n + step()")
			if replies := c.Query(fmt.Sprintf("SELECT current_setting('app.new%d', true)", n)); replies.Failed() {
				t.Fatalf("after %s:\n%v", change, replies)
			}
		}
	})
}
