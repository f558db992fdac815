package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// statement gives a login a client, and returns a statement of that.
func (w *world) statement(key Key, shape Shape) *Request {
	g := w.group(key)
	clientsOf(g).count++
	w.step(Recount{g})
	return &Request{Group: g, Class: Session, Kind: backend.General, Shape: shape}
}

func (w *world) send(r *Request) *Request {
	w.waiting = append(w.waiting, r)
	w.step(Ask{r})
	return r
}

// hold lets a Tick pass, in which all ends but the leases.
func (w *world) hold() {
	for len(w.dials) > 0 {
		w.endDial()
	}
	for len(w.closing) > 0 {
		w.endClosing()
	}
	w.tick()
}

// await returns the backend of a request, while no lease ends.
func (w *world) await(r *Request, what string) *Slot {
	for !r.Answered() {
		w.hold()
	}
	s, err := r.Answer()
	if err != nil {
		w.Fatalf("%s under %+v, beside %+v: %v", what, w.ledger.limits, w.ledger.budget, err)
	}
	return s
}

func (w *world) giveBack(s *Slot) {
	w.leases = without(w.leases, s)
	w.step(Release{s})
}

// A crowd of a few sorts takes all that it can get, and gives back only what its sessions would.
func TestModelCrowdShutsOutNoOtherWork(t *testing.T) {
	eachWorld(t, func(w *world) {
		l, web, size := w.ledger, Key{Database: "shop", User: "web"}, sizeForSpare+w.random.IntN(60)
		w.step(Resize{Backends: size, Automatic: w.chance(2), Rescues: w.chance(3), Nodes: 1})
		var crowd []*Request
		for range 2 * size {
			crowd = append(crowd, w.send(w.statement(web, Shape(1+w.random.IntN(4)))))
		}
		for range 10 * time.Second / TickInterval {
			w.hold()
			for i, r := range crowd {
				if r.Answered() && r.OnSufferance() {
					w.giveBack(r.slot)
					crowd[i] = w.send(&Request{Group: r.Group, Class: Session, Kind: r.Kind, Shape: r.Shape, Since: r.arrived})
				}
			}
		}
		if size >= sizeForBarrier {
			w.giveBack(w.await(w.send(w.statement(web, 5)), "a read of another table"))
			w.await(w.send(w.statement(web, 6)), "a transaction") // which never ends
		}
		for shape := range Shape(10) { // nor do these, if they get a backend
			w.send(w.statement(web, 7+shape))
			w.hold()
		}
		w.giveBack(w.await(w.send(&Request{Group: w.group(Key{Own: true}), Class: Barrier, Kind: backend.Own, Urgent: true}), "the barrier"))
		w.await(w.send(&Request{Group: w.group(web), Class: Flush, Kind: backend.Flushing}), "a flush")
		w.await(w.send(w.statement(Key{Database: "shop", User: "jobs"}, 1)), "another role")
		if l.budget.spare() > 1 {
			w.await(w.send(w.statement(Key{Database: "blog", User: "web"}, 1)), "another database")
		}
		if len(l.slots) > size {
			w.Errorf("%d backends in a budget of %d", len(l.slots), size)
		}
		for slices.ContainsFunc(crowd, func(r *Request) bool { return !r.Answered() }) {
			if w.hold(); w.now.Sub(start) > defaultConfig.Wait+2*TickInterval {
				w.Fatal("a wait has outlasted its limit")
			}
		}
	})
}

func TestModelAllLoginsGetATurnHoweverManyNodesThereAre(t *testing.T) {
	eachWorld(t, func(w *world) {
		w.step(Resize{Backends: 3 + w.random.IntN(3), Nodes: 2 + w.random.IntN(100)})
		w.mustServe = true
		for i := range 20 + w.random.IntN(130) {
			w.send(w.statement(Key{Database: "shop", User: fmt.Sprint("tenant", i)}, 1))
		}
		w.drain()
	})
}

func TestIdleBackendMakesWayBesideAnOpenTransactionUnderALimit(t *testing.T) {
	c := newScene(24)
	q := c.queue("shop", "web", Session)
	c.leases(q, 1)
	unsuited, later := c.idles(q.group.inZone("UTC"), start), start.Add(time.Second)
	q.group.refusal, q.group.retry = roleLimited(), later.Add(time.Second)
	r := c.asks(q, start)
	if got, m := c.next(later); got != r || m.victim != unsuited {
		t.Errorf("got %+v", m)
	}
}

