package ledger

import (
	"math/rand/v2"
	"slices"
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

// Each queue of the window is planned for at each dispatch, so what it does for each backend is done a hundred times.
func TestQueuesThatMustWaitAskNothingOfIdleBackends(t *testing.T) {
	const size = 64
	c, later := newScene(size), start.Add(100*time.Millisecond)
	for role := range size {
		c.leases(c.queue("shop", "idle"+strconv.Itoa(role), Session), 1)
	}
	for _, s := range c.slots {
		c.move(s, Idle)
	}
	for role := range 1000 {
		c.asks(c.queue("shop", strconv.Itoa(role), Session), later.Add(time.Duration(role)))
	}
	slices.Reverse(c.window.queues) // so that each goes before the last
	c.next(later)
	for _, s := range c.slots {
		if asked := clientsOf(s.group).asked; asked > windowOfClass {
			t.Fatalf("one dispatch has asked %d times about a backend's clients", asked)
		}
	}
}

func TestLineKeepsItsOrder(t *testing.T) {
	c, random := newScene(1), rand.New(rand.NewPCG(1, 0))
	q := c.queue("shop", "web", Session)
	var staying []*Request
	for _, at := range random.Perm(1000) {
		r := &Request{queue: q, arrived: start.Add(time.Duration(at))}
		c.enqueue(r)
		staying = append(staying, r)
	}
	staying = slices.DeleteFunc(staying, func(r *Request) bool {
		leaves := r.arrived.Sub(start)%3 == 0
		if leaves {
			c.dequeue(r)
		}
		return leaves
	})
	slices.SortFunc(staying, func(a, b *Request) int { return a.arrived.Compare(b.arrived) })
	for _, r := range staying {
		if q.head() != r {
			t.Fatalf("the one of %v is not first", r.arrived)
		}
		c.dequeue(r)
	}
}
