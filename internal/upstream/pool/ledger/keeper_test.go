package ledger

import (
	"testing"
	"time"
)

// withKeeper returns a scene with two flush backends, of which the first is a keeper. Those given are made idle in that order.
func withKeeper(idlers ...int) (scene, *queue) {
	c := newScene(100)
	flushes := c.queue("shop", "web", Flush)
	c.leases(flushes, 2)
	c.slots[0].keeper = true
	for _, i := range idlers {
		c.move(c.slots[i], Idle)
	}
	return c, flushes
}

func TestLookupWaitsBrieflyForTheBackendWithItsPlans(t *testing.T) {
	for name, want := range map[string]struct {
		idlers         []int
		leased, waited time.Duration
		step           step
	}{
		"it is in a flush":         {idlers: []int{1}, step: stay},
		"so is every other":        {leased: 2 * growAfter, waited: 2 * growAfter, step: stay},
		"it is idle":               {idlers: []int{0}, step: reuse},
		"its flush is stuck":       {idlers: []int{1}, leased: briefLease, step: reuse},
		"others have had it first": {idlers: []int{1}, waited: briefLease, step: reuse},
	} {
		c, flushes := withKeeper(want.idlers...)
		now := start.Add(want.leased)
		r := c.asks(flushes.group.queue(borrowing(FlushLenders)), now.Add(-want.waited))
		if got := c.plan(r, now).step; got != want.step {
			t.Errorf("%s: got action %d, want %d", name, got, want.step)
		}
	}
}

func TestOnlyABusyLoginKeepsAnIdleBackendForItsLookups(t *testing.T) {
	for name, want := range map[string]struct {
		others, twins int
		keeper, spare bool
	}{
		"a busy login":  {others: roomyShare, keeper: true},
		"a small login": {others: 2, keeper: true, spare: true},
		"no plans":      {others: roomyShare, spare: true},
		"a second one":  {others: roomyShare, twins: 1, keeper: true, spare: true},
	} {
		c := newScene(100)
		lookups := c.queue("shop", "web", Lookup)
		c.leases(lookups, 1+want.twins)
		for _, s := range c.slots {
			s.keeper = want.keeper
			c.move(s, Idle)
		}
		c.leases(c.queue("shop", "web", Session), want.others)
		clientsOf(lookups.group).count = 1
		if got := c.spare(c.slots[0], start.Add(time.Hour)); got != want.spare {
			t.Errorf("%s: it is closed: %t", name, got)
		}
	}
}

func TestFlushTakesTheBackendWithTheLookupsPlansLast(t *testing.T) {
	for _, idlers := range [][]int{{0, 1}, {1, 0}, {0}} {
		c, flushes := withKeeper(idlers...)
		if got := c.choose(&Request{queue: flushes}); got != c.slots[len(idlers)-1] {
			t.Errorf("of the idle backends %v, a flush got %+v", idlers, got)
		}
	}
}
