package operation

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestAdviseJudgesARoleThatCannotLogIn(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
			"fsync": "off", "autovacuum": "off", "shared_preload_libraries": "pg_stat_statements",
		}})
		pg.Admin().Exec(t, createEvents, createAudited, `CREATE EXTENSION pg_stat_statements; CREATE ROLE web; CREATE ROLE other; CREATE ROLE twin LOGIN;
			CREATE ROLE gateway LOGIN NOINHERIT IN ROLE web, pg_read_all_stats; GRANT ALL ON events, audited TO web, twin`, "SELECT pg_stat_statements_reset()")
		gateway := pg.Admin().As("gateway", "")
		gateway.Exec(t, "SET ROLE web", insertEvent, "INSERT INTO audited VALUES (1)")
		pg.Admin().As("twin", "").Exec(t, insertEvent)
		advise := func(as harness.Target, more ...string) []string {
			return append([]string{"advise", "--watch=0s", "--upstream", as.URL()}, more...)
		}

		report, _ := pgcarpool(t, advise(gateway, "--role=web")...)
		wantMentions(t, adviceUnder(t, report, "Would merge"), "by web in postgres: INSERT INTO events", "by twin", "same statement of web")
		wantMentions(t, adviceUnder(t, report, "Writes that would pass through"), "INSERT INTO audited", "audit_trail")
		wantRun(t, advise(pg.Admin()), 0, "its role cannot log in", "--role web")
		pg.Admin().Exec(t, "CREATE ROLE outsider LOGIN")
		wantRun(t, advise(pg.Admin().As("outsider", "")), 0, "That says little", "grant pg_read_all_stats to outsider")
		wantRun(t, advise(pg.Admin(), "--role=web"), 1, "no superuser")
		wantRun(t, advise(gateway, "--role=other"), 1, "no member")
		wantRun(t, advise(gateway, "--role=nobody"), 1, "does not exist")
	})
}
