package ledger

import (
	"testing"
	"time"
)

func TestBacklogOfAStallGetsFewBackends(t *testing.T) {
	c := newScene(100)
	flushes, end := c.queue("shop", "web", Flush), start.Add(time.Second)
	c.leases(flushes, stalledFlushes+1)
	c.Step(Release{c.slots[0]}, end)
	for at, want := range map[time.Duration]bool{0: true, time.Second - 1: true, time.Second: false} {
		c.flushed, flushes.group.dialled = end.Add(at), end.Add(at)
		if c.sitsOutStall(flushes, end.Add(at)) != want {
			t.Errorf("%v after a stall of a second, want growth to be held back: %t", at, want)
		}
	}
}

func TestStalledCommitsGetFewBackendsAndKeepNone(t *testing.T) {
	c := newScene(100)
	c.Step(Resize{Backends: 100, Nodes: 16}, start)
	sessions := c.queue("shop", "web", Session)
	clientsOf(sessions.group).count = 100
	c.leases(c.queue("shop", "web", Flush), stalledFlushes)
	c.leases(sessions, 2)
	c.flushed = start
	for range 50 {
		c.asks(sessions, start)
	}
	// run answers each dial at once, and gives no lease back.
	run := func(from, until time.Duration) (backends int) {
		for at := from; at < until; at += TickInterval {
			now := start.Add(at)
			for actions := c.Step(Turn{}, now); len(actions) > 0; actions = c.Step(Turn{}, now) {
				c.Step(Ready{Slot: actions[0].Slot, Conn: c.slots[0].conn}, now)
			}
		}
		return sessions.leases
	}
	if backends := run(warmAfter, longestStall); backends != 4 {
		t.Errorf("a brief stall has left %d backends for statements, want one more for each second", backends)
	}
	stopgap := c.slots[len(c.slots)-1]
	if backends := run(longestStall, longestStall+time.Second); backends != 52 {
		t.Errorf("a lasting stall has left %d, want one for each statement", backends)
	}
	c.Step(Release{stopgap}, c.now)
	if !c.spare(stopgap, c.now.Add(2*unusedFor)) {
		t.Error("a backend that was opened in the stall is kept")
	}
}
