package ledger

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Event is something that has happened to a request, a backend or the node.
// Those of each lease are one pointer at most, and so need no allocation.
type Event interface{ event() }

type is struct{}

func (is) event() {}

// Events of requests.
type (
	// Ask is a new request. It is granted at once if that overtakes nobody, and else waits for a Turn.
	Ask struct{ *Request }
	// Withdraw takes back a request that has not been answered.
	Withdraw struct{ *Request }
	// Turn moves on the request whose turn it is. After any other event, repeat it until it returns no action.
	// It is a step of its own since each closed backend may show that a login's clients must get no other.
	Turn struct{ is }
)

func (Ask) event()      {}
func (Withdraw) event() {}

// Events of a slot that is Out.
type (
	// Dead undoes an Unchecked grant whose backend has ended. The request keeps its turn.
	Dead struct {
		is
		Request *Request
	}
	// Release ends a lease whose backend can serve another, unless it is pinned or has listened.
	Release struct{ *Slot }
	// Drop ends a lease whose backend cannot.
	Drop struct{ *Slot }
	// Pin asks for a pin. Without a Request, which is granted or refused, it heeds no cap.
	Pin struct {
		is
		Slot    *Slot
		Request *Request
	}
	// Unpin says that the backend holds none of the state for which it was pinned.
	Unpin struct{ *Slot }
	// Rest says that the backend has no transaction open, and starts none before Rouse. Neither needs the time.
	Rest struct{ *Slot }
	// Rouse ends a Rest.
	Rouse struct{ *Slot }
)

func (Release) event() {}
func (Drop) event()    {}
func (Unpin) event()   {}
func (Rest) event()    {}
func (Rouse) event()   {}

// Events of a slot that is Dialing. Each Dial or Convert ends in one Ready or Failed.
type (
	// Opened says that the primary has admitted a dial's login.
	Opened struct {
		is
		Slot *Slot
		Conn *backend.Conn
		At   time.Time
	}
	// Ready says that the backend may serve clients who logged in with Defaults.
	Ready struct {
		is
		Slot     *Slot
		Conn     *backend.Conn // which a conversion has replaced
		Defaults *backend.Defaults
	}
	// Failed says that the slot will not serve its request.
	Failed struct {
		is
		Slot   *Slot
		Conn   *backend.Conn // to close, unless Opened has given it
		Answer error         // for the request; nil lets it wait for another

		Answered bool             // the server has answered the login
		Refusal  *backend.Refusal // which holds for the whole login, or for the server if that is full
		Backoff  Backoff          // for a login that has got no answer
		Lasts    bool             // the server's process may still be there, so the slot stays until it is Gone
	}
)

// Events of any slot.
type (
	// Spend lets a backend serve no further lease, and closes it if it is idle.
	Spend struct{ *Slot }
	// Linger says that the process of a Closing slot has not been seen to end.
	Linger struct{ *Slot }
	// Gone frees a slot that is Closing or Lingering.
	Gone struct{ *Slot }
)

func (Spend) event()  {}
func (Linger) event() {}
func (Gone) event()   {}

// Events of a login.
type (
	// Enrol adds a new group. A Tick drops it once it has been unused for a while.
	Enrol struct{ *Group }
	// Recount follows the coming or going of a client.
	Recount struct{ *Group }
	// Stamped says that a login's stamp was asked for at a time, on a backend of the group.
	Stamped struct {
		is
		Group *Group
		At    time.Time
	}
)

func (Enrol) event()   {}
func (Recount) event() {}

// Events of the node.
type (
	// Tick does all that depends on time, so that no request needs a timer. It is due every TickInterval.
	Tick struct{ is }
	// Configure gives new settings.
	Configure Config
	// Resize gives new limits.
	Resize Limits
	// GateShut refuses the requests that the gate will never let through.
	GateShut struct{ is }
	// Unreachable says that an outage has begun or goes on. Statements wait for its end, but logins fail now.
	Unreachable struct{ is }
	// Reachable says that it has ended.
	Reachable struct{ is }
	// Overloaded says that the server has more work than it can do just now.
	Overloaded struct{ is }
	// Delayed gives the time for which a request now waits for one of the server's processors.
	Delayed time.Duration
	// Yield keeps a place that was given up for another process free for a moment.
	Yield Scope
)

func (Configure) event() {}
func (Resize) event()    {}
func (Delayed) event()   {}
func (Yield) event()     {}

// Verb is what an Action asks for.
type Verb uint8

const (
	Grant   Verb = iota // give Request its Slot
	Refuse              // give Request its error
	Dial                // open a backend in Slot for Request, once Victim has been closed
	Convert             // give Slot's backend the kind that Request wants
	Quit                // close Slot's backend, which is at rest, and then say Gone
	Discard             // close it whatever it is doing, and then say Gone or Linger
)

// Reason says how a refusal is counted.
type Reason uint8

const (
	Uncounted Reason = iota
	TimedOut
	LoginRefused
	NoPin
)

// Action is work for the caller of Step.
type Action struct {
	Verb    Verb
	Request *Request
	Slot    *Slot
	Victim  *Slot // an idle one that has left the ledger, or nil

	Unchecked bool   // Grant: the backend has been idle, and may have ended; if so, say Dead
	Reason    Reason // Refuse
	Probes    bool   // Dial: it is to learn whether a fence still stands; if so, the request waits on
	WasIdle   bool   // Quit
}

// Step takes an event, and returns what the caller must do. The result is valid until the next call.
func (l *Ledger) Step(e Event, now time.Time) []Action {
	l.now, l.actions = now, l.actions[:0]
	switch e := e.(type) {
	case Ask:
		l.ask(e.Request)
	case Withdraw:
		l.withdraw(e.Request)
	case Turn:
		l.turn()
	case Dead:
		l.dead(e.Request)
	case Release:
		l.release(e.Slot, true)
	case Drop:
		l.release(e.Slot, false)
	case Pin:
		l.pin(e.Slot, e.Request)
	case Unpin:
		l.setPinned(e.Slot, false)
	case Rest:
		l.rest(e.Slot)
	case Rouse:
		l.rouse(e.Slot)
	case Opened:
		l.opened(e.Slot, e.Conn, e.At)
	case Ready:
		l.ready(e)
	case Failed:
		l.failed(e)
	case Spend:
		l.spend(e.Slot)
	case Linger:
		l.move(e.Slot, Lingering)
	case Gone:
		l.gone(e.Slot)
	case Enrol:
		l.groups[e.key], e.active = e.Group, now
	case Recount:
		e.active = now
		l.recount(e.Group)
	case Stamped:
		if e.At.After(e.Group.stamped) {
			e.Group.stamped = e.At
		}
	case Tick:
		l.tick()
	case Configure:
		l.config, l.crowd.least = Config(e), float64(e.Busy)
	case Resize:
		l.limits = Limits(e)
		l.resize()
	case GateShut:
		l.refuseShutOut()
	case Unreachable:
		l.refuseLookups()
	case Reachable:
		for _, g := range l.groups {
			g.unanswered = backoff{}
		}
	case Overloaded:
		l.strain.noteOverload(l.limits.Nodes, now)
	case Delayed:
		l.delay.note(time.Duration(e), now)
	case Yield:
		l.yielded, l.yieldedUntil = Scope(e), now.Add(yieldFor)
	}
	return l.actions
}
