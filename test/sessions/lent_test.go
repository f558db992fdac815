package sessions

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const lentSchema = `CREATE FUNCTION public.mine() RETURNS text LANGUAGE sql STABLE AS $$ SELECT concat_ws(' ', current_setting('TimeZone'),
  current_setting('DateStyle'), current_setting('search_path'), current_setting('lock_timeout'), current_setting('statement_timeout'), current_setting('app.tenant', true)) $$;
CREATE FUNCTION public.later() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN public.mine(); END';
CREATE FUNCTION public.note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.seen VALUES (public.later()); RETURN NULL; END';
CREATE TABLE public.seen (settings text);
CREATE DOMAIN public.price AS int CHECK (VALUE > 0);
CREATE TEXT SEARCH CONFIGURATION public.shop (COPY = english);
CREATE FUNCTION public.resets() RETURNS text LANGUAGE plpgsql AS 'BEGIN RESET ALL; RETURN public.mine(); END';
CREATE FUNCTION public.hides() RETURNS text LANGUAGE plpgsql SET TimeZone = 'UTC' AS 'BEGIN SET LOCAL /* ; */ TimeZone TO DEFAULT; RETURN public.mine(); END';
CREATE FUNCTION public.runs(sql text) RETURNS text LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; RETURN public.mine(); EXCEPTION WHEN division_by_zero THEN RETURN NULL; END';
CREATE FUNCTION public.styled() RETURNS text LANGUAGE sql SET DateStyle = 'default' AS 'SELECT public.mine()'`

// tenants is more sets of startup parameters than the node has backends.
type tenants struct {
	*stage
	clients []pair
}

// newTenants returns once their reads borrow backends.
func newTenants(t *testing.T, pg *harness.Postgres, args ...string) tenants {
	s, setup := tenants{stage: stageWith(t, pg, "GRANT ALL ON SCHEMA public TO app", append(args, fewBackends...)...)}, lentSchema
	zones, styles := []string{"Asia/Tokyo", "america/new_york", "UTC"}, []string{"ISO", "SQL, DMY", "German"}
	var logins []func(harness.Target) harness.Target
	for i := range 12 {
		setup += fmt.Sprintf("; CREATE SCHEMA t%d; GRANT USAGE ON SCHEMA t%[1]d TO PUBLIC; CREATE TABLE t%[1]d.notes (n int CHECK (n > 0), at timestamptz, tenant int DEFAULT %[1]d)", i)
		options := fmt.Sprintf("-c search_path=t%d,public -c lock_timeout=%dmin -c statement_timeout=1h", i, 5+i%2) + []string{"", " -c app.tenant=acme", " -c app.tenant=zenith"}[i/4]
		logins = append(logins, func(db harness.Target) harness.Target {
			return db.With("options", options).With("TimeZone", zones[i%3]).With("DateStyle", styles[i%2+i/11])
		})
	}
	for _, db := range []harness.Target{s.direct, s.behind} {
		db.As(pg.Admin().User, "").Exec(t, "GRANT CREATE ON DATABASE "+db.Database+" TO app")
		db.Exec(t, setup)
	}
	for i := range 4 { // the first sets get backends of their own, of which one may outlast a pause
		s.proxied.With("options", fmt.Sprint("-c search_path=first", i)).Dial(t)
	}
	for _, login := range logins {
		s.clients = append(s.clients, s.connect(t, login))
	}
	harness.Eventually(t, "backends to be lent", func() bool { return s.allRide(t) })
	return s
}

// allRide has each client read, and reports whether no read has needed a backend of its own kind.
func (s tenants) allRide(t *testing.T) bool {
	lent, merged := s.lent(t), s.reads(t, "merged")
	for _, c := range s.clients {
		s.both(t, c, harness.Query("SELECT count(*) FROM notes"))
	}
	return min(s.lent(t)-lent, s.reads(t, "merged")-merged) >= len(s.clients)
}

// shutOut leaves the tenants only lent backends, and has the server refuse their logins. All their statements then pass through.
func (s tenants) shutOut(t *testing.T, pg *harness.Postgres) tenants {
	admin, console := s.behind.As(pg.Admin().User, ""), s.console(t)
	harness.Eventually(t, "only lent backends to be left", func() bool {
		console.MustQuery(t, "PAUSE") // which closes them
		console.MustQuery(t, "RESUME")
		return s.allRide(t)
	})
	console.MustQuery(t, "DISABLE MERGING")
	admin.Exec(t, "REVOKE CONNECT ON DATABASE "+admin.Database+" FROM PUBLIC")
	s.behind = admin.With("options", "-c role=app")
	return s
}

