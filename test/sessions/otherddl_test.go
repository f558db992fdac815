package sessions

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const plainTenants = `DO $$BEGIN FOR n IN 0..39 LOOP EXECUTE format('CREATE SCHEMA tenant%s; CREATE TABLE tenant%1$s.notes (id serial PRIMARY KEY, n int CHECK (n > 0))', n); END LOOP; END$$;
CREATE TABLE migrated ()`

func plainTenantStage(t *testing.T, pg *harness.Postgres) *stage {
	s := bareStage(t, pg)
	pg.Admin().Exec(t, "GRANT CREATE ON DATABASE "+s.behind.Database+" TO PUBLIC")
	s.behind.Exec(t, plainTenants)
	return s
}

func TestDDLOnAnotherTableRefutesNoCheck(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := script{undisturbed: true}.server(t, install)
		for _, byPath := range []bool{false, true} {
			s := plainTenantStage(t, pg)
			c, migrator := s.proxied.Dial(t), s.behind.Dial(t)
			for n := range 40 {
				table := fmt.Sprintf("tenant%d.notes", n)
				if byPath {
					c.MustQuery(t, fmt.Sprintf("SET search_path = tenant%d, public", n))
					table = "notes"
				}
				c.MustQuery(t, "BEGIN")
				id := c.MustQuery(t, "INSERT INTO "+table+" (n) VALUES (1) RETURNING id")
				migrator.MustQuery(t, fmt.Sprintf("ALTER TABLE migrated ADD c%d int", n))
				expectValues(t, c, "SELECT id FROM "+table+" WHERE n = 1", id...)
				c.MustQuery(t, "COMMIT")
				expectValues(t, c, "SELECT lastval()", id...)
			}
			if refuted := s.probes(t, "tripped"); refuted > 20 { // on a slow machine the server may zero its counts in the middle of some
				t.Errorf("by the path %t: %d of 40 checks were refuted", byPath, refuted)
			}
		}
	})
}

// Each change is made within a transaction, and is gone when the node reads the versions. The backend reads no function for it.
func TestPassingChangeIsNotTakenForAnotherTables(t *testing.T) {
	t.Parallel()
	const (
		leak  = "set_config('work_mem', '4321', false) IS NOT NULL"
		setUp = `CREATE FUNCTION leaks() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM ` + leak + `; RETURN NEW; END$$;
CREATE FUNCTION lies(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN ` + leak + `; END$$;
CREATE TABLE warm (n int); CREATE TRIGGER leaks BEFORE INSERT ON warm FOR EACH ROW EXECUTE FUNCTION leaks();
CREATE VIEW leaky AS SELECT 1 AS n WHERE ` + leak + `; CREATE TABLE far (n int);
CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 99); CREATE TABLE kid (p int REFERENCES parent);
CREATE TABLE split (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF split DEFAULT; INSERT INTO split VALUES (1); CREATE TABLE ward (p int REFERENCES split);
CREATE SCHEMA bad; CREATE TABLE bad.notes (n int CHECK (` + leak + `))`
		insert, read        = "INSERT INTO tenant0.notes (n) VALUES (1)", "SELECT n FROM tenant0.notes WHERE n = 1"
		addCheck, dropCheck = "ALTER TABLE tenant0.notes ADD CONSTRAINT c CHECK (" + leak + ") NOT VALID", "ALTER TABLE tenant0.notes DROP CONSTRAINT c"
		swap                = "ALTER SCHEMA tenant0 RENAME TO aside; ALTER SCHEMA bad RENAME TO tenant0; ALTER SCHEMA aside RENAME TO bad"
	)
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := script{undisturbed: true}.server(t, install)
		s := plainTenantStage(t, pg)
		s.behind.Exec(t, setUp)
		admin, a, other := pg.Admin(), s.proxied.Dial(t), s.proxied.Dial(t)
		admin.Database = s.behind.Database
		migrator := admin.Dial(t)
		a.MustQuery(t, "SET search_path = tenant1, public")
		for name, c := range map[string]struct {
			sql, do, undo string
			unlocked      []string // if these follow, the change is undone ahead of the last
		}{
			"check":      {sql: insert, do: addCheck, undo: dropCheck},
			"default":    {sql: insert, do: "ALTER TABLE tenant0.notes ADD x bool; ALTER TABLE tenant0.notes ALTER x SET DEFAULT " + leak, undo: "ALTER TABLE tenant0.notes DROP x"},
			"trigger":    {sql: insert, do: "CREATE TRIGGER t BEFORE INSERT ON tenant0.notes FOR EACH ROW EXECUTE FUNCTION leaks()", undo: "DROP TRIGGER t ON tenant0.notes"},
			"rule":       {sql: insert, do: "CREATE RULE r AS ON INSERT TO tenant0.notes DO ALSO INSERT INTO warm VALUES (1)", undo: "DROP RULE r ON tenant0.notes"},
			"index":      {sql: insert, do: "CREATE INDEX i ON tenant0.notes (lies(n))", undo: "DROP INDEX tenant0.i"},
			"statistics": {sql: read, do: "CREATE STATISTICS s ON (lies(1) AND n > 0) FROM tenant0.notes", undo: "DROP STATISTICS s", unlocked: []string{"TABLE tenant3.notes", read}},
			"parent":     {sql: "INSERT INTO public.kid VALUES (1)", do: "CREATE INDEX i ON parent ((lies(1) AND id > 0))", undo: "DROP INDEX i"},
			"partition":  {sql: "INSERT INTO public.ward VALUES (1)", do: "CREATE INDEX i ON part ((lies(1) AND id > 0))", undo: "DROP INDEX i"},
			"referrer":   {sql: "DELETE FROM public.parent WHERE id = (SELECT max(id) FROM public.parent)", do: "CREATE INDEX i ON kid ((lies(1) AND p > 0))", undo: "DROP INDEX i"},
			"schema":     {sql: insert, do: swap, undo: swap},
			"namesake":   {sql: "SELECT n FROM far", do: "CREATE VIEW tenant1.far AS TABLE leaky; GRANT ALL ON tenant1.far TO app", undo: "DROP VIEW tenant1.far"},
			"new name":   {sql: "SELECT FROM novel", do: "CREATE VIEW novel AS SELECT FROM leaky; GRANT ALL ON novel TO app", undo: "DROP VIEW novel"},
		} {
			t.Run(name, func(t *testing.T) {
				a.MustQuery(t, "RESET work_mem")
				for range 3 {
					a.MustQuery(t, "BEGIN; INSERT INTO warm VALUES (1); SELECT lies(1); TABLE leaky; INSERT INTO bad.notes VALUES (1); RESET work_mem; COMMIT")
					for _, sql := range []string{"BEGIN", "TABLE tenant2.notes", "TABLE tenant3.notes", "TABLE tenant4.notes", read, insert, c.sql, "COMMIT"} {
						a.Query(sql) // a new name fails
					}
				}
				a.MustQuery(t, "BEGIN")
				a.MustQuery(t, "TABLE tenant2.notes")
				migrator.MustQuery(t, c.do)
				a.MustQuery(t, "TABLE tenant4.notes") // at whose lock the backend hears of that
				if a.MustQuery(t, c.sql); name == "schema" || c.unlocked != nil {
					migrator.MustQuery(t, c.undo)
					for _, sql := range append(c.unlocked, "COMMIT") {
						a.MustQuery(t, sql)
					}
				} else { // only the versions' query reads that catalog
					harness.Must(t, migrator.Send(harness.Query("LOCK pg_foreign_table; "+c.undo)))
					harness.Eventually(t, "the undoing waits", func() bool {
						return admin.Value(t, "SELECT count(*) FROM pg_locks WHERE NOT granted AND database = "+databaseOID) != "0"
					})
					a.MustQuery(t, "COMMIT")
					migrator.Receive()
				}
				expectValues(t, other, "SHOW work_mem", "4MB")
				if name == "parent" && install.Major >= 19 { // which probes a plain parent's index, and plans nothing
					expectValues(t, a, "SHOW work_mem", "4MB")
				} else {
					expectValues(t, a, "SHOW work_mem", "4321kB")
				}
			})
		}
	})
}

