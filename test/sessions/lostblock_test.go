package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
)

// The server skips what follows an error, so the status depends on where that came.
func TestStatusAfterAnErrorAndALossIsTheServers(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		const (
			bad    = "SELECT 'doomed', 1 / (count(*) - count(*)) FROM keyless"
			begin  = "P - BEGIN | B | E | "
			commit = "P - COMMIT | B | E | "
		)
		s.behind.Exec(t, "CREATE TABLE late (v text UNIQUE DEFERRABLE INITIALLY DEFERRED)")
		const twice = "INSERT INTO late VALUES ('doomed'), ('doomed')"
		for _, messages := range []string{
			"Q BEGIN; " + bad + "; COMMIT", "Q " + bad + "; BEGIN", "Q BEGIN; COMMIT; " + bad, "Q BEGIN; COMMIT AND CHAIN; " + bad,
			"Q BEGIN; " + twice + "; COMMIT; BEGIN",
			begin + "P - " + bad + " | B | E | " + commit + "S", begin + "P - TABLE doomed | B | E | " + commit + "S",
			"P - " + bad + " | B | E | " + begin + "S", begin + commit + "P - " + bad + " | B | E | S",
			begin + "P - " + twice + " | B | E | " + commit + begin + "S",
		} {
			t.Log(messages)
			direct := s.behind.Dial(t)
			want := direct.Do(parseMessages(t, messages))
			direct.Close()
			hit := cutReplies(r, "doomed", 'Z', faultlink.Nothing)
			got := s.proxied.Dial(t).Do(parseMessages(t, messages))
			if len(hit) == 0 || got.Code() != want.Code() || got[len(got)-1] != want[len(want)-1] {
				t.Errorf("after %d cuts, want:\n%v\ngot:\n%v", len(hit), want, got)
			}
		}
	})
}
