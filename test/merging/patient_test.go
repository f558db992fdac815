package merging

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// However its wait for a lock ends, a row with its time of arrival is never stored with a later one.
func TestRowThatFailsAfterItsWaitIsNotStoredLate(t *testing.T) {
	const upsert = `INSERT INTO t (k, v, at) VALUES ($1, $2, now())
		ON CONFLICT (k) DO UPDATE SET v = EXCLUDED.v, at = EXCLUDED.at WHERE t.at < EXCLUDED.at`
	type fault struct{ body, interrupt, want string }
	eachNamed(t, map[string]fault{
		"a check":         {"NEW.v = -1", "", "23514"},
		"a raised error":  {"RAISE 'no' USING ERRCODE = 'U0001'", "", "U0001"},
		"a raised cancel": {"RAISE query_canceled", "", "57014"},
		"a bad value":     {"NEW.v = 1 / (NEW.v - 1)", "", "22012"},
		"a bad cast":      {"NEW.v = (NEW.v || 'x')::int", "", "22P02"},
		"a raised 55P03":  {"RAISE lock_not_available", "", "55P03"},
		"another error":   {"ASSERT false", "", "40001"},
		"a cancel":        {"NULL", "pg_cancel_backend", "57014"},
		"a termination":   {"NULL", "pg_terminate_backend", ""},
	}, func(t *testing.T, f fault) {
		eachStage(t, []string{
			"CREATE TABLE t (k int PRIMARY KEY, v int CHECK (v >= 0), at timestamptz)",
			"CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.v = 1 THEN " + f.body + "; END IF; RETURN NEW; END$$",
			"CREATE TRIGGER vet BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION vet()",
		}, func(t *testing.T, s *stage) {
			client, holder := s.proxied().Dial(t), s.direct.Dial(t)
			harness.Eventually(t, "a merged upsert", func() bool {
				client.Do(harness.Extended(upsert, 1, 0))
				return s.metrics().Inserts("merged") > 0
			})
			holder.MustQuery(t, "BEGIN; SELECT FROM t FOR UPDATE")
			harness.Must(t, client.Send(harness.Extended(upsert, 1, 1)))
			const waiting = " FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pgcarpool flush'" +
				" AND wait_event_type = 'Lock' AND now() - query_start > '1s'"
			harness.Eventually(t, "a long wait", func() bool { return len(s.admin("SELECT pid"+waiting)) > 0 })
			waited := s.admin("SELECT now()" + waiting)[0]
			if f.interrupt != "" {
				s.admin("SELECT " + f.interrupt + "(pid)" + waiting)
				harness.Eventually(t, "its end", func() bool { return len(s.admin("SELECT pid"+waiting)) == 0 })
			}
			holder.MustQuery(t, "COMMIT")
			expect(t, client, f.want)
			s.expectNone("the row is stored late, or despite its error", fmt.Sprintf("t WHERE v = 1 AND (at >= '%s' OR %t)", waited, f.want != ""))
		})
	})
}
