package pool

import (
	"context"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

func TestLookupDoesNotHoldUpTheCheckThatEndsAStall(t *testing.T) {
	c, later := newScene(24), start.Add(time.Second)
	c.outage.Stalled = true
	c.outage.Extend(context.DeadlineExceeded, 1, start)
	q := c.groupFor(backend.Login{Database: "postgres", User: "proxy"}, backend.Own).queue(use{class: Lookup, kind: backend.Own})
	c.enqueue(&request{queue: q, urgent: true, arrived: start})
	c.expect(t, later, nil, stay)
	check := &request{queue: q, fresh: true, urgent: true, arrived: later}
	c.enqueue(check)
	c.expect(t, later, check, open)
}
