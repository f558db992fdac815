// Package ledger decides who gets a backend. It has no lock, clock or socket: Step takes an event, and returns what to do.
//
// Every backend occupies a slot from before it is dialled until its server process has ended, and no slot is added
// beyond the budget. A request needs two things. The budget must admit it. And it must get a slot of its login: by taking
// an idle one, by giving an idle one of another kind its own, by opening a new one, or by evicting another login's idle one.
//
// Requests that lack either wait in one queue for each login and use, and a Turn serves the queue with the fewest leases
// that can go on. One queue for all would let a login that cannot open backends, after its password has changed, stop
// everyone behind it.
package ledger

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
)

// Ledger is a node's slots and the requests that wait for them. Only Step changes it. It is not safe for concurrent use.
type Ledger struct {
	gate        *gate.Gate     // which it only reads
	loginWrites func(Key) bool // a dial may write, and so must wait for a pause
	random      *rand.Rand

	config     Config
	limits     Limits
	generation uint64 // of the newest primary that a dial has met

	slots   []*Slot
	groups  map[Key]*Group
	queues  []*queue // those that are not empty
	window  window
	pinning []*Request    // leases that wait for room for a pin, oldest first
	jam     map[sort]bool // as of the last Tick; see findJam

	budget budget
	crowd  crowd
	strain strain
	delay  delay
	full   fullness

	yielded      Scope
	yieldedUntil time.Time
	rebalanced   time.Time // see planMove
	rotating     time.Time // until then; see Rotates
	searched     time.Time // when a Turn last planned for all, in vain; see skipsSearch
	flushed      time.Time // when a flush last gave its backend back
	backlogTill  time.Time // see noteFlushed
	tried        time.Time // when a trial last evicted a backend
	starved      span      // for which statements have waited, and none has got a backend
	freed        *Group    // whose backend has just come back; see relieveDialer

	now     time.Time // of the present step
	actions []Action  // likewise
}

// Config is the settings that a ledger heeds.
type Config struct {
	Busy        int           // brief transactions that always may run at once
	Wait        time.Duration // for a backend or a pin
	LookupWait  time.Duration
	IdleTimeout time.Duration
}

// Limits is what the settings, the server, other nodes and the node's other processes leave to a ledger.
type Limits struct {
	Backends      int   // the budget, while the server has room
	Automatic     bool  // that is a share of the server, and may fall below what clients hold
	ServerHasRoom bool  // beyond what is left for direct logins
	Rescues       bool  // all clients may come to wait for a prepared transaction, or for a standby that connects through the node
	Nodes         int   // with this one
	Lacked        Marks // by the others; see Lacks

	Database, Role int           // backends for clients of any one, or 0 for no limit
	Parts          map[Scope]int // in place of those, where processes share them; never modified
}

// OfDatabase returns the limit on a database's backends, or 0.
func (l *Limits) OfDatabase(name string) int {
	return cmp.Or(l.Parts[Scope{Database: name}], l.Database)
}

// OfRole returns the limit on a role's backends, or 0.
func (l *Limits) OfRole(name string) int { return cmp.Or(l.Parts[Scope{Role: name}], l.Role) }

// New returns an empty ledger, which needs a Configure and a Resize.
func New(gate *gate.Gate, loginWrites func(Key) bool, random *rand.Rand) *Ledger {
	return &Ledger{gate: gate, loginWrites: loginWrites, random: random, groups: map[Key]*Group{}}
}

// jitter returns from half of d to all of it, so that nodes do not move in step.
func (l *Ledger) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(l.random.Int64N(int64(d/2)))
}

// do adds an action that concerns only a slot, before that leaves its state.
func (l *Ledger) do(verb Verb, s *Slot) {
	l.actions = append(l.actions, Action{Verb: verb, Slot: s, WasIdle: s.state == Idle})
}
