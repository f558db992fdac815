package pool

import (
	"testing"
	"time"
)

func TestTurnServesThoseWhoWaitedForIt(t *testing.T) {
	for name, test := range map[string]struct {
		arrived, now time.Duration // since the backend was opened
		served       bool
	}{
		"it came before the turn": {-time.Millisecond, growAfter, true},
		"it came during the turn": {time.Millisecond, growAfter, false},
		"the turn has lasted":     {-time.Millisecond, backlogTurn, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, session, other := newSidecar()
			oldest, own := c.asks(other, start.Add(-time.Second)), c.asks(session.queue, start.Add(test.arrived))
			if test.served {
				c.expect(t, start.Add(test.now), own, reuse)
				c.dequeue(own)
			}
			c.expect(t, start.Add(test.now), oldest, open)
		})
	}
}

func TestLookupWaitsForNoTurn(t *testing.T) {
	c, session, _ := newSidecar()
	c.slots[1].since = session.since.Add(time.Millisecond) // so that the sessions' backend is the victim
	c.asks(session.queue, start.Add(-time.Second))
	trial := c.asks(c.queue("shop", "web", Lookup), start)
	trial.fresh, trial.urgent = true, true
	if r, m := c.next(start.Add(growAfter)); r != trial || m.victim != session {
		t.Errorf("got %+v for %+v", m, r)
	}
}