// A transaction that has let go of a table may read it again behind the change, and then shows no sign of that.
func TestChangeThatPassesBehindASavepointIsNotTakenForAnotherTables(t *testing.T) {
	t.Parallel()
	const insert = "INSERT INTO tenant0.notes (n) VALUES (1)"
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := plainTenantStage(t, script{undisturbed: true}.server(t, install))
		a := s.proxied.Dial(t)
		play := func(do, undo string) {
			for _, sql := range []string{"BEGIN", "TABLE tenant2.notes", "SAVEPOINT s", do, insert, "ROLLBACK TO s", undo, insert, "COMMIT"} {
				if strings.HasPrefix(sql, "ALTER") {
					s.behind.Exec(t, sql)
				} else {
					a.MustQuery(t, sql)
				}
			}
		}
		for range 3 {
			a.MustQuery(t, "SELECT pg_try_advisory_lock(7), pg_advisory_unlock(7)")
			play(insert, insert)
		}
		play("ALTER TABLE tenant0.notes ADD CONSTRAINT c CHECK (pg_try_advisory_lock(7)) NOT VALID", "ALTER TABLE tenant0.notes DROP CONSTRAINT c")
		expectValues(t, s.proxied.Dial(t), "SELECT pg_advisory_unlock(7)", "f")
		expectValues(t, a, "SELECT pg_advisory_unlock(7)", "t")
	})
}

const databaseOID = "(SELECT oid FROM pg_database WHERE datname = current_database())"

// A renaming that is visible, but of which no backend has been told yet, has the same locks as one that is still open.
func TestSchemasAreInDoubtWhileOneIsBeingRenamed(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := plainTenantStage(t, script{undisturbed: true}.server(t, install))
		backend, renamer := s.behind.Dial(t), s.behind.Dial(t)
		settled := func() bool {
			return backend.MustQuery(t, "SELECT (heard IS TRUE)::text FROM ("+lease.Settled.SQL+") s (heard)")[0] == "true"
		}
		harness.Eventually(t, "no schema is being changed", settled)
		if renamer.MustQuery(t, "BEGIN; ALTER SCHEMA tenant0 RENAME TO aside"); settled() {
			t.Error("the schemas count as settled")
		}
	})
}
