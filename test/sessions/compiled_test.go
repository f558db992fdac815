package sessions

import "testing"

func TestComputedTemporaryTableGivesNoOtherClientsType(t *testing.T) {
	const call, exact = "SELECT pass(12345678901234567.89)", "12345678901234567.89"
	making := func(reversed string) string {
		return "DO $$BEGIN EXECUTE format('CREATE TEMP TABLE %I (v numeric) ON COMMIT DROP', reverse('" + reversed + "')); END$$"
	}
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.Exec(t, `CREATE TABLE work (v float8);
			CREATE FUNCTION pass(n numeric) RETURNS text LANGUAGE plpgsql AS 'DECLARE x work.v%TYPE := n; BEGIN RETURN x; END'`)
		for _, lead := range []string{"BEGIN", "BEGIN; SELECT 2", "BEGIN"} {
			first, second := s.proxied.Dial(t), s.proxied.Dial(t)
			first.MustQuery(t, call)
			first.MustQuery(t, ";") // answered once the backend is back
			second.MustQuery(t, lead)
			second.MustQuery(t, making("krow"))
			if replies := second.Query(call); lead == "BEGIN" || replies.Code() != "0A000" {
				expectValues(t, second, call, exact)
			}
			second.MustQuery(t, "ROLLBACK")
			first.MustQuery(t, call)
			first.MustQuery(t, ";")
			third := s.proxied.Dial(t)
			for _, sql := range []string{lead, making("rehto"), call, "COMMIT"} {
				third.MustQuery(t, sql)
			}
		}
	})
}

func TestCalledLibraryFollowsItsClient(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.As("postgres", "").Exec(t, "CREATE EXTENSION pg_prewarm")
		c := s.proxied.Dial(t)
		c.MustQuery(t, "SELECT pg_prewarm('keyless')")
		c.MustQuery(t, ";")
		for range 2 {
			s.proxied.Dial(t).MustQuery(t, "BEGIN; SELECT 2")
		}
		expectValues(t, c, "SHOW pg_prewarm.autoprewarm_interval", "5min")
	})
}
