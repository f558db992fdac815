package ledger

import "testing"

func TestQueueOpensBackendsOnlyAsFastAsTheyWarmUp(t *testing.T) {
	for _, class := range []Class{Flush, Session} {
		c := newScene(100)
		q := c.queue("shop", "web", class)
		c.leases(q, 2)
		c.slots[0].cold, c.slots[1].cold = true, true
		r := c.asks(q, start.Add(-backendPrice))
		c.expect(t, start, nil, stay)
		c.expect(t, start.Add(warmAfter), r, open) // they may be waiting for this very request

		other := c.asks(c.queue("shop", "jobs", class), start)
		c.expect(t, start, other, open)
		c.dequeue(other)

		c.slots[0].cold = false
		c.expect(t, start, r, open)
	}
}
