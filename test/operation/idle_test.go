package operation

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// One client that outlasts its timeout is enough, since a busy machine may leave another truly idle for that long.
func TestPauseIsNoIdleTimeOfAPinnedClient(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	console := s.console.Dial(t)
	harness.Eventually(t, "a held statement to outlast idle_session_timeout", func() bool {
		client := s.proxied.Dial(t)
		defer client.Close()
		client.Query("SELECT pg_advisory_lock_shared(1); SET idle_session_timeout = '2s'")
		console.MustQuery(t, "PAUSE")
		sent := client.Send(harness.Query("SELECT 2"))
		s.direct.Exec(t, "SELECT pg_sleep(3)")
		console.MustQuery(t, "RESUME")
		return sent == nil && len(client.Receive().Rows()) == 1
	})
}
