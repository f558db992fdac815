package ledger

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
)

var start = time.Unix(1e9, 0)

// clients is a login's, as a test has set them.
type clients struct {
	count, startups int
	roleLimit       int
	atRisk, held    bool
	secret          bool
	asked           int // whether they are at risk
}

func (c *clients) Count() int                             { return c.count }
func (c *clients) With(settings.Startup) int              { return c.count }
func (c *clients) Startups() int                          { return c.startups }
func (c *clients) Have(*backend.Defaults) bool            { return c.count > 0 }
func (*clients) Defaults() *backend.Defaults              { return nil }
func (c *clients) ConnectionLimits() (role, database int) { return c.roleLimit, 0 }
func (c *clients) HasSecret() bool                        { return c.secret }
func (c *clients) Checked() bool                          { return false }
func (c *clients) AtRisk() bool                           { c.asked++; return c.atRisk }
func (c *clients) MayNeedOne(time.Time) bool              { return false }
func (c *clients) Held(time.Time) bool                    { return c.held }
func (*clients) AwaitChange(time.Time) bool               { return false }

func clientsOf(g *Group) *clients { return g.clients.(*clients) }

// scene is a ledger that a test fills by hand, and in which nobody takes a Turn.
type scene struct{ *Ledger }

var defaultConfig = Config{Busy: 16, Wait: 30 * time.Second, LookupWait: 10 * time.Second, IdleTimeout: time.Minute}

func newScene(size int) scene {
	c := scene{New(new(gate.Gate), func(Key) bool { return false }, rand.New(rand.NewPCG(1, 0)))}
	c.Step(Configure(defaultConfig), start)
	c.Step(Resize{Backends: size, Nodes: 1}, start)
	return c
}

func (c scene) group(key Key) *Group {
	if c.Group(key) == nil {
		c.Step(Enrol{NewGroup(key, new(clients))}, c.now)
	}
	return c.Group(key)
}

func (c scene) queue(database, user string, class Class) *queue {
	return c.group(Key{Database: database, User: user}).queue(use{class: class, kind: class.Kind()})
}

func borrowing(from Lenders) use { return use{class: Lookup, kind: backend.Internal, lenders: from} }

// leases gives q some leases that began at the start.
func (c scene) leases(q *queue, n int) {
	for range n {
		s := &Slot{group: q.group, kind: q.kind, queue: q, conn: new(backend.Conn)}
		c.now = start
		c.move(s, Dialing)
		c.move(s, Leased)
	}
}

// redials turns a lease into a dial.
func (c scene) redials(s *Slot) {
	c.move(s, Idle)
	s.conn = nil
	c.move(s, Dialing)
}

func (c scene) ages(now time.Time) {
	c.now = now
	c.ageLeases()
}

func (c scene) asks(q *queue, at time.Time) *Request {
	r := &Request{queue: q, arrived: at}
	c.enqueue(r)
	return r
}

func (c scene) expect(t *testing.T, at time.Time, want *Request, step step) {
	t.Helper()
	if got, m := c.next(at); got != want || m.step != step {
		t.Fatalf("got %p with action %d, want %p with %d", got, m.step, want, step)
	}
}

func TestLastSparePlaceGoesToAnotherDatabase(t *testing.T) {
	c, later := newScene(24), start.Add(time.Second)
	c.leases(c.queue("busy", "web", Session), 18)
	c.leases(c.queue("busy", "jobs", Session), 1)
	for _, class := range []Class{Session, Replay, Waiter} {
		c.asks(c.queue("busy", "web", class), start)
		c.asks(c.queue("busy", "reports", class), start)
	}
	c.expect(t, later, nil, stay)
	c.expect(t, later, c.asks(c.queue("calm", "web", Session), later), open)
}

// Some roles take all that they can get, for any uses and in any order, and give nothing back.
func TestBlockedRolesShutOutNoOther(t *testing.T) {
	uses := []use{{class: Session}, {class: Session, purpose: Prepare}, {class: Waiter, table: 7}, {class: Waiter, table: 8}, {class: Replay, table: 7}}
	random, later := rand.New(rand.NewPCG(3, 4)), start.Add(time.Minute)
	for size := sizeForSpare; size <= 100; size++ {
		for range 10 {
			c := newScene(size)
			c.budget.rescues = size > sizeForSpare && random.IntN(2) == 0
			roles := make([]*queue, 1+random.IntN(max(1, c.budget.forClients()/2)))
			for i := range roles {
				roles[i] = c.queue("shop", strconv.Itoa(i), Session)
				clientsOf(roles[i].group).count = 1
				c.Step(Recount{roles[i].group}, start)
			}
			blocked := 1 + random.IntN(len(roles))
			for _, role := range roles[:blocked] {
				for _, i := range random.Perm(len(uses)) {
					u := uses[i]
					u.kind = backend.General
					for q := role.group.queue(u); c.admits(q, later); {
						c.leases(q, 1)
					}
				}
			}
			for _, q := range append(roles[blocked:], c.queue("shop", "newcomer", Session)) {
				if !c.admits(q, later) {
					t.Fatalf("%d of %d roles shut out role %s: %+v", blocked, len(roles), q.group.key.User, c.budget)
				}
				c.leases(q, 1)
			}
		}
	}
}

func TestRefusalAnswersNoLaterRequest(t *testing.T) {
	c := newScene(24)
	q := c.queue("shop", "web", Session)
	g := q.group
	g.refusal, g.tried, g.retry, g.alone = &backend.Refusal{Err: wire.Fatalf(CodeTooMany, "too many")}, start, start.Add(time.Second), true
	earlier, later := c.asks(q, start), c.asks(q, start.Add(time.Millisecond))
	c.expect(t, later.arrived, earlier, refuse)
	c.dequeue(earlier)
	c.expect(t, later.arrived, nil, stay)
	c.expect(t, g.retry, later, open)
}

