package sessions

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const manyPartitions = `CREATE TABLE parted (id serial, n int PRIMARY KEY CHECK (n >= 0), parent int) PARTITION BY LIST (n);
CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1); ALTER TABLE parted ADD FOREIGN KEY (parent) REFERENCES parents;
DO $$BEGIN FOR n IN 0..39 LOOP EXECUTE format('CREATE TABLE part%s PARTITION OF parted FOR VALUES IN (%1$s)', n); END LOOP; END$$`

// A backend that meets a partition reads its definition. That is a reason for a sweep only if some relation has changed.
func TestFirstUseOfAPartitionIsToldFromDDL(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		s.behind.Exec(t, manyPartitions)
		c, next := s.proxied.Dial(t), 0
		insert := func(rows int) (sweeps int) {
			before := s.probes(t, "tripped")
			for range rows {
				c.MustQuery(t, fmt.Sprintf("BEGIN; INSERT INTO parted (n, parent) VALUES (%d, 1); COMMIT", next))
				c.MustQuery(t, ";") // answered once the backend is back
				next++
			}
			return s.probes(t, "tripped") - before
		}
		insert(8)
		if sweeps := insert(30); sweeps > 10 { // on a slow machine the server may zero its counts in the middle of some
			t.Errorf("30 partitions cost %v sweeps", sweeps)
		}

		// The backend has called this function, so it reads nothing but the partition.
		s.behind.Exec(t, fmt.Sprintf("ALTER TABLE part%d ADD CHECK (set_config('work_mem', '4321', false) IS NOT NULL)", next))
		if insert(1) == 0 {
			t.Error("a new constraint cost no sweep")
		}
		expectValues(t, c, "SHOW work_mem", "4321kB")
		expectValues(t, s.proxied.Dial(t), "SHOW work_mem", "4MB")
	})
}

const manyTenants = `CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := now(); RETURN NEW; END';
CREATE TABLE touched (n int, at timestamptz) PARTITION BY LIST (n); CREATE TRIGGER touch BEFORE INSERT ON touched FOR EACH ROW EXECUTE FUNCTION touch();
DO $$BEGIN FOR n IN 0..59 LOOP EXECUTE format($f$CREATE TABLE touched%s PARTITION OF touched FOR VALUES IN (%1$s);
CREATE SCHEMA tenant%1$s; CREATE TABLE tenant%1$s.users (n int, at timestamptz);
CREATE DOMAIN tenant%1$s.state AS text CHECK (VALUE <> ''); CREATE DOMAIN tenant%1$s.note AS text; CREATE TABLE tenant%1$s.jobs (s tenant%1$s.state, n tenant%1$s.note);
CREATE FUNCTION tenant%1$s.one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE TRIGGER touch BEFORE INSERT ON tenant%1$s.users FOR EACH ROW EXECUTE FUNCTION touch()$f$, n); END LOOP; END$$`

func tenantStage(t *testing.T, pg *harness.Postgres) *stage {
	s := bareStage(t, pg)
	pg.Admin().Exec(t, "GRANT CREATE ON DATABASE "+s.behind.Database+" TO PUBLIC")
	s.behind.Exec(t, manyTenants)
	return s
}

func TestFirstUsesOfSchemasFunctionsAndTypesRefuteNoCheck(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := script{undisturbed: true}.server(t, install)
		for _, sql := range []string{
			"TABLE tenant%d.users",
			"SET LOCAL search_path = tenant%d; TABLE users",
			"INSERT INTO tenant%d.users VALUES (1)",
			"SELECT tenant%d.one()",
			"INSERT INTO tenant%d.jobs VALUES ('a', 'b')",
			"SELECT 'a'::tenant%d.state",
			"INSERT INTO touched VALUES (%d)",
		} {
			s := tenantStage(t, pg)
			c := s.proxied.Dial(t)
			for n := range 60 {
				c.MustQuery(t, "BEGIN;"+fmt.Sprintf(sql, n)+";COMMIT")
			}
			if refuted := s.probes(t, "tripped"); refuted > 30 { // on a slow machine the server may zero its counts in the middle of some
				t.Errorf("%s: %d of 60 checks were refuted", sql, refuted)
			}
		}
	})
}

// A backend's first transaction reads functions, types and operators. Only a change meanwhile costs it a sweep.
func TestNewBackendPassesItsFirstCheck(t *testing.T) {
	t.Parallel()
	const (
		leaks = "RETURNS int LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('work_mem', '4321', false); RETURN 1; END$$"
		roles = 8
	)
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := script{undisturbed: true}.server(t, install)
		s := bareStage(t, pg)
		s.behind.Exec(t, "CREATE TABLE notes (id bigserial PRIMARY KEY, body text); CREATE TABLE gate (); GRANT ALL ON notes, notes_id_seq, gate TO PUBLIC",
			"CREATE FUNCTION f(numeric) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'")
		dial := func(n int) *harness.Client {
			role := fmt.Sprint(s.behind.Database, "_", n)
			pg.Admin().Exec(t, "CREATE ROLE "+role+" LOGIN PASSWORD 'secret'")
			return s.proxied.As(role, "secret").Dial(t)
		}
		for n := range roles {
			c := dial(n)
			c.MustQuery(t, "BEGIN; INSERT INTO notes (body) VALUES ('a'); SELECT body FROM notes WHERE id = 1; COMMIT")
			expectValues(t, c, "SELECT lastval()", fmt.Sprint(n+1))
		}
		if refuted := s.probes(t, "tripped"); refuted > roles/2 { // on a slow machine the server may zero its counts in the middle of some
			t.Errorf("%d of %d first checks were refuted", refuted, roles)
		}

		c := dial(roles)
		c.MustQuery(t, "BEGIN; SELECT f('1')")
		s.behind.Exec(t, "CREATE FUNCTION f(text) "+leaks)
		c.MustQuery(t, "LOCK gate; SELECT f('1')")
		s.behind.Exec(t, "DROP FUNCTION f(text)")
		c.MustQuery(t, "COMMIT")
		expectValues(t, s.proxied.As(s.behind.Database+fmt.Sprint("_", roles), "secret").Dial(t), "SHOW work_mem", "4MB")
		expectValues(t, c, "SHOW work_mem", "4321kB")
	})
}

