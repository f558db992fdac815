package operation

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestCheckListsWhatIsUnproved(t *testing.T) {
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"fsync": "on"}})
		check := []string{"check", "--upstream", pg.Admin().URL()}
		db := pg.NewDatabase(t, "CREATE TABLE steps (sql text); CREATE TABLE jobs (id int)")
		wantRun(t, check, 0, "every table, view and function can be used on a shared backend")

		db.Exec(t, `CREATE FUNCTION run_step() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE (TABLE steps); RETURN NEW; END';
CREATE TRIGGER step AFTER DELETE ON jobs EXECUTE FUNCTION run_step()`)
		wantRun(t, check, 0, `"`+db.Database+`", function public.run_step runs SQL that is not known; a client that uses relation public.jobs may keep a backend`)
		wantRun(t, append(check, "--plain-functions=public.run_step"), 0, "can be used on a shared backend")

		db.Exec(t, `DROP TRIGGER step ON jobs; CREATE EXTENSION citext`)
		wantRun(t, check, 0, "every table, view and function can be used on a shared backend")
		db.Exec(t, `CREATE FUNCTION chore() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (TABLE steps); END'; ALTER EXTENSION citext ADD FUNCTION chore()`)
		wantRun(t, check, 0, "extension citext has code that cannot be proved; a client that uses function public.chore may keep a backend")
	})
}