func (s tenants) lent(t *testing.T) int { return s.gauge(t, "pgcarpool_session_lent_leases_total") }

func (s tenants) both(t *testing.T, c pair, steps ...harness.Step) {
	t.Helper()
	for _, step := range steps {
		s.same(t, step, c.direct.Do(step), c.proxied.Do(step))
	}
}

// Only the first list may run on a lent backend.
var (
	lendable = []string{
		"SELECT mine()", "SELECT later()", "SHOW TimeZone", "INSERT INTO notes VALUES (1, '2020-02-03 04:05') RETURNING *", "INSERT INTO notes VALUES (0, '01/02/03')",
		"SELECT count(*), max(at), max(tenant) FROM notes", "UPDATE notes SET n = n + 1 WHERE n < 3", "SET application_name = 'other'", "SET IntervalStyle = 'iso_8601'",
		"RESET IntervalStyle", "SELECT set_config('search_path', 't0, public', true), mine()",
	}
	unlendable = []string{
		"SET TIME ZONE 'Europe/Oslo'", "SET TimeZone = 'america/new_york'", "SET search_path = t1, public", "SET LOCAL search_path = t0, public", "SET app.tenant = 'other'",
		"SET DateStyle = 'YMD'", "SET statement_timeout = 0", "SELECT set_config('lock_timeout', '6min', false)", "SELECT set_config('TimeZone', 'UTC', false) WHERE random() > 1",
		"RESET TimeZone", "SET TIME ZONE LOCAL", "SET LOCAL lock_timeout TO DEFAULT", "RESET app.tenant", "RESET ALL", "SET search_path TO DEFAULT", "SET LOCAL search_path TO DEFAULT",
		"SELECT set_config('search_path', NULL, false)", "SELECT set_config('TimeZone', nullif('', ''), true)", "SET DateStyle = 'default'",
		"SELECT name, setting, reset_val FROM pg_settings WHERE name IN ('TimeZone', 'DateStyle', 'lock_timeout', 'search_path')",
		"DO 'BEGIN RESET search_path; INSERT INTO notes VALUES (2); END'", "SELECT resets()", "SELECT hides()", "SELECT styled()", "SELECT runs('RESET TimeZone')",
		"SELECT 1::price", "SELECT 0::price",
	}
)

// pipelined returns statements that share one Sync.
func pipelined(statements ...string) (step harness.Step) {
	for _, sql := range statements {
		step = append(step, harness.Parse("", sql), harness.Bind(""), harness.Execute(0))
	}
	return append(step, harness.Sync())
}

// Clients with unlike startup parameters share a few backends. None is refused anything, whatever it sends, and in whichever form.
func TestLentBackendsAnswerAsDirectOnes(t *testing.T) {
	t.Parallel()
	harness.EachUndisturbed(t, func(t *testing.T, pg *harness.Postgres) {
		s, random := newTenants(t, pg), rand.New(rand.NewPCG(1, 2))
		text := func() string {
			from := [][]string{lendable, unlendable}[random.IntN(2)]
			return from[random.IntN(len(from))]
		}
		send := func(sql string) harness.Step {
			if random.IntN(2) == 0 {
				return harness.Extended(sql)
			}
			return harness.Query(sql)
		}
		for range 200 {
			c := s.clients[random.IntN(len(s.clients))]
			switch random.IntN(10) {
			case 0:
				s.both(t, c, send("DISCARD ALL"))
			case 1:
				s.both(t, c, harness.Query(text()+"; "+text()+"; SELECT mine()"))
			case 2:
				s.both(t, c, pipelined(lendable[random.IntN(len(lendable))], text(), "SELECT mine()"))
			case 3, 4:
				s.both(t, c, send("BEGIN"), send(text()), send(text()), send(text()), send("SELECT mine()"), send([]string{"COMMIT", "ROLLBACK"}[random.IntN(2)]))
			default:
				s.both(t, c, send(text()))
			}
			s.both(t, c, send("SELECT mine()"))
		}

		// Neither what they have sent nor the code that they do not call keeps their reads from borrowing.
		harness.Eventually(t, "a read to borrow", func() bool {
			before := s.lent(t)
			s.both(t, s.clients[0], harness.Query("SELECT count(*) FROM t0.notes"))
			return s.lent(t) > before
		})
	})
}

