package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestClientGetsItsLastBackendBackButKeepsNobodyFromIt(t *testing.T) {
	t.Parallel()
	s := quietStage(t, harness.Newest(t), "--backend-affinity=true", "--max-role-backends=3")
	clients := make([]*harness.Client, 4)
	for i := range clients {
		clients[i] = s.proxied.Dial(t)
	}
	// Unlike a plain call of pg_backend_pid(), this pins nobody.
	begin := func(c *harness.Client) string {
		c.MustQuery(t, "BEGIN")
		return c.MustQuery(t, "SELECT backend_start FROM pg_stat_activity WHERE pid = pg_backend_pid()")[0]
	}
	round := func() (backends [3]string) {
		for i := range backends {
			backends[i] = begin(clients[i])
		}
		for i := range backends { // so each but the last would get another's next
			clients[i].MustQuery(t, "COMMIT")
		}
		return backends
	}
	harness.Eventually(t, "two rounds on the same backends", func() bool {
		first := round()
		return round() == first
	})
	begin(clients[3])
	if pins := s.gauge(t, "pgcarpool_backends_pinned"); pins != 0 {
		t.Errorf("%d backends are pinned", pins)
	}
}
