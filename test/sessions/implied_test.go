package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestWriteByCodeThatAQueryOnlyImpliesIsDurable(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.behind.Exec(t, `CREATE DOMAIN code AS int CHECK (store() = 1); CREATE TABLE coded (c code);
CREATE FUNCTION take(coded) RETURNS int RETURN 1;
CREATE TYPE pair AS (a int, b int); CREATE TABLE pairs AS SELECT (1, 1)::pair p;
CREATE FUNCTION compare(pair, pair) RETURNS bool LANGUAGE sql AS 'SELECT store() IS NULL'`)
		waits := func(before, sql string) {
			c := s.proxied.Dial(t)
			defer c.Close()
			c.MustQuery(t, before)
			expectWait(t, s, c, harness.Query(sql), sql)
		}
		waits("", `SELECT json_populate_record(NULL::coded, '{"c": 1}')`)
		waits("", "SELECT take('(1)')")
		waits("PREPARE given (code) AS SELECT $1", "EXECUTE given (2)")
		s.proxied.Dial(t).MustQuery(t, "SELECT c FROM coded")

		for operator, expressions := range map[string][]string{
			"=":  {"NULLIF(p, p)", "p IS DISTINCT FROM p", "CASE p WHEN p THEN 1 END", "p IN (p)", "(SELECT 1 FROM pairs a JOIN pairs b USING (p))"},
			"<>": {"p != p", "p NOT IN (p)"},
			">=": {"p BETWEEN p AND p"},
			"~~": {"p LIKE p"},
		} {
			s.behind.Exec(t, "CREATE OPERATOR "+operator+" (LEFTARG = pair, RIGHTARG = pair, FUNCTION = compare)")
			for _, expression := range expressions {
				waits("", "SELECT "+expression+" FROM pairs")
			}
			s.behind.Exec(t, "DROP OPERATOR "+operator+" (pair, pair)")
		}
	})
}
