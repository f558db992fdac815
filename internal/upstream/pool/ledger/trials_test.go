package ledger

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

func TestSmallNodeAmongManyKeepsItsBackendsThroughLogins(t *testing.T) {
	for nodes, cramped := range map[int]bool{ManyNodes - 1: false, 100: true} {
		c, now := newScene(4), start.Add(stuckAfter)
		c.Step(Resize{Backends: 4, Nodes: nodes}, start)
		own := c.group(Key{Own: true}).queue(use{class: Lookup, kind: backend.Own})
		sessions := c.queue("shop", "web", Session)
		c.leases(own, 1)
		c.leases(sessions, 1)
		c.leases(c.queue("shop", "web", Flush), 1)
		c.tried, c.now = start, now
		for what, q := range map[string]*queue{"own login": own, "statements": sessions} {
			if c.pacesGrowth(c.asks(q, start), now) != cramped {
				t.Errorf("%d nodes: want a second backend for its %s to be held back: %t", nodes, what, cramped)
			}
		}
		trial := c.asks(c.queue("shop", "web", Lookup), start)
		if c.mayLose(trial, c.slots[0]) == cramped {
			t.Errorf("%d nodes: want the own backend to be kept from a look-up: %t", nodes, cramped)
		}
		if c.now = start.Add(2 * lenderPatience); !c.mayLose(trial, c.slots[0]) {
			t.Errorf("%d nodes: a look-up waits for good", nodes)
		}
	}
}

func TestSmallNodeAmongManyPlansLookUpsOnOneBackend(t *testing.T) {
	for nodes, cramped := range map[int]bool{ManyNodes - 1: false, 100: true} {
		c := newScene(3)
		c.Step(Resize{Backends: 3, Nodes: nodes}, start)
		flushes := c.queue("shop", "web", Flush)
		lookUp := Request{Group: flushes.group, Class: Lookup, Kind: backend.Internal, Lenders: FlushLenders}
		if c.SoonLends(lookUp, start) {
			t.Errorf("%d nodes: a look-up waits though nobody could lend", nodes)
		}
		c.leases(flushes, 1)
		c.leases(c.group(Key{Own: true}).queue(use{class: Lookup, kind: backend.Own}), 1)
		if c.SoonLends(lookUp, start.Add(briefLease)) != cramped {
			t.Errorf("%d nodes: want a look-up to wait for a slow flush: %t", nodes, cramped)
		}
		if c.SoonLends(lookUp, start.Add(lenderPatience)) {
			t.Errorf("%d nodes: a look-up waits for a flush that is stuck", nodes)
		}
	}
}
