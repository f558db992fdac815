package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestUnlockAllNeedsItsRightButInAReset(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		const call = "SELECT pg_advisory_unlock_all()"
		c := s.proxied.Dial(t)
		c.MustQuery(t, call)
		s.behind.As("postgres", "").Exec(t, "REVOKE ALL ON FUNCTION pg_advisory_unlock_all FROM PUBLIC, app")
		expectEnding(t, c.Query(call+"; CLOSE ALL; UNLISTEN *; RESET ALL"), "", "I")
		expectEnding(t, c.Query(call), "42501", "I")
		expectEnding(t, c.Do(harness.Extended(call)), "42501", "I")
	})
}
