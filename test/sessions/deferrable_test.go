package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The client's own transactions here need no safe snapshot, so nothing may wait for one.
func TestOwnQueriesAreNotDeferred(t *testing.T) {
	t.Parallel()
	for name, readOnly := range map[string]string{
		"characteristics": "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
		"setting":         "SET default_transaction_read_only = on",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
				s := bareStage(t, script{undisturbed: true}.server(t, install))
				s.behind.Dial(t).MustQuery(t, "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO keyless VALUES ('open')")
				c := s.proxied.Dial(t)
				c.MustQuery(t, "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE, DEFERRABLE")
				c.MustQuery(t, readOnly)
				for _, want := range []string{"100", "101", "102"} {
					c.MustQuery(t, "BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE")
					expectValues(t, c, "SELECT nextval('spare')", want)
					c.MustQuery(t, "COMMIT")
				}
			})
		})
	}
}

func TestBackendsAreOpenedAndConfiguredWithoutASafeSnapshot(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := script{undisturbed: true}.server(t, install)
		s := bareStage(t, pg)
		s.behind.Dial(t).MustQuery(t, "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO keyless VALUES ('open')")
		pg.Admin().Exec(t, "ALTER ROLE app SET default_transaction_isolation = serializable",
			"ALTER ROLE app SET default_transaction_read_only = on", "ALTER ROLE app SET default_transaction_deferrable = on")
		for _, size := range []string{"5MB", "6MB"} {
			c := s.proxied.With("work_mem", size).Dial(t)
			c.MustQuery(t, "BEGIN ISOLATION LEVEL READ COMMITTED")
			expectValues(t, c, "SHOW work_mem", size)
			c.MustQuery(t, "COMMIT")
		}
	})
}
