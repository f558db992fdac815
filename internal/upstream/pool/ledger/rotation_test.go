package ledger

import (
	"strconv"
	"testing"
	"time"
)

// rotatingScene has a login for each backend, all of them idle since start.
func rotatingScene(size int) scene {
	c := newScene(size)
	for i := range size {
		c.leases(c.queue("shop", strconv.Itoa(i), Session), 1)
		c.park(c.slots[i])
	}
	c.rotating = start.Add(time.Hour)
	return c
}

func TestLongWaitsDoNotMakeEveryBackendLogInAtOnce(t *testing.T) {
	c := rotatingScene(24)
	r, late := c.asks(c.queue("shop", "late", Session), start), start.Add(20*time.Second)
	c.budget.evicting[Session] = c.budget.size/2 - 1
	c.expect(t, late, r, open)
	c.budget.evicting[Session]++
	c.expect(t, late, nil, stay)
}

func TestBackendInUseStaysUntilItHasRepaidItsLogin(t *testing.T) {
	c := rotatingScene(24)
	r := c.asks(c.queue("shop", "late", Session), start)
	usedAt := func(at time.Time) {
		for _, s := range c.slots {
			s.warmed, s.since = start, at
		}
	}
	usedAt(start.Add(repaidAfter / 2))
	c.expect(t, start.Add(repaidAfter/2), nil, stay)
	c.expect(t, start.Add(repaidAfter/2+inUseFor), r, open)
	usedAt(start.Add(repaidAfter))
	c.expect(t, start.Add(repaidAfter), r, open)

	late := start.Add(shortTurnsAfter)
	for _, s := range c.slots {
		s.warmed, s.since = late.Add(-shortTurn), late
	}
	c.expect(t, late, r, open)
}

func TestSearchForTurnsPausesButOwnBackendsAreGivenAtOnce(t *testing.T) {
	c := rotatingScene(24)
	c.budget.logins = 100
	r, now := c.asks(c.queue("shop", "late", Session), start), start.Add(time.Second)
	c.budget.evicting[Session] = c.budget.size
	c.expect(t, now, nil, stay)
	c.budget.evicting[Session] = 0
	c.expect(t, now.Add(searchEvery/2), nil, stay)

	own := c.asks(c.queue("shop", "3", Session), now)
	c.expect(t, now.Add(searchEvery/2), own, reuse)
	c.dequeue(own)
	c.expect(t, now.Add(searchEvery), r, open)
}