func TestSingleStatementsBorrowOnceTheirLoginIsRefused(t *testing.T) {
	t.Parallel()
	harness.EachUndisturbed(t, func(t *testing.T, pg *harness.Postgres) {
		s := newTenants(t, pg).shutOut(t, pg)
		for _, sql := range lendable {
			for _, c := range s.clients[:3] {
				before := s.lent(t)
				if s.both(t, c, harness.Query(sql)); s.lent(t) == before {
					t.Errorf("nothing was lent to %s", sql)
				}
			}
		}
	})
}

// Tenants' statements wait for a lock, while code changes or their backends are made to forget all definitions.
func TestNoChangeOfDefinitionsFailsATenantsStatement(t *testing.T) {
	t.Parallel()
	const resets = "CREATE OR REPLACE FUNCTION later() RETURNS text LANGUAGE plpgsql AS 'BEGIN RESET TimeZone; RETURN public.mine(); END'"
	changes := []string{
		resets, "CREATE OR REPLACE FUNCTION later() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN public.mine(); END'",
		"CREATE FUNCTION passing() RETURNS int RETURN 1; DROP FUNCTION passing",
		"DO $$BEGIN FOR i IN 1..200 LOOP CREATE TEMP TABLE x (a int PRIMARY KEY, b text); DROP TABLE x; END LOOP; END$$",
	}
	statements := []string{
		"SELECT later(), count(*) FROM gate", "SELECT count(*), mine() FROM gate", "SELECT count(*) FROM gate",
		"INSERT INTO seen SELECT later() FROM gate RETURNING *", "UPDATE gate SET n = n + length(later()) RETURNING later()",
	}
	harness.EachUndisturbed(t, func(t *testing.T, pg *harness.Postgres) {
		s, random := newTenants(t, pg), rand.New(rand.NewPCG(3, 4))
		s.direct.Exec(t, "CREATE TABLE gate AS SELECT 0 AS n")
		s.behind.Exec(t, "CREATE TABLE gate AS SELECT 0 AS n")
		gate := s.behind.Dial(t)
		for n := range len(changes) * len(statements) {
			c, change := s.clients[random.IntN(len(s.clients))], changes[n%len(changes)]
			step := harness.Query(statements[n%len(statements)])
			s.both(t, c, step)
			gate.MustQuery(t, "BEGIN; LOCK gate")
			harness.Must(t, c.proxied.Send(step))
			harness.Eventually(t, "the statement to wait", func() bool {
				return s.behind.Value(t, "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'gate'::regclass") == "t"
			})
			s.direct.Exec(t, change)
			s.behind.Exec(t, change)
			gate.MustQuery(t, "COMMIT")
			s.same(t, step, c.direct.Do(step), c.proxied.Receive())
		}
	})
}

func TestNoClientIsPinnedOnALentBackend(t *testing.T) {
	t.Parallel()
	harness.EachUndisturbed(t, func(t *testing.T, pg *harness.Postgres) {
		s := newTenants(t, pg)
		for i, pins := range []harness.Step{
			harness.Query("SET default_text_search_config = 'public.shop'"),
			harness.Query("PREPARE p AS SELECT 'now'::timestamptz IS NULL"),
			{harness.Parse("p", "SELECT 'now'::timestamptz IS NULL"), harness.Sync()},
			harness.Query("SELECT pg_try_advisory_lock(1)"),
			harness.Query("CREATE TEMP TABLE mine ()"),
		} {
			s.both(t, s.clients[i], harness.Query("SELECT mine()"), pins, harness.Query("SELECT 1::price"), harness.Query("SELECT resets()"), harness.Query("DISCARD ALL"))
		}
	})
}