// A busy node has a role's whole limit, and then hears that another has been refused.
func TestModelBusyNodeLeavesAnotherItsPartOfALimit(t *testing.T) {
	eachWorld(t, func(w *world) {
		key, nodes := Key{Database: "shop", User: "web"}, 2+w.random.IntN(4)
		limit := nodes + w.random.IntN(12)
		refused := newScene(24)
		refused.limits.Nodes = nodes
		g := refused.group(key)
		g.refusal, g.retry, clientsOf(g).roleLimit = roleLimited(), start, limit

		w.step(Resize{Backends: 40, Nodes: nodes, Role: limit})
		clientsOf(w.group(key)).roleLimit = limit
		for range limit {
			w.await(w.send(w.statement(key, 1)), "a statement")
		}
		busy := w.group(key)
		busy.refusal, busy.retry = roleLimited(), w.now
		w.step(Resize{Backends: 40, Nodes: nodes, Lacked: refused.Lacks(start)})
		for range cedesFor / TickInterval / 2 {
			w.send(w.statement(key, 1))
			if w.hold(); len(w.leases) > 0 {
				w.endLease()
			}
		}
		w.hold()
		if has := len(w.ledger.slots); has == 0 || has > limit/nodes {
			w.Errorf("one of %d nodes keeps %d of %d", nodes, has, limit)
		}
	})
}

func roleLimited() *backend.Refusal {
	return &backend.Refusal{Err: wire.DecodeError([]byte("SFATAL\x00C53300\x00Mlimit\x00R" + backend.RoutineOfRole + "\x00\x00"))}
}

func TestNodeLacksItsOwnBackendOnlyOnceRefused(t *testing.T) {
	for _, full := range []bool{false, true} {
		c := newScene(24)
		q, refusal := c.group(Key{Own: true}).queue(use{class: Lookup, kind: backend.Own}), &backend.Refusal{Err: wire.Fatalf("28P01", "no")}
		before := c.LacksOwn()
		if full {
			c.full.refusal = refusal
		} else {
			q.group.refusal = refusal
		}
		refused := c.LacksOwn()
		if c.leases(q, 1); before || !refused || c.LacksOwn() {
			t.Errorf("before the refusal: %t, after it: %t, with a backend: %t", before, refused, c.LacksOwn())
		}
	}
}

// Hundreds of a login's clients each have startup parameters of their own, and keep asking. Its other clients all ask at once.
func TestModelManyStartupsStarveNoCrowd(t *testing.T) {
	eachWorld(t, func(w *world) {
		key, size := Key{Database: "shop", User: "web"}, 8+w.random.IntN(8)
		w.step(Resize{Backends: size, Nodes: 1})
		w.mustServe = true
		tenants, crowd := make([]*Request, 4*size), make([]*Request, 1000)
		for round := 0; round <= 20 || slices.ContainsFunc(crowd, func(r *Request) bool { return !r.Answered() }); round++ {
			for i, r := range tenants {
				if r == nil || r.Answered() {
					tenants[i] = w.statement(key, 1)
					tenants[i].Startup, _ = settings.ReadStartup(map[string]string{"search_path": fmt.Sprint("t", i)})
					w.send(tenants[i])
				}
			}
			for i := range len(crowd) * one(round == 20) {
				crowd[i] = w.send(w.statement(key, 1))
			}
			w.hold()
			for _, s := range slices.Clone(w.leases) {
				w.giveBack(s)
			}
		}
	})
}

func TestNodeCedesOnlyAFullLimitAndKeepsRoomBesideItsPins(t *testing.T) {
	c := newScene(60)
	q := c.queue("shop", "web", Session)
	g := q.group
	clientsOf(g).roleLimit, c.limits.Nodes, c.limits.Lacked = 20, 2, Scope{Role: "web"}.mark()
	c.leases(q, 12)
	expect := func(when string, reached bool) {
		t.Helper()
		if c.capsOf(g, q.kind).reached() != reached {
			t.Errorf("%s: %+v", when, c.capsOf(g, q.kind))
		}
	}
	expect("the letter may be another role's", false)
	g.refusal, g.retry = roleLimited(), c.now
	expect("the limit is full", true)
	for _, s := range c.slots {
		c.setPinned(s, true)
	}
	expect("all are pinned", false)
}
