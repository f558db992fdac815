package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Every other backend could be waiting for the prepared transaction's locks. The error is the server's, so it was reached.
func TestFullPoolStillFinishesPreparedTransactions(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "3s"}, func(t *testing.T, s *stage) {
		fillPool(t, s)
		c := s.proxied.Dial(t)
		for _, sql := range []string{"COMMIT PREPARED 'absent'", "ROLLBACK PREPARED 'absent'"} {
			for _, step := range []harness.Step{harness.Query(sql), harness.Extended(sql)} {
				if replies := c.Do(step); replies.Code() != "42704" {
					t.Errorf("%s gave:\n%v", sql, replies)
				}
			}
		}
	})
}
