package pool

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// withKeeper returns a scene with two flush backends, of which the first is a keeper. Those given are made idle in that order.
func withKeeper(idlers ...int) (scene, *queue) {
	c := newScene(100)
	flushes := c.queue("shop", "web", Flush)
	c.leases(flushes, 2)
	c.slots[0].keeper = true
	for _, i := range idlers {
		c.slots[i].state, flushes.group.idle = idle, append(flushes.group.idle, c.slots[i])
	}
	return c, flushes
}

func TestLookupWaitsBrieflyForTheBackendWithItsPlans(t *testing.T) {
	for name, want := range map[string]struct {
		idlers         []int
		leased, waited time.Duration
		action         action
	}{
		"it is in a flush":         {idlers: []int{1}, action: stay},
		"so is every other":        {leased: 2 * growAfter, waited: 2 * growAfter, action: stay},
		"it is idle":               {idlers: []int{0}, action: reuse},
		"its flush is stuck":       {idlers: []int{1}, leased: briefLease, action: reuse},
		"others have had it first": {idlers: []int{1}, waited: briefLease, action: reuse},
	} {
		c, flushes := withKeeper(want.idlers...)
		now := start.Add(want.leased)
		r := c.asks(flushes.group.queue(borrowing(flushLenders)), now.Add(-want.waited))
		if got := c.plan(r, now).action; got != want.action {
			t.Errorf("%s: got action %d, want %d", name, got, want.action)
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
			s.state, s.keeper, lookups.group.idle = idle, want.keeper, append(lookups.group.idle, s)
		}
		c.leases(c.queue("shop", "web", Session), want.others)
		lookups.group.clients = map[*backend.Defaults]int{nil: 1}
		if got := c.spare(c.slots[0], start.Add(time.Hour)); got != want.spare {
			t.Errorf("%s: it is closed: %t", name, got)
		}
	}
}

func TestFlushTakesTheBackendWithTheLookupsPlansLast(t *testing.T) {
	for _, idlers := range [][]int{{0, 1}, {1, 0}, {0}} {
		c, flushes := withKeeper(idlers...)
		if got := c.suitable(flushes, settings.Set{}); got != c.slots[len(idlers)-1] {
			t.Errorf("of the idle backends %v, a flush got %+v", idlers, got)
		}
	}
}
