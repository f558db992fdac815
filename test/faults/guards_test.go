package faults

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// On a crowded server the round trip in which the guards run waits for a processor. That is no reason to go without them.
func TestGuardsOutlastSlowRoundTrips(t *testing.T) {
	t.Parallel()
	const rows, rounds, takenKey = 32, 20, -1
	r := newRig(t, harness.Newest(t), append([]string{"--max-backends", "8"}, harness.OutwaitLocks...)...)
	var clients []*harness.Client
	for range rows {
		clients = append(clients, r.dial())
	}
	r.expect(r.send(clients[0], insertKeyed, takenKey), acknowledged)
	r.setRule(func(m faultlink.Message) faultlink.Action {
		if m.Link.IsFlush() && m.Is(faultlink.ToServer, wire.MsgFlush) {
			time.Sleep(100 * time.Millisecond) // the stimulus
		}
		return faultlink.Action{}
	})
	batchWithABadRow := func() {
		r.console().Exec(t, "PAUSE")
		bad := r.send(clients[0], insertKeyed, takenKey)
		var good []*attempt
		for _, client := range clients[1:] {
			good = append(good, r.send(client, insertKeyed, r.tokens.Add(1)))
		}
		harness.Eventually(t, "the rows to be parked", func() bool { return r.proxy.Metrics(t).Parked() == rows })
		r.console().Exec(t, "RESUME")
		r.expectCode(bad, "23505")
		for _, a := range good {
			r.expect(a, acknowledged)
		}
	}
	batchWithABadRow() // which turns the guard on
	before := r.proxy.Metrics(t)
	for range rounds {
		batchWithABadRow()
	}
	if lost := r.proxy.Metrics(t).Since(before).Flushes("rolled_back"); lost > 0 {
		t.Errorf("%d flushes were rolled back", lost)
	}
	r.audit()
}
