package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
)

// world plays the pool, its callers and the server around a ledger. It keeps its own account of all that the ledger has asked for.
type world struct {
	*testing.T
	ledger *Ledger
	gate   gate.Gate
	random *rand.Rand
	now    time.Time
	keys   []Key

	faults    bool // dials fail, and backends die
	mustServe bool // no request may be refused

	generation uint64
	pids       uint32
	waiting    []*Request
	pinning    map[*Request]*Slot
	dials      []Action // or conversions
	leases     []*Slot
	closing    []*Slot
}

var errDial = errors.New("the dial has failed")

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), now: start, generation: 1, pinning: map[*Request]*Slot{}}
	w.ledger = New(&w.gate, func(Key) bool { return false }, rand.New(rand.NewPCG(seed, 1)))
	for i := range 1 + w.random.IntN(12) {
		w.keys = append(w.keys, Key{Database: fmt.Sprint("db", i%3), User: fmt.Sprint("role", i/2)})
	}
	w.step(Configure(defaultConfig))
	w.resize()
	return w
}

func pick[T any](w *world, list []T) T { return list[w.random.IntN(len(list))] }

// take removes any element of a list that has one.
func take[T comparable](w *world, list *[]T) T {
	element := pick(w, *list)
	*list = without(*list, element)
	return element
}

func (w *world) chance(n int) bool { return w.random.IntN(n) == 0 }

func (w *world) resize() {
	w.step(Resize{
		Backends: pick(w, []int{4, 5, 6, 8, 12, 24, 40}), Automatic: w.chance(3), ServerHasRoom: w.chance(2), Rescues: w.chance(3),
		Nodes: pick(w, []int{1, 1, 3}), Role: pick(w, []int{0, 0, 2, 5}), Database: pick(w, []int{0, 0, 6}),
	})
}

// step takes an event, and then every Turn.
func (w *world) step(e Event) {
	w.perform(e)
	for w.perform(Turn{}) {
	}
	w.checkSums()
}

func (w *world) perform(e Event) (acted bool) {
	l := w.ledger
	slots, pins := len(l.slots), l.budget.pinned
	actions := slices.Clone(l.Step(e, w.now))
	for _, a := range actions {
		switch a.Verb {
		case Grant:
			w.granted(a)
		case Refuse:
			if _, err := a.Request.Answer(); err == nil {
				w.Fatal("a refusal has no error")
			} else if w.mustServe {
				w.Fatalf("a %s of %v under %+v: %v", a.Request.Class, a.Request.Group.key, l.limits, err)
			}
			w.answered(a.Request)
		case Dial, Convert:
			w.dials = append(w.dials, a)
			if len(l.slots) > slots {
				w.checkRoom(a)
			}
			if a.Victim != nil && (slices.Contains(w.leases, a.Victim) || slices.Contains(w.closing, a.Victim)) {
				w.Fatal("a backend that is not idle was evicted")
			}
		case Quit, Discard:
			if slices.Contains(w.leases, a.Slot) || slices.Contains(w.closing, a.Slot) {
				w.Fatal("a backend is closed twice, or under its holder")
			}
			w.closing = append(w.closing, a.Slot)
		}
	}
	if pin, asked := e.(Pin); l.budget.pinned > pins && (!asked || pin.Request != nil) && l.budget.held() > l.budget.maxHeld(true) {
		w.Fatalf("%d pins and listeners, of at most %d", l.budget.held(), l.budget.maxHeld(true))
	}
	return len(actions) > 0
}

