package operation

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestAdviseJudgesQualifiedCastsAndExtract(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
			"fsync": "off", "autovacuum": "off", "shared_preload_libraries": "pg_stat_statements",
		}})
		writes := []string{
			"INSERT INTO jobs VALUES ('2020-01-01'::pg_catalog.timestamptz)",        // as River writes it
			"INSERT INTO steps VALUES ((EXTRACT(EPOCH FROM now()) * 1000)::bigint)", // as DBOS does
			"INSERT INTO dues VALUES (timestamp with time zone '2020-01-01')",
		}
		pg.Admin().Exec(t, "CREATE EXTENSION pg_stat_statements; CREATE TABLE jobs (at timestamptz); CREATE TABLE steps (ms bigint)",
			"CREATE TABLE dues (at timestamptz)", "SELECT pg_stat_statements_reset()")
		pg.Admin().Exec(t, writes...)
		report, _ := pgcarpool(t, "advise", "--upstream", pg.URL, "--watch=0s")
		wantMentions(t, adviceUnder(t, report, "Would merge"), "INSERT INTO jobs", "INSERT INTO steps", "INSERT INTO dues")
	})
}