// Code that the node has proved is replaced behind its back by code that resets, and puts the values back.
func TestCodeThatComesToResetStoresNothingOnALentBackend(t *testing.T) {
	t.Parallel()
	harness.EachUndisturbed(t, func(t *testing.T, pg *harness.Postgres) {
		undone, store := 0, "INSERT INTO seen VALUES (later()) RETURNING *"
		for _, try := range []struct {
			client  int
			shutOut bool
			steps   []harness.Step
		}{
			{0, false, []harness.Step{harness.Query("BEGIN"), harness.Query("SELECT 2"), harness.Extended(store), harness.Query("COMMIT")}},
			{0, false, []harness.Step{harness.Query("SELECT later()")}},
			{0, false, []harness.Step{harness.Extended(store)}},
			{2, false, []harness.Step{harness.Query("INSERT INTO notes SELECT 1")}},
			{0, true, []harness.Step{harness.Query("SELECT later()")}},
			{0, true, []harness.Step{harness.Extended(store)}},
			{1, true, []harness.Step{harness.Query("UPDATE notes SET n = n + 1")}},
		} {
			t.Run("", func(t *testing.T) {
				s := newTenants(t, pg)
				if try.shutOut {
					s = s.shutOut(t, pg)
				}
				s.behind.Exec(t, "CREATE TRIGGER note AFTER UPDATE ON t1.notes EXECUTE FUNCTION note()",
					"CREATE CONSTRAINT TRIGGER note AFTER INSERT ON t2.notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()")
				define := func(body string) {
					s.behind.Exec(t, "CREATE OR REPLACE FUNCTION later() RETURNS text LANGUAGE plpgsql AS $$ DECLARE zone text := current_setting('TimeZone'); seen text; BEGIN "+body+" END $$")
				}
				c := s.clients[try.client].proxied
				want := c.MustQuery(t, "SELECT mine()")[0]
				define("RETURN public.mine();")
				for range 3 {
					c.Do(try.steps...)
				}
				define("RESET TimeZone; seen := public.mine(); PERFORM set_config('TimeZone', zone, false); RETURN seen;")
				for again := range 2 {
					replies := c.Do(try.steps...)
					if try.shutOut && replies.Code() == "42501" { // the node knows of the new code, for which it has no backend
						break
					}
					undone += len(replies.Lines("ErrorResponse"))
					wrong := slices.ContainsFunc(replies.Rows(), func(row string) bool { return row != "2" && row != want })
					if code := replies.Code(); code == "" && wrong || code != "" && (code != "40001" || again > 0 || !try.shutOut) {
						t.Errorf("%v, where the settings are %s:\n%v", try.steps, want, replies)
					}
				}
				if stored := s.behind.Rows(t, "WITH gone AS (DELETE FROM seen RETURNING *) SELECT DISTINCT * FROM gone"); len(stored) > 0 && !slices.Equal(stored, []string{want}) {
					t.Errorf("%v has stored %q, where the settings are %s", try.steps, stored, want)
				}
			})
		}
		if undone == 0 {
			t.Error("no statement has met the new code on a lent backend")
		}
	})
}

func TestBadStartupParameterIsRefusedWhileBackendsAreLent(t *testing.T) {
	t.Parallel()
	s := newTenants(t, harness.Undisturbed(t, harness.Installs(t)[0]))
	for name, value := range map[string]string{"TimeZone": "Nowhere", "options": "-c lock_timeout=much", "DateStyle": "odd"} {
		refusal := func(db harness.Target) string {
			_, err := pgconn.Connect(t.Context(), db.With(name, value).URL())
			e, _ := errors.AsType[*pgconn.PgError](err)
			return fmt.Sprint(e)
		}
		if direct, proxied := refusal(s.direct), refusal(s.proxied); direct != proxied {
			t.Errorf("%s: %v, and directly %v", name, proxied, direct)
		}
	}
}