// checkRoom takes a dial that adds a slot. Only a look-up, or a login under an automatic budget, may go beyond that.
func (w *world) checkRoom(a Action) {
	l := w.ledger
	beyond := len(l.slots) > max(l.budget.places(), 1)
	shrunk := l.count(func(s *Slot) bool { return s.charged && s.queue.class != Lookup }) >= l.budget.places()
	if beyond && (a.Request.Class != Lookup || !shrunk) && (!a.Request.Trial() || !l.limits.Automatic) {
		w.Fatalf("a %s takes slot %d of %d", a.Request.Class, len(l.slots), l.budget.places())
	}
	if a.Request.Purpose != FinishPrepared && l.capsOf(a.Slot.group, a.Slot.kind).exceeded() {
		w.Fatalf("a %s goes beyond the limit of its role or database", a.Request.Class)
	}
}

func (w *world) answered(r *Request) {
	if _, pins := w.pinning[r]; pins {
		delete(w.pinning, r)
	} else if slices.Contains(w.waiting, r) {
		w.waiting = without(w.waiting, r)
	} else {
		w.Fatal("a request is answered twice")
	}
}

func (w *world) granted(a Action) {
	r, s := a.Request, a.Slot
	if _, pins := w.pinning[r]; pins {
		w.answered(r)
		return
	}
	switch {
	case slices.Contains(w.leases, s) || slices.Contains(w.closing, s):
		w.Fatal("a backend has two holders, or is being closed")
	case s.group != r.Group || s.startup != r.Startup || s.kind != r.Kind && r.Lenders == NoLenders:
		w.Fatalf("%+v got %+v", r, s)
	case s.conn.Generation != w.ledger.generation, s.Pinned() != r.Pinned:
		w.Fatalf("got %+v", s)
	case r.Kind.ServesClients() && (w.gate.Paused() || clientsOf(r.Group).held):
		w.Fatal("a statement that is held back got a backend")
	case a.Unchecked && w.faults && w.chance(20):
		w.perform(Dead{Request: r})
		return
	}
	w.answered(r)
	w.leases = append(w.leases, s)
}

// checkSums works out anew all that the ledger keeps count of.
func (w *world) checkSums() {
	l := w.ledger
	var leased [Classes]int
	var pinned, logins int
	leases := map[*queue]int{}
	for _, s := range l.slots {
		out := slices.Contains(w.leases, s)
		dials := slices.ContainsFunc(w.dials, func(a Action) bool { return a.Slot == s })
		closes := slices.Contains(w.closing, s)
		idle := slices.Contains(s.group.idle, s)
		if out != s.Out() || dials != (s.state == Dialing) || closes != (s.state == Closing || s.state == Lingering) || idle != (s.state == Idle) {
			w.Fatalf("a slot is %s, but leased: %t, dialled: %t, closed: %t, idle: %t", s.state, out, dials, closes, idle)
		}
		leased[s.queue.class] += one(out || dials || closes && s.charged)
		leases[s.queue] += one((out || dials) && !s.Pinned())
		pinned += one(s.Pinned())
	}
	slots, queued := 0, 0
	for _, g := range l.groups {
		served := g.Has(func(s *Slot) bool { return s.charged && !s.Pinned() && (s.Class() == Session || s.Class() == Replay) })
		slots, logins = slots+len(g.slots), logins+one(served || clientsOf(g).count > g.pinned)
		for _, q := range g.queues {
			if queued += q.requests.Len(); q.leases != leases[q] {
				w.Fatalf("a queue counts %d leases, and has %d", q.leases, leases[q])
			}
		}
	}
	for _, a := range w.dials {
		queued += one(!a.Request.answered)
	}
	if b := l.budget; b.leased != leased || b.pinned != pinned || b.logins != logins || slots != len(l.slots) || queued != len(w.waiting) || len(l.pinning) != len(w.pinning) {
		w.Fatalf("the budget has %+v, but there are leases %v, %d pins, %d logins; %d of %d requests wait", b, leased, pinned, logins, queued, len(w.waiting))
	}
}

func (w *world) group(key Key) *Group {
	if w.ledger.Group(key) == nil {
		w.step(Enrol{NewGroup(key, new(clients))})
	}
	return w.ledger.Group(key)
}