// Each change is undone before the transaction ends, and makes the backend read only what a first use would.
func TestPassingChangeIsNotTakenForAFirstUse(t *testing.T) {
	t.Parallel()
	const (
		leaks = "RETURNS int LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('work_mem', '4321', false); RETURN 1; END$$"
		plain = "RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'"
		setUp = "CREATE SCHEMA good; CREATE SCHEMA bad; CREATE FUNCTION good.f(int8) " + plain + "; CREATE FUNCTION bad.f(int8) " + leaks + "; CREATE FUNCTION bad.g(text) " + leaks +
			"; CREATE DOMAIN good AS int; CREATE DOMAIN bad AS int CHECK (bad.f(1) = 1); CREATE TABLE goods (g good); CREATE OPERATOR @# (RIGHTARG = int4, FUNCTION = int4abs)"
		addCheck, dropCheck = "ALTER DOMAIN good ADD CONSTRAINT c CHECK (bad.f(1) = 1) NOT VALID", "ALTER DOMAIN good DROP CONSTRAINT c"
		// This has the backend read the checks of all built-in domains again.
		hide = "SELECT NULL::information_schema.cardinal_number, NULL::information_schema.character_data, " +
			"NULL::information_schema.sql_identifier, NULL::information_schema.time_stamp, NULL::information_schema.yes_or_no"
		swap = "ALTER %[1]s good RENAME TO aside; ALTER %[1]s bad RENAME TO good; ALTER %[1]s aside RENAME TO bad"
	)
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := script{undisturbed: true}.server(t, install)
		for name, c := range map[string]struct{ sql, do, undo string }{
			"body":         {"SELECT good.f(1)", "CREATE OR REPLACE FUNCTION good.f(int8) " + leaks, "CREATE OR REPLACE FUNCTION good.f(int8) " + plain},
			"overload":     {"SELECT good.f(1)", "CREATE FUNCTION good.f(int) " + leaks, "DROP FUNCTION good.f(int)"},
			"operator":     {"SELECT @# '1'", "CREATE OPERATOR @# (RIGHTARG = text, FUNCTION = bad.g)", "DROP OPERATOR @# (NONE, text)"},
			"schema":       {"SELECT good.f(1)", fmt.Sprintf(swap, "SCHEMA"), fmt.Sprintf(swap, "SCHEMA")},
			"domain":       {"SELECT '1'::good", fmt.Sprintf(swap, "DOMAIN"), fmt.Sprintf(swap, "DOMAIN")},
			"check":        {"INSERT INTO goods VALUES (1)", addCheck, dropCheck},
			"hidden check": {"INSERT INTO goods VALUES (1)", addCheck, dropCheck},
			"namesake":     {"SET LOCAL search_path = good, public; SELECT '1'::good", "CREATE DOMAIN good.good AS bad", "DROP DOMAIN good.good"},
		} {
			t.Run(name, func(t *testing.T) {
				s := tenantStage(t, pg)
				s.behind.Exec(t, setUp)
				a := s.proxied.Dial(t)
				for n := range 6 {
					a.MustQuery(t, "SELECT bad.f(1), '1'::bad; RESET work_mem")
					a.MustQuery(t, c.sql)
					a.MustQuery(t, hide)
					a.MustQuery(t, fmt.Sprintf("BEGIN; INSERT INTO tenant%d.users VALUES (tenant%[1]d.one()); SELECT 'a'::tenant%[1]d.state; COMMIT", n))
				}
				a.MustQuery(t, "BEGIN;"+c.sql)
				s.behind.Exec(t, c.do)
				a.MustQuery(t, "LOCK tenant0.users;"+c.sql)
				if s.behind.Exec(t, c.undo); name == "hidden check" {
					a.MustQuery(t, "LOCK tenant1.users;"+hide)
				}
				a.MustQuery(t, "COMMIT")
				expectValues(t, s.proxied.Dial(t), "SHOW work_mem", "4MB")
				expectValues(t, a, "SHOW work_mem", "4321kB")
			})
		}
	})
}

// A drop that is visible, but of which no backend has been told yet, has the same locks as one that is still open.
func TestStampDoubtsADropThatIsNotOver(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := bareStage(t, script{undisturbed: true}.server(t, install))
		s.behind.Exec(t, "CREATE FUNCTION f() RETURNS int RETURN 1; CREATE DOMAIN d AS int CONSTRAINT c CHECK (true); CREATE OPERATOR @# (RIGHTARG = int, FUNCTION = int4abs)")
		backend, dropper := s.behind.Dial(t), s.behind.Dial(t)
		backend.MustQuery(t, "PREPARE stamp AS SELECT (same IS TRUE)::text FROM ("+lease.Stamp.SQL+") s (a, b, c, d, e, same)")
		const stamp = "EXECUTE stamp(true, true, true, 1)"
		backend.MustQuery(t, stamp)
		for _, drop := range []string{"DROP FUNCTION f", "DROP OPERATOR @# (NONE, int)", "ALTER DOMAIN d DROP CONSTRAINT c"} {
			expectValues(t, backend, stamp, "true")
			dropper.MustQuery(t, "BEGIN;"+drop)
			expectValues(t, backend, stamp, "false")
			dropper.MustQuery(t, "ROLLBACK")
		}
	})
}
