package operation

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const namesakesSchema = `
CREATE EXTENSION citext; CREATE EXTENSION pg_stat_statements;
CREATE TYPE mood AS ENUM ('calm', 'wild');
CREATE DOMAIN address AS citext;
CREATE DOMAIN small AS int CHECK (abs(VALUE) < 1000000);
CREATE TABLE moods (mood mood PRIMARY KEY); INSERT INTO moods VALUES ('calm');
CREATE TABLE plain (id bigserial PRIMARY KEY, n int, note text, at timestamptz DEFAULT now(), token uuid DEFAULT gen_random_uuid());
CREATE TABLE spelled (n int, until timestamptz DEFAULT now() + '1 day', day text DEFAULT concat(date_trunc('day', now())::date::text, 'x') COLLATE "C");
CREATE TABLE short (id smallserial, n int);
CREATE TABLE checked (n int CHECK (n >= 0), tags text[] DEFAULT '{a}', note varchar(9) DEFAULT 'a', CHECK (cardinality(tags) < 3 AND note IN ('a', 'b')));
CREATE TABLE hidden (n int CHECK (n IS DISTINCT FROM -1) CHECK (nullif(n, -1) IS NOT NULL) CHECK (CASE n WHEN -1 THEN false END));
CREATE TABLE domains (n small);
CREATE TABLE inputs (n int, span int4range);
CREATE TABLE keys (mood mood, n int, hits int DEFAULT 0, PRIMARY KEY (mood, n));
CREATE TABLE addresses (address address UNIQUE);
CREATE TABLE children (n int, mood mood REFERENCES moods DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE parts (n int) PARTITION BY RANGE (n); CREATE TABLE part PARTITION OF parts FOR VALUES FROM (0) TO (MAXVALUE);
CREATE TABLE secured (n int); ALTER TABLE secured ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON secured TO app USING (n > 0);
CREATE TABLE fires (id serial, n int); CREATE TABLE log (id serial, n int);
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.log (n) VALUES (NEW.n); RETURN NEW; END';
CREATE TRIGGER fire AFTER INSERT ON fires FOR EACH ROW EXECUTE FUNCTION fire();
CREATE FUNCTION store(int) RETURNS void LANGUAGE sql AS 'INSERT INTO public.checked (n) VALUES ($1)';
GRANT ALL ON ALL TABLES IN SCHEMA public TO app; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO app`

// Each of these merges. # is a new number, and the bad text for it turns a guard on. They qualify all their own names.
var writesAmongNamesakes = []struct{ sql, good, bad string }{
	{"INSERT INTO plain (n, note) VALUES (%s, E'a\\'b')", "#", ""},
	{"INSERT INTO plain (n) VALUES (%s) RETURNING id, at, token", "#", ""},
	{"INSERT INTO plain (n) VALUES (pg_catalog.abs(%s)) RETURNING n", "#", ""},
	{"INSERT INTO plain (n) VALUES (%s), (1); INSERT INTO short (n) VALUES (1)", "#", ""},
	{"INSERT INTO spelled (n) VALUES (%s)", "#", ""},
	{"INSERT INTO short (n) VALUES (%s)", "#", ""},
	{"INSERT INTO checked (n) VALUES ('%s')", "#", "-1"},
	{"INSERT INTO hidden VALUES ('%s')", "#", "-1"},
	{"INSERT INTO domains VALUES (%s)", "#", "1000000"},
	{"INSERT INTO inputs VALUES (1, '[0,%s]')", "#", "x"},
	{"INSERT INTO keys VALUES ('calm', %s)", "#", "0"},
	{"INSERT INTO keys VALUES ('calm', %s) ON CONFLICT DO NOTHING", "#", "0"},
	{"INSERT INTO keys VALUES ('calm', %s, 1) ON CONFLICT ON CONSTRAINT keys_pkey DO UPDATE SET hits = EXCLUDED.hits RETURNING hits", "#", "0"},
	{"INSERT INTO addresses VALUES ('a%s')", "#", "0"},
	{"INSERT INTO children VALUES (1, '%s')", "calm", "wild"},
	{"INSERT INTO parts VALUES ('%s')", "#", "-1"},
	{"INSERT INTO secured VALUES (%s)", "#", "0"},
	{"INSERT INTO fires (n) VALUES (%s)", "#", ""},
	{"SELECT public.store('%s')", "#", "-1"},
}

// Each is a session that makes the node ask, save or restore something.
var sessionsAmongNamesakes = [][]string{
	{"SET work_mem = '5MB'", "SET app.tenant = 'a'", "SET ROLE app", "SET application_name = 'x'", "SHOW work_mem", "RESET app.tenant", "RESET ALL", "DISCARD ALL"},
	{"SELECT pg_catalog.set_config(pg_catalog.lower('APP.X'), 'a', false)", "BEGIN", "SET LOCAL app.y = 'b'", "SET TIME ZONE 'Asia/Tokyo'", "COMMIT", "SHOW app.x"},
	{"SET synchronous_commit = off", "BEGIN", "INSERT INTO fires (n) VALUES (1)", "SAVEPOINT a", "COMMIT", "SELECT pg_catalog.lastval()", "SELECT pg_catalog.currval('fires_id_seq')"},
	{"INSERT INTO plain (n) VALUES (1)", "SELECT pg_catalog.currval('plain_id_seq'), pg_catalog.lastval()", "SELECT pg_catalog.nextval(pg_catalog.lower('SHORT_ID_SEQ'))", "SELECT 2"},
	{"PREPARE p (int) AS SELECT $1", "EXECUTE p (1)", "SELECT name FROM pg_catalog.pg_prepared_statements", "DO $$BEGIN EXECUTE pg_catalog.lower('EXECUTE P (1)'); END$$", "DEALLOCATE p"},
	{"CREATE TEMP TABLE mine (id serial)", "INSERT INTO mine DEFAULT VALUES", "DROP TABLE mine", "SELECT 2"},
	{"SELECT pg_catalog.pg_advisory_lock(1)", "DECLARE c CURSOR WITH HOLD FOR SELECT 1", "CLOSE c", "SELECT pg_catalog.pg_advisory_unlock_all()", "SELECT 2"},
	{"LISTEN news", "NOTIFY news", "BEGIN", "LISTEN more", "COMMIT", "UNLISTEN *"},
}