func TestOnlyALoginIsRefusedOnceTheNodeHasLostItsPlaceUnderALimit(t *testing.T) {
	c := newScene(24)
	q := c.queue("shop", "web", Session)
	g := q.group
	g.refusal, g.tried, g.retry = &backend.Refusal{Err: wire.Fatalf(CodeTooMany, "too many")}, start, start.Add(time.Second)
	g.alone, g.contested = true, true
	statement, trial := c.asks(q, start), c.asks(c.queue("shop", "web", Lookup), start)
	trial.Fresh = true
	c.expect(t, start, trial, refuse)
	c.dequeue(trial)
	c.expect(t, start, nil, stay)
	c.expect(t, g.retry, statement, open)
}

func TestBusyLimitHoldsBackOnlyFurtherBriefTransactions(t *testing.T) {
	c := newScene(100)
	q := c.queue("shop", "web", Session)
	c.leases(q, 16)
	c.crowd.allowed = 16
	held := c.asks(q, start.Add(-backendPrice))
	c.expect(t, start, nil, stay)
	for _, other := range []*queue{c.queue("shop", "jobs", Session), c.queue("shop", "web", Flush), c.queue("shop", "web", Waiter)} {
		r := c.asks(other, start)
		c.expect(t, start.Add(backendPrice), r, open)
		c.dequeue(r)
	}
	c.ages(start.Add(2 * briefLease))
	c.expect(t, start, held, open)
}

func TestLoginWithManyLeasesOpensTwoBackendsAtATime(t *testing.T) {
	c := newScene(100)
	q := c.queue("shop", "web", Session)
	c.leases(q, c.config.Busy-1)
	c.redials(c.slots[0])
	c.redials(c.slots[1])
	r := c.asks(q, start.Add(-backendPrice))
	c.expect(t, start, r, open)
	c.leases(q, 1)
	c.expect(t, start, nil, stay)
	c.move(c.slots[0], Leased)
	c.expect(t, start, r, open)
}

func (c scene) ends(s *Slot) {
	c.move(s, Closing)
	c.move(s, absent)
}

func TestFreedPlaceGoesByTurnWhileTheSpareOneIsLent(t *testing.T) {
	c := newScene(8)
	for _, user := range []string{"a", "b", "c", "d", "e", "f"} {
		c.leases(c.queue("shop", user, Session), 1)
	}
	blocked, newcomer := c.asks(c.queue("shop", "a", Waiter), start), c.asks(c.queue("shop", "g", Session), start.Add(time.Millisecond))
	c.ends(c.slots[1])
	c.expect(t, start.Add(time.Second), blocked, open)
	c.ages(start.Add(2 * dueWithin)) // the lent one may be stuck, so the freed place becomes the spare one
	c.expect(t, start.Add(time.Second), newcomer, open)
}

func TestBarrierAndFlushOfASmallBudgetLeaveLookUpsTheirPlace(t *testing.T) {
	c := newScene(4)
	c.leases(c.queue("shop", "web", Session), 2)
	c.leases(c.queue("shop", "web", Flush), 1)
	barrier := c.asks(c.group(Key{Own: true}).queue(use{class: Barrier, kind: backend.Own}), start)
	c.expect(t, start, nil, stay)
	c.ends(c.slots[2])
	c.expect(t, start, barrier, open)
}

func TestLookUpGetsABackendBesideAStuckBarrierAfterTheBudgetHasShrunk(t *testing.T) {
	for _, clients := range []int{11, 12} {
		c := newScene(12)
		own := c.group(Key{Own: true})
		c.leases(c.queue("shop", "web", Session), clients)
		c.leases(own.queue(use{class: Barrier, kind: backend.Own}), 1)
		c.expect(t, start, c.asks(own.queue(use{class: Lookup, kind: backend.Own}), start), open)
	}
}

// Whatever else a role holds under its limit, rows that wait leave a place, but for the first of them.
func TestWaitersLeaveAPlaceBesideOpenTransactions(t *testing.T) {
	later := start.Add(time.Second)
	for limit := 3; limit <= 12; limit++ {
		for open := range limit - 1 {
			for _, class := range []Class{Session, Replay, Listen} {
				c := newScene(100)
				c.limits.Role = limit
				c.leases(c.queue("shop", "web", class), open)
				q := c.queue("shop", "web", Waiter)
				for c.admits(q, later) {
					c.leases(q, 1)
				}
				if len(c.slots) != limit-1 {
					t.Errorf("beside %d leases of class %s, %d rows wait under a limit of %d", open, class, q.leases, limit)
				}
				if c.asks(q, start.Add(-time.Second)); open > 0 && !c.admits(q, later) {
					t.Errorf("%d leases that are younger than a row keep it from a backend", open)
				}
			}
		}
	}
}

func TestRequestThatHasWaitedLongEvictsBesideOthers(t *testing.T) {
	c := newScene(24)
	for i := range c.budget.size {
		c.leases(c.queue("shop", strconv.Itoa(i), Session), 1)
		c.park(c.slots[i])
	}
	c.budget.evicting[Session] = 2
	r := c.asks(c.queue("shop", "late", Session), start)
	c.expect(t, start.Add(time.Second), nil, stay)
	c.expect(t, start.Add(hurryAfter), r, open)
}
