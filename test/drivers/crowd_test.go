//go:build drivers

package drivers

import (
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestCrowd has every set-up insert at full speed through one node with few
// backends, which therefore keep changing hands. Some rows are bad, and some
// backends are cut in place of the reply that ends an insert.
func TestCrowd(t *testing.T) {
	const (
		rowsEach = 200 // their lines and replies fit in a pipe
		badEvery = 20
		cutEvery = 50
	)
	site := startSite(t, startServer(t, harness.Installs(t)[0]), "verify-full")
	var clients []*client
	for _, s := range setups {
		clients = append(clients, startClient(t, s, site.proxied), startClient(t, s, site.proxied))
	}
	site.warmUp(t, clients...)

	var inserts atomic.Int64
	site.network.SetRule(func(m faultlink.Message) faultlink.Action {
		if m.Is(faultlink.ToClient, 'Z') && m.Link.Inserted() && inserts.Add(1)%cutEvery == 0 {
			return faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Cut}
		}
		return faultlink.Action{}
	})
	rows := make([]row, rowsEach*len(clients))
	for i := range rows {
		rows[i] = site.newRow()
		if (i/len(clients)+i)%badEvery == 0 {
			rows[i].Seq = -1
		}
		clients[i%len(clients)].send(t, rows[i])
	}

	states := map[string]int{}
	for i, r := range rows {
		got := clients[i%len(clients)].receive(t)
		states[got.state]++
		site.judge(t, setups[i%len(clients)/2], r, got)
	}
	site.audit(t)
	t.Logf("%d cuts; replies by SQLSTATE: %v", inserts.Load()/cutEvery, states)
	if states[""] == 0 || states["23514"] == 0 || states["08007"] == 0 {
		t.Error("want some successes, some check violations and some uncertain outcomes")
	}
}

// judge checks one reply, and records what the table must hold for it.
func (s *site) judge(t *testing.T, from setup, r row, got reply) {
	t.Helper()
	bad := r.Seq < 0
	switch {
	case !got.failed() && !bad:
		s.acknowledge(t, r, got)
	case !got.failed(), got.state == "23514" && !bad:
		t.Errorf("%s got %+v for seq %d", from.name, got, r.Seq)
	case got.state != "23514": // the connection failed, so the row may be stored
		ids := s.copies(t, r)
		if len(ids) > 1 {
			t.Errorf("%s got %+v, and its row is stored %d times", from.name, got, len(ids))
		}
		for _, id := range ids {
			s.owned[id] = r
		}
	}
}