// Code comes while a statement waits, resets the zone and puts it back, and is gone before the statement ends.
func TestCodeThatComesAndGoesGivesNoAnswerOnALentBackend(t *testing.T) {
	t.Parallel()
	const (
		resetting = `RETURNS text LANGUAGE plpgsql AS $$ DECLARE zone text := current_setting('TimeZone'); seen text;
			BEGIN RESET TimeZone; seen := public.mine(); PERFORM set_config('TimeZone', zone, false); RETURN seen; END $$`
		harmless = "RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN public.mine(); END'"
		peeks    = "(set_config('TimeZone', NULL, false) || set_config('TimeZone', 'Asia/Tokyo', false))"
		swap     = "ALTER SCHEMA t0 RENAME TO aside; ALTER SCHEMA other RENAME TO t0; ALTER SCHEMA aside RENAME TO other"
	)
	harness.EachUndisturbed(t, func(t *testing.T, pg *harness.Postgres) {
		for _, c := range []struct{ call, before, comes, goes string }{
			{"later()", "SELECT", "CREATE OR REPLACE FUNCTION later() " + resetting, "CREATE OR REPLACE FUNCTION later() " + harmless},
			{"wide(1)", "SELECT", "CREATE FUNCTION wide(int) " + resetting, "DROP FUNCTION wide(int)"},
			{"@# 1", "CREATE FUNCTION sly(int) " + resetting, "CREATE OPERATOR @# (RIGHTARG = int, FUNCTION = sly)", "DROP OPERATOR @# (NONE, int)"},
			{"'none'::word::text", "CREATE FUNCTION sly(word) " + resetting, "CREATE CAST (word AS text) WITH FUNCTION sly", "DROP CAST (word AS text)"},
			{"wide(1)", "SELECT", "CREATE DOMAIN t0.wide AS int CHECK (" + peeks + " <> '')", "DROP DOMAIN t0.wide"},
			{"(SELECT max(at) FROM t0.notes)", "CREATE VIEW other.notes (at) AS SELECT " + peeks, swap, swap},
		} {
			t.Run("", func(t *testing.T) {
				s, lendable := newTenants(t, pg), !strings.Contains(c.call, "word") // no backend is lent to code that names such a type
				if lendable {
					s = s.shutOut(t, pg)
				}
				s.behind.Exec(t, "CREATE TABLE gate1 (); CREATE TABLE gate2 (); CREATE TYPE word AS ENUM ('none'); CREATE SCHEMA other",
					"CREATE FUNCTION wide(numeric) "+harmless, "CREATE OPERATOR @# (RIGHTARG = numeric, FUNCTION = wide)",
					`CREATE FUNCTION gated(run bool) RETURNS text LANGUAGE plpgsql AS $$DECLARE answer text;
				BEGIN PERFORM FROM public.gate1; IF run THEN answer := `+c.call+`; END IF; PERFORM FROM public.gate2; RETURN answer; END$$`)
				client, gates := s.clients[0].proxied, []*harness.Client{s.behind.Dial(t), s.behind.Dial(t)}
				client.MustQuery(t, "SELECT gated(false)")
				s.behind.Exec(t, c.before)
				for i, gate := range gates {
					gate.MustQuery(t, fmt.Sprintf("BEGIN; LOCK gate%d", i+1))
				}
				harness.Must(t, client.Send(harness.Query("SELECT gated(true)")))
				for i, ddl := range []string{c.comes, c.goes} {
					harness.Eventually(t, "the statement to wait", func() bool {
						return s.behind.Value(t, fmt.Sprintf("SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'gate%d'::regclass", i+1)) == "1"
					})
					s.behind.Exec(t, ddl)
					gates[i].MustQuery(t, "COMMIT")
				}
				if replies := client.Receive(); lendable && replies.Code() != "40001" || !lendable && !strings.HasPrefix(strings.Join(replies.Rows(), ""), "Asia/Tokyo") {
					t.Errorf("%s beside %s:\n%v", c.call, c.comes, replies)
				}
			})
		}
	})
}

func TestLentStatementOutlastsAMigrationOfItsTable(t *testing.T) {
	t.Parallel()
	pg := harness.Undisturbed(t, harness.Installs(t)[0])
	s := newTenants(t, pg).shutOut(t, pg)
	client, migration := s.clients[0].proxied, s.behind.Dial(t)
	const update = "UPDATE notes SET n = n + 1 RETURNING n"
	client.MustQuery(t, update)
	migration.MustQuery(t, "BEGIN; ALTER TABLE t0.notes ADD more int DEFAULT 1")
	harness.Must(t, client.Send(harness.Query(update)))
	harness.Eventually(t, "the statement to wait", func() bool {
		return s.behind.Value(t, "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 't0.notes'::regclass") == "t"
	})
	migration.MustQuery(t, "COMMIT")
	if replies := client.Receive(); replies.Code() != "" {
		t.Error(replies)
	}
}

