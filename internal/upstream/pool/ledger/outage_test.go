package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

func TestLookupDoesNotHoldUpTheCheckThatEndsAStall(t *testing.T) {
	c, later := newScene(24), start.Add(time.Second)
	c.gate.Stall()
	c.gate.Fail(context.DeadlineExceeded, 1, start)
	q := c.group(Key{Own: true}).queue(use{class: Lookup, kind: backend.Own})
	c.enqueue(&Request{queue: q, Urgent: true, arrived: start})
	c.expect(t, later, nil, stay)
	check := &Request{queue: q, Fresh: true, Urgent: true, arrived: later}
	c.enqueue(check)
	c.expect(t, later, check, open)
}
