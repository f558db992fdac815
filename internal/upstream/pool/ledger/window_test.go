package ledger

import (
	"strconv"
	"testing"
	"time"
)

func TestDispatchPlansForFewOfManyQueuesAndMissesNone(t *testing.T) {
	const waiting = 4000
	for name, queueOf := range map[string]func(scene, string) *queue{
		"options": func(c scene, n string) *queue { return c.queue("shop", "web", Session).group.inZone(n) },
		"roles":   func(c scene, n string) *queue { return c.queue("shop", n, Session) },
	} {
		c, seen := newScene(24), map[*queue]bool{}
		for n := range waiting {
			c.asks(queueOf(c, strconv.Itoa(n)), start.Add(time.Duration(n)))
		}
		for range waiting / visitors {
			if c.window.rotate(c.queues); len(c.window.queues) > windowOfClass+visitors {
				t.Fatalf("with many %s a dispatch plans for %d queues", name, len(c.window.queues))
			}
			for _, q := range c.window.queues {
				seen[q] = true
			}
		}
		if len(seen) != waiting {
			t.Errorf("with many %s only %d queues were planned for", name, len(seen))
		}
		for range waiting {
			oldest := c.queues[0].head()
			c.expect(t, start.Add(time.Minute), oldest, open)
			c.dequeue(oldest)
		}
	}
}

func TestLoginWithoutALeaseGoesBeforeAnothersCrowd(t *testing.T) {
	c := newScene(24)
	for role := range 5 {
		crowded := c.queue("shop", strconv.Itoa(role), Session).group
		c.leases(crowded.inZone("first"), 1)
		for n := range 1000 {
			c.asks(crowded.inZone(strconv.Itoa(n)), start)
		}
	}
	c.expect(t, start.Add(time.Minute), c.asks(c.queue("other", "clerk", Session), start.Add(time.Second)), open)
}
