package operation

import (
	"syscall"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// An HAProxy that has had no turn would find the goodbye and the close together, and its firewall rule would drop both.
func TestDrainGivesABalancerTimeToPassAGoodbyeOn(t *testing.T) {
	t.Parallel()
	s := newSite(t, balanced, harness.TrustAll(t), "--drain-timeout", "1h")
	idle, asyncpg := s.proxied.Dial(t), s.proxied.With("client_encoding", "'utf-8'").Dial(t)
	began := time.Now()
	s.Signal(t, syscall.SIGTERM)

	wantMentions(t, asyncpg.Next(), "57P01")
	if replies := asyncpg.Query("SELECT 2"); !replies.Broken() {
		t.Errorf("asyncpg must find its connection closed, and got:\n%v", replies)
	}
	wantMentions(t, idle.Next(), "57P01")
	if last := (harness.Transcript{idle.Next()}); !last.Broken() || time.Since(began) < 3*time.Second {
		t.Errorf("%s after the signal came %v", time.Since(began), last)
	}
}
