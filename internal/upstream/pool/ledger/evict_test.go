package ledger

import (
	"strconv"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// idles gives q a backend that was opened at the start, and has been idle since a time.
func (c scene) idles(q *queue, since time.Time) *Slot {
	s := &Slot{group: q.group, kind: q.kind, startup: q.startup, queue: q, conn: new(backend.Conn), state: Idle, opened: start, since: since}
	c.slots, q.group.slots, q.group.idle = append(c.slots, s), append(q.group.slots, s), append(q.group.idle, s)
	return s
}

// newSidecar returns a full budget of three, whose flush backend has been idle for longest, and a queue that none of them serves.
func newSidecar() (c scene, session *Slot, unserved *queue) {
	c = newScene(3)
	c.idles(c.group(Key{Own: true}).queue(use{class: Lookup, kind: backend.Own}), start)
	c.idles(c.queue("shop", "web", Flush), start)
	session = c.idles(c.queue("shop", "web", Session), start.Add(time.Millisecond))
	zone, _ := settings.ReadStartup(map[string]string{"TimeZone": "Asia/Tokyo"})
	return c, session, session.group.queue(use{class: Session, kind: backend.General, startup: zone})
}

func TestSessionsTakeTurnsWithoutTheFlushBackend(t *testing.T) {
	c, session, q := newSidecar()
	c.asks(q, session.since)
	for _, waited := range []time.Duration{0, stuckAfter + growAfter} {
		if _, m := c.next(session.since.Add(waited)); m.victim != session {
			t.Errorf("after %v the victim is %+v", waited, m.victim)
		}
	}
}

func TestTurnsLeaveAPasswordOneBackendToLend(t *testing.T) {
	for _, secret := range []bool{false, true} {
		c := newScene(12)
		g := c.queue("shop", "web", Session).group
		*clientsOf(g) = clients{count: 20, startups: 20, secret: secret}
		tenant := func(n int) *queue {
			path, _ := settings.ReadStartup(map[string]string{"search_path": strconv.Itoa(n)})
			return g.queue(use{class: Session, kind: backend.General, startup: path})
		}
		plain := c.idles(c.queue("shop", "web", Session), start)
		first := c.idles(tenant(0), start.Add(time.Millisecond))
		for n := len(c.slots); n < 12; n++ {
			c.idles(tenant(n), first.since.Add(time.Millisecond))
		}
		c.asks(tenant(12), start)
		if _, m := c.next(start.Add(time.Second)); m.victim != map[bool]*Slot{false: plain, true: first}[secret] {
			t.Errorf("with a secret (%t), the victim is %+v", secret, m.victim)
		}
		for _, s := range c.slots[1:] {
			s.state = Leased
		}
		if kept := plain.isKeptToLend; kept(start.Add(time.Second)) != secret || kept(start.Add(time.Minute)) {
			t.Errorf("with a secret (%t), it is not kept just while the others come free", secret)
		}
	}
}

func TestNamedBackendOutlastsItsNamelessTwin(t *testing.T) {
	c, session, q := newSidecar()
	c.slots[0].Named = true
	twin := c.idles(c.slots[0].queue, session.since)
	c.asks(q, session.since)
	if _, m := c.next(session.since); m.victim != twin {
		t.Errorf("the victim is %+v", m.victim)
	}
}

func TestTurnsAreLongerAmongManyNodes(t *testing.T) {
	c, session, q := newSidecar()
	c.limits.Nodes = 11
	r := c.asks(q, session.since)
	c.expect(t, start.Add(9*turnPerNode), nil, stay)
	c.expect(t, start.Add(10*turnPerNode), r, open)
}

func TestTrialOverdrawsOnlyAnAutomaticBudgetOnAServerWithRoom(t *testing.T) {
	for _, automatic := range []bool{false, true} {
		for _, room := range []bool{false, true} {
			c, session, _ := newSidecar()
			c.budget.overdraws, c.limits.ServerHasRoom = automatic, room
			r := c.asks(c.queue("shop", "web", Lookup), session.since)
			r.Fresh = true
			if got, m := c.next(r.arrived); got != r || (m.victim == nil) != (automatic && room) {
				t.Errorf("automatic %t, room %t: got %+v", automatic, room, m)
			}
		}
	}
}

func TestLookupWaitsForItsLenderUnlessThatIsStuck(t *testing.T) {
	c, session, _ := newSidecar()
	flusher := c.slots[1]
	c.move(flusher, Leased)
	r := c.asks(session.group.queue(borrowing(FlushLenders)), start)
	c.expect(t, start.Add(lenderPatience/2), nil, stay)
	c.expect(t, start.Add(lenderPatience), r, open)
}