// namesakeSite plays clients' work in a database whose search_path begins with a schema of another role.
type namesakeSite struct {
	proxy   *harness.Proxy
	url     string // of the database
	app     harness.Target
	console *harness.Client
	crowd   []*harness.Client
	number  int
}

func (s *namesakeSite) fill(sql, value string) string {
	s.number++
	return fmt.Sprintf(sql, strings.ReplaceAll(value, "#", strconv.Itoa(s.number)))
}

func (s *namesakeSite) write(t *testing.T) {
	t.Helper()
	for _, w := range writesAmongNamesakes {
		before := s.proxy.Metrics(t)
		for range 3 {
			s.console.MustQuery(t, "PAUSE")
			isBad := func(i int) bool { return w.bad != "" && i%8 == 3 }
			for i, client := range s.crowd {
				value := w.good
				if isBad(i) {
					value = w.bad
				}
				harness.Must(t, client.Send(harness.Query(s.fill(w.sql, value))))
			}
			harness.Eventually(t, "the rows to wait", func() bool {
				m := s.proxy.Metrics(t)
				return m.Parked()+int(m.Sum("pgcarpool_backend_waiters")) >= len(s.crowd)
			})
			s.console.MustQuery(t, "RESUME")
			for i, client := range s.crowd {
				if replies := client.Receive(); replies.Failed() && !isBad(i) {
					t.Fatalf("%s:\n%s", w.sql, replies)
				}
			}
		}
		if s.proxy.Metrics(t).Since(before).Inserts("merged") == 0 {
			why, _ := pgcarpool(t, "explain", "--upstream", s.url, s.fill(w.sql, w.good))
			t.Errorf("no row has merged: %s\n%s", w.sql, why)
		}
	}
}

func (s *namesakeSite) keepState(t *testing.T) {
	t.Helper()
	for _, statements := range sessionsAmongNamesakes {
		client := s.app.Dial(t)
		for _, sql := range statements {
			client.MustQuery(t, sql)
		}
		s.crowd[0].MustQuery(t, fmt.Sprintf("SELECT pg_catalog.pg_terminate_backend(%d)", client.PID))
	}
	for _, command := range []string{"SHOW CLIENTS", "SHOW SERVERS", "SHOW SHAPES", "RELOAD"} {
		s.console.MustQuery(t, command)
	}
	s.app.With("replication", "database").Dial(t).MustQuery(t, "INSERT INTO plain (n) VALUES (1)")
}

func TestOwnSQLUsesNoNamesake(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
			"shared_preload_libraries": "pg_stat_statements", "max_locks_per_transaction": "256",
		}})
		defer func() {
			uses := regexp.MustCompile(`(?s)ERROR: +used the namesake.*?STATEMENT:.{0,400}`).FindAllString(readFile(t, pg.LogPath()), 3)
			if uses != nil {
				t.Errorf("the server has logged:\n%s", strings.Join(uses, "\n\n"))
			}
		}()
		db := pg.NewDatabase(t, "CREATE ROLE app LOGIN REPLICATION", namesakesSchema, readFile(t, "testdata/namesakes.sql"))
		db.Exec(t, "ALTER DATABASE "+db.Database+" SET search_path = first, pg_catalog, public")
		start := func() *namesakeSite {
			s := &namesakeSite{url: db.As("app", "").URL(), proxy: harness.StartProxy(t, db.URL(), harness.OutwaitLocks...)}
			s.app = db.Via(s.proxy.Addr).As("app", "")
			console := db.Via(s.proxy.Addr)
			console.Database = "pgcarpool"
			s.console = console.Dial(t)
			for range 24 {
				s.crowd = append(s.crowd, s.app.Dial(t))
			}
			return s
		}

		// One node has its plans when the namesakes come, and another starts among them.
		early := start()
		early.write(t)
		db.Exec(t, "ALTER SCHEMA namesakes RENAME TO first")
		early.write(t)
		late := start()
		late.keepState(t)

		wantRun(t, []string{"check", "--upstream", db.URL(), "--listen", harness.FreeAddr(t), "--http", harness.FreeAddr(t)}, 0, "roles' rights")
		wantRun(t, []string{"explain", "--upstream", db.URL(), "INSERT INTO fires (n) VALUES (1)"}, 0, "Merged")
		wantRun(t, []string{"advise", "--upstream", db.As("app", "").URL(), "--watch=0s", "--top=5"}, 0)
	})
}