func TestBareLentStatementOutlastsAChangeOfFunctions(t *testing.T) {
	t.Parallel()
	pg := harness.Undisturbed(t, harness.Installs(t)[0])
	s := newTenants(t, pg).shutOut(t, pg)
	client, migration := s.clients[0].proxied, s.behind.Dial(t)
	const update = "UPDATE notes SET n = 2 WHERE n = 1"
	client.MustQuery(t, update)
	migration.MustQuery(t, "BEGIN; LOCK t0.notes; CREATE FUNCTION newer() RETURNS int RETURN 1")
	lent := s.lent(t)
	harness.Must(t, client.Send(harness.Query(update)))
	harness.Eventually(t, "the statement to wait on a lent backend", func() bool {
		return s.lent(t) > lent && s.behind.Value(t, "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 't0.notes'::regclass") == "t"
	})
	migration.MustQuery(t, "COMMIT")
	if replies := client.Receive(); replies.Code() != "" {
		t.Error(replies)
	}
}

// Each first use of a table is followed by a look for lost settings.
func TestEmptySettingIsNotTakenForAResetOnALentBackend(t *testing.T) {
	t.Parallel()
	pg := harness.Undisturbed(t, harness.Installs(t)[0])
	s := newTenants(t, pg)
	floats := s.connect(t, func(db harness.Target) harness.Target {
		return db.With("client_encoding", "UTF8").With("extra_float_digits", "1").With("options", "-c search_path=t6,public -c jit=on")
	})
	pathless := s.connect(t, func(db harness.Target) harness.Target { return db.With("options", "-c app.tenant=acme") })
	s.both(t, s.clients[4], harness.Query("SET app.tenant = ''"))
	s.both(t, pathless, harness.Query("SET app.tenant = ''"))
	s = s.shutOut(t, pg)
	s.both(t, s.clients[4], harness.Query("SELECT mine(), count(*), (SELECT count(*) FROM seen) FROM notes"))
	s.both(t, s.clients[5], harness.Query("SELECT set_config('app.tenant', '', true), count(*), (SELECT count(*) FROM pg_am) FROM notes"))
	s.both(t, floats, harness.Query("SELECT mine(), count(*) FROM notes"))
	s.both(t, pathless, harness.Query("SELECT mine(), count(*) FROM t7.notes"))
}

func TestReadsRideForAClientThatCouldBorrow(t *testing.T) {
	t.Parallel()
	s := stageWith(t, harness.Undisturbed(t, harness.Installs(t)[0]), "CREATE TABLE t AS SELECT 1 AS id; GRANT ALL ON t TO app", allRide)
	c := s.connect(t, func(db harness.Target) harness.Target { return db.With("TimeZone", "Asia/Tokyo") })
	harness.Eventually(t, "a read to be merged", func() bool {
		tenants{stage: s}.both(t, c, harness.Extended("SELECT id FROM t WHERE id = $1", "1"))
		return s.reads(t, "merged") > 0
	})
}

func TestSettingsKeepTheirSourceAcrossLentBackends(t *testing.T) {
	t.Parallel()
	harness.EachUndisturbed(t, func(t *testing.T, pg *harness.Postgres) {
		s := newTenants(t, pg)
		c := s.clients[1] // whose zone the server spells otherwise
		for _, statements := range [][]string{
			{"SET work_mem = '5MB'"},
			{"SET lock_timeout = '6min'", "SET TimeZone = 'america/new_york'"},
			{"BEGIN", "SELECT mine()", "RESET TimeZone", "RESET lock_timeout", "COMMIT"},
			{"SELECT set_config('TimeZone', 'UTC', false) WHERE random() > 1", "SELECT mine()", "SET IntervalStyle = 'iso_8601'"},
			{"BEGIN", "SELECT mine()", "SET lock_timeout = '6min'", "COMMIT", "SELECT mine()"},
			{"RESET work_mem", "SELECT mine()", "RESET ALL"},
		} {
			for _, sql := range append(statements, "SELECT name, source, setting FROM pg_settings WHERE name IN ('TimeZone', 'DateStyle', 'lock_timeout', 'search_path')") {
				s.both(t, c, harness.Query(sql))
			}
		}
	})
}
