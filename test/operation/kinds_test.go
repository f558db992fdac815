package operation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// kinds has each kind of write that merges beside a plain insert, and a near miss of it with its cause.
var kinds = []struct{ table, trigger, merged, missed, cause string }{
	{"computed", "NEW.n := 2 * NEW.k", "INSERT INTO computed (n) VALUES (1)", "INSERT INTO computed (n) VALUES (stamp())", "reads the transaction's time"},
	{"audited", "INSERT INTO log VALUES (NEW.k)", "INSERT INTO audited (n) VALUES (1)", "INSERT INTO audited (n) VALUES (purge())", "deletes from log"},
	{"updated", "", "UPDATE updated SET n = 1 WHERE k = 1", "UPDATE updated SET n = 1 WHERE n = 1", "does not name one row"},
	{"deleted", "", "DELETE FROM deleted WHERE k = 1", "DELETE FROM deleted WHERE n = 1", "does not name one row"},
	{"derived", "", "INSERT INTO derived (n) SELECT n FROM totals WHERE k = 1", "INSERT INTO derived (n) SELECT k FROM totals WHERE n = 1", "reads totals"},
	{"several", "", "INSERT INTO several (n) VALUES (1), (2)", "INSERT INTO several (n) VALUES (1)" + strings.Repeat(", (1)", 16), "more than 16 rows"},
	{"counted", "UPDATE totals SET n = n + 1 WHERE k = 1", "INSERT INTO counted (n) VALUES (1)", "INSERT INTO counted (n) VALUES (tally())", "other than by its key"},
	{"named", "NEW.n := stamp()", "INSERT INTO named (n) VALUES (1)", "INSERT INTO named (n) VALUES (try())", "pg_try_advisory_xact_lock"},
}

const kindsSchema = `CREATE TABLE log (k int); CREATE TABLE totals (k int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 1);
CREATE FUNCTION stamp() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN extract(year FROM now()); END';
CREATE FUNCTION purge() RETURNS int LANGUAGE sql AS 'DELETE FROM log; SELECT 1';
CREATE FUNCTION tally() RETURNS int LANGUAGE sql AS 'UPDATE totals SET n = n + 1 WHERE n > 0 RETURNING n';
CREATE FUNCTION try() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_try_advisory_xact_lock(1); RETURN 1; END'`

func TestEachKindOfWriteIsExplainedListedCountedAndSwitchedOff(t *testing.T) {
	t.Parallel()
	const naming = "--share-transaction=named"
	schema := []string{kindsSchema}
	for _, k := range kinds {
		schema = append(schema, "CREATE TABLE "+k.table+" (k serial PRIMARY KEY, n int)")
		if k.trigger != "" {
			schema = append(schema, fmt.Sprintf(`CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NEW; END';
				CREATE TRIGGER f BEFORE INSERT ON %[1]s FOR EACH ROW EXECUTE FUNCTION %[1]s()`, k.table, k.trigger))
		}
	}
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, schema...)
		explain := func(args ...string) []string {
			return append([]string{"explain", "--upstream", db.URL(), naming}, args...)
		}
		proxy := harness.StartProxy(t, db.URL(), append([]string{naming}, harness.OutwaitLocks...)...)
		console := db.Via(proxy.Addr)
		client := console.Dial(t)
		console.Database = "pgcarpool"
		merges := func(sql string) bool { return proxy.Merges(t, func() { client.MustQuery(t, sql) }) }
		for _, k := range kinds {
			wantRun(t, explain(k.merged), 0, "Merged")
			wantRun(t, explain(k.missed), 2, k.cause, "Hint: ")
			wantRun(t, explain("--no-merge="+k.table, k.merged), 2, "turned off")

			harness.Eventually(t, k.merged+" to merge", func() bool { return merges(k.merged) })
			awaitListed := func(sql, cause string) {
				harness.Eventually(t, "SHOW SHAPES to say why this passes through: "+sql, func() bool {
					if merges(sql) {
						t.Fatal("merged:", sql)
					}
					return slices.ContainsFunc(console.Rows(t, "SHOW SHAPES"), func(row string) bool {
						return strings.Contains(row, k.table) && strings.Contains(row, cause)
					})
				})
			}
			awaitListed(k.missed, k.cause)
			console.Exec(t, "DISABLE MERGING "+k.table)
			awaitListed(k.merged, "turned off")
		}
	})
}
