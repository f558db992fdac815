package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A new client's insert fails, before or after it has drawn an ID, and only then does the client ask for its
// values. Each failure comes often enough for the proxy to have learnt what to expect of it, and the last
// defies that.
func TestLastvalAfterEachKindOfFailedInsert(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		const insert = "INSERT INTO t (k, v) VALUES ($1, 'bad')"
		// Merged attempts use up more values than an insert alone, so the values are compared with others.
		ask := harness.Query(`SELECT lastval() = currval('t_id_seq'), lastval() = (SELECT last_value FROM t_id_seq),
			lastval() IN (SELECT id FROM t)`)
		key := 0
		for _, bad := range []harness.Step{
			harness.Extended(insert, -1),
			harness.Extended(insert, "no number"),
			harness.Query("INSERT INTO t (k) VALUES (-1)"),
			harness.Query("INSERT INTO t (k) VALUES (1)"),
			harness.Query("INSERT INTO t (id, k) VALUES (0, -1)"),
		} {
			for range 12 {
				key++
				c := s.connect(t, asIs)
				for _, step := range []harness.Step{harness.Extended("INSERT INTO t (k) VALUES ($1)", key), bad, ask} {
					s.same(t, step, withoutIDs(c.direct.Do(step)), withoutIDs(c.proxied.Do(step)))
				}
				c.direct.Close()
				c.proxied.Close()
			}
		}
	})
}

// withoutIDs keeps the rows and the SQLSTATE. An error's detail quotes the wasted ID.
func withoutIDs(replies harness.Transcript) harness.Transcript {
	if replies.Broken() {
		return replies
	}
	return append(replies.Rows(), replies.Code())
}

// The planner leaves out a draw that is combined with a NULL.
func TestLastvalAfterADrawThatIsLeftOut(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		c := s.connect(t, asIs)
		for _, step := range []harness.Step{
			harness.Extended("INSERT INTO t (v) VALUES ($1 || nextval('spare')::text)", nil),
			harness.Query("SELECT lastval()"),
		} {
			s.same(t, step, c.direct.Do(step), c.proxied.Do(step))
		}
	})
}
