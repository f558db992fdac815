package ledger

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

func TestFullNodeWaitsBrieflyBeforeItTakesAWitness(t *testing.T) {
	c := newScene(8)
	q := c.queue("shop", "web", Session)
	g := q.group
	clientsOf(g).atRisk = true
	c.leases(q, c.budget.places()-1)
	witness := &Slot{group: g, kind: backend.Internal, conn: new(backend.Conn), state: Idle, since: start, queue: c.queue("shop", "web", Lookup)}
	c.slots, g.slots, g.idle = append(c.slots, witness), append(g.slots, witness), append(g.idle, witness)
	r := c.asks(c.queue("shop", "jobs", Lookup), start)
	c.expect(t, start.Add(stuckAfter), nil, stay)
	c.expect(t, start.Add(2*stuckAfter), r, open)
}
