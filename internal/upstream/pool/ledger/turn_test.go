package ledger

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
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
	trial.Fresh, trial.Urgent = true, true
	if r, m := c.next(start.Add(growAfter)); r != trial || m.victim != session {
		t.Errorf("got %+v for %+v", m, r)
	}
}

// amongMany makes the node one of a hundred, whose last logins were slow or not. It returns the least turn.
func (c scene) amongMany(slow bool) time.Duration {
	c.limits.Nodes = 100
	if c.strain.at = start; slow {
		c.strain.stretch = 2 * slowLogin
	}
	return c.leastTurn()
}

func (g *Group) inZone(name string) *queue {
	zone, _ := settings.ReadStartup(map[string]string{"TimeZone": name})
	return g.queue(use{class: Session, kind: backend.General, startup: zone})
}

func TestOneTurnEndsAtATimeWhileLoginsAreSlow(t *testing.T) {
	for _, slow := range []bool{false, true} {
		c, session, q := newSidecar()
		least := c.amongMany(slow)
		c.budget.size++
		young := c.idles(session.group.inZone("UTC"), start.Add(least))
		young.opened = young.since
		c.slots[1].since = start.Add(2 * least) // the flushes go on
		r := c.asks(q, start)
		if slow {
			c.expect(t, young.opened, nil, stay)
		} else {
			c.expect(t, young.opened, r, open)
		}
		c.expect(t, young.opened.Add(least), r, open)
	}
}

func TestSlowLeaseTakesNoOthersBackendWhileLoginsAreSlow(t *testing.T) {
	for _, slow := range []bool{false, true} {
		c, _, q := newSidecar()
		least := c.amongMany(slow)
		c.budget.size++
		c.leases(q, 1)
		own := c.slots[3]
		own.startup, own.since = q.startup, start.Add(least)
		r := c.asks(q, own.since)
		if soon := own.since.Add(least - growAfter); slow {
			c.expect(t, soon, nil, stay)
		} else {
			c.expect(t, soon, r, open)
		}
		c.expect(t, own.since.Add(least), r, open) // by then it may be waiting for a lock
	}
}