func (w *world) ask() {
	class := pick(w, []Class{Session, Session, Session, Flush, Flush, Replay, Waiter, Lookup, Barrier, Listen})
	r := &Request{Group: w.group(pick(w, w.keys)), Class: class, Kind: class.Kind(), Urgent: class == Lookup || class == Barrier}
	switch class {
	case Session:
		r.Pinned, r.Fresh = w.faults && w.chance(8), w.chance(20)
		r.Purpose = pick(w, []Purpose{Ordinary, Ordinary, Ordinary, Prepare, PrepareAtOnce, FinishPrepared})
		r.Startup, _ = settings.ReadStartup(pick(w, []map[string]string{nil, nil, {"TimeZone": "UTC"}}))
		r.Prefer = w.random.Uint32N(w.pids + 1)
		r.Shape = Shape(r.Prefer % 4)
	case Replay, Waiter:
		r.Table = Table(w.random.IntN(3))
	case Lookup:
		if r.Fresh = w.chance(2); !r.Fresh {
			r.Lenders = pick(w, []Lenders{NoLenders, FlushLenders, SessionLenders})
		}
	case Barrier:
		r.Group = w.group(Key{Own: true})
	}
	w.send(r)
}

func (w *world) endDial() {
	a := take(w, &w.dials)
	s, failed := a.Slot, Failed{Slot: a.Slot}
	conn := s.conn
	if a.Verb == Dial {
		w.pids++
		conn = new(backend.Conn)
		conn.PID, conn.Generation = w.pids, w.generation
	}
	switch refusal := (&backend.Refusal{Err: wire.Fatalf(pick(w, []string{CodeTooMany, "28P01"}), "no")}); {
	case !w.faults || !w.chance(6):
		if moved := conn.Generation > w.ledger.generation; a.Verb == Dial {
			w.perform(Opened{Slot: s, Conn: conn, At: w.now})
			for _, other := range slices.Clone(w.ledger.slots) {
				if moved && other.state == Idle {
					w.perform(Spend{other})
				}
			}
		}
		w.step(Ready{Slot: s, Conn: conn})
		return
	case a.Verb == Convert || w.chance(4):
		failed.Conn = conn
	case w.chance(3):
		failed.Backoff, failed.Lasts = Backoff{TickInterval, time.Second}, w.chance(2)
		if failed.Lasts {
			w.closing = append(w.closing, s)
		}
	case w.chance(5):
		failed.Answer = errDial
	case w.chance(2):
		refusal.Err = wire.DecodeError([]byte("SFATAL\x00C53300\x00Mlimit\x00R" + backend.RoutineOfRole + "\x00\x00"))
		fallthrough
	default:
		failed.Refusal, failed.Answered = refusal, true
	}
	w.step(failed)
}

func (w *world) endLease() {
	if s := take(w, &w.leases); w.chance(10) {
		w.step(Drop{s})
	} else {
		w.step(Release{s})
	}
}

func (w *world) endClosing() {
	if s := pick(w, w.closing); s.state == Closing && s.conn != nil && w.chance(4) {
		w.step(Linger{s})
	} else {
		w.closing = without(w.closing, s)
		w.step(Gone{s})
	}
}

func (w *world) tick() {
	w.now = w.now.Add(TickInterval)
	w.step(Tick{})
}

// work makes one move of callers and a server that are sound.
func (w *world) work(mostWaiting int) {
	w.now = w.now.Add(time.Duration(w.random.IntN(500)) * time.Microsecond)
	switch n := w.random.IntN(20); {
	case n < 6 && len(w.waiting) < mostWaiting:
		w.ask()
	case n < 11 && len(w.leases) > 0:
		w.endLease()
	case n < 16 && len(w.dials) > 0:
		w.endDial()
	case n < 19 && len(w.closing) > 0:
		w.endClosing()
	default:
		w.tick()
	}
}

// disturb makes any other move.
func (w *world) disturb() {
	switch n := w.random.IntN(20); {
	case n < 9 && len(w.leases) > 0:
		s, r := pick(w, w.leases), new(Request)
		e := pick(w, []Event{Pin{Slot: s, Request: r}, Pin{Slot: s, Request: r}, Pin{Slot: s}, Unpin{s}, Rest{s}, Rouse{s}, Spend{s}})
		if pin, ok := e.(Pin); ok && s.queue.class != Session {
			return
		} else if pin.Request != nil {
			w.pinning[r] = s
		}
		w.step(e)
	case n < 11 && len(w.waiting) > 0:
		w.step(Withdraw{take(w, &w.waiting)})
	case n < 12 && len(w.ledger.pinning) > 0:
		r := pick(w, w.ledger.pinning)
		delete(w.pinning, r)
		w.step(Withdraw{r})
	case n < 15:
		g := w.group(pick(w, w.keys))
		*clientsOf(g) = clients{count: w.random.IntN(4), atRisk: w.chance(4), held: w.chance(8)}
		w.step(Recount{g})
	case n < 16:
		w.resize()
	case n < 17:
		if w.gate.Resume(); w.chance(4) {
			w.gate.Hold("", w.now)
		}
		w.step(Turn{})
	case n < 18:
		w.generation += uint64(one(w.chance(4)))
		w.step(pick(w, []Event{Overloaded{}, Delayed(time.Millisecond), Yield{Role: pick(w, w.keys).User}}))
	default:
		w.now = w.now.Add(pick(w, []time.Duration{briefLease, time.Second, 3 * time.Second}))
		w.tick()
	}
}

// calm ends all faults, and sends the clients away.
func (w *world) calm() {
	w.faults = false
	w.gate.Resume()
	for _, key := range w.keys {
		g := w.group(key)
		*clientsOf(g) = clients{}
		w.step(Recount{g})
	}
}

// drain lets all work end, and fails if a request has not been answered within its patience.
func (w *world) drain() {
	for began := w.now; len(w.waiting)+len(w.leases)+len(w.dials)+len(w.closing) > 0; w.work(0) {
		if w.now.Sub(began) > 2*defaultConfig.Wait {
			w.Fatalf("%d requests still wait", len(w.waiting))
		}
	}
}

const seeds = 60

func eachWorld(t *testing.T, play func(*world)) {
	t.Parallel()
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { play(newWorld(t, seed)) })
	}
}

// Each step checks that no backend has two holders, that no slot or pin goes beyond its limit, and every sum.
func TestModelKeepsTheBudgetAndLeaksNothing(t *testing.T) {
	eachWorld(t, func(w *world) {
		w.faults = true
		for range 2000 {
			if w.work(60); w.chance(5) {
				w.disturb()
			}
		}
		w.calm()
		w.drain()
		for range 2 * (unusedFor/TickInterval + 1) {
			w.tick()
			w.drain()
		}
		l := w.ledger
		for _, s := range l.slots {
			if !s.group.key.Own {
				w.Errorf("a backend without clients is still %s", s.state)
			}
		}
		want := budget{size: l.budget.size, rescues: l.budget.rescues, overdraws: l.budget.overdraws, prepares: l.budget.prepares}
		if l.budget != want || l.crowd.busy != 0 || len(l.groups) > 1 || len(l.queues)+len(l.window.queues) > 0 {
			w.Errorf("left are %d groups, %d queues and %+v", len(l.groups), len(l.queues), l.budget)
		}
	})
}

// While leases end and dials succeed, every request gets a backend within its patience, however many others keep coming.
func TestModelStarvesNobody(t *testing.T) {
	eachWorld(t, func(w *world) {
		for _, key := range w.keys {
			g := w.group(key)
			clientsOf(g).count = 1
			w.step(Recount{g})
		}
		w.mustServe = true
		for w.now.Sub(start) < defaultConfig.Wait+time.Second {
			w.work(20)
		}
		w.drain()
	})
}
