package ledger

import (
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// State is what a slot's backend is doing.
type State uint8

const (
	absent    State = iota // it is not in the ledger
	Dialing                // it is being opened, or given another kind
	Idle                   // any request that it suits may take it
	Leased                 // it will come back
	Pinned                 // its client keeps it between transactions
	Resting                // Leased or Pinned, but between transactions, so that no pause waits for it
	Closing                // it goes once its process is seen to end
	Lingering              // it goes once a census misses its process
	states
)

func (s State) String() string {
	return [states]string{"absent", "dialing", "idle", "leased", "pinned", "resting", "closing", "lingering"}[s]
}

// moves has the states that may follow each.
var moves = [states][states]bool{
	absent:    {Dialing: true},
	Dialing:   {Leased: true, Pinned: true, Idle: true, Closing: true, absent: true},
	Idle:      {Leased: true, Pinned: true, Dialing: true, Closing: true, absent: true},
	Leased:    {Pinned: true, Resting: true, Idle: true, Closing: true},
	Pinned:    {Leased: true, Resting: true, Idle: true, Closing: true},
	Resting:   {Leased: true, Pinned: true, Idle: true, Closing: true},
	Closing:   {Lingering: true, absent: true},
	Lingering: {absent: true},
}

// age is how long a slot had been at its dial or lease at the last Tick.
type age uint8

const (
	brief   age = iota
	lasting     // over briefLease
	overdue     // over dueWithin
)

// place is the part of the budget that a slot is charged to.
type place uint8

const (
	common    place = iota
	lent            // it is kept for other logins
	ofFlushes       // see budget.lendsFlushPlace
)

// Slot is one backend's place in the budget.
type Slot struct {
	Notes

	group    *Group
	kind     backend.Kind
	conn     *backend.Conn     // nil until it is opened
	defaults *backend.Defaults // that the backend started with; nil until it is first ready
	startup  settings.Startup
	dialled  time.Time // when its login began
	opened   time.Time // and ended
	warmed   time.Time // when its first lease did
	cold     bool      // its first lease has not ended
	client   uint32    // of its current or last lease; see Request
	sort     sort      // likewise
	keeper   bool      // it had a look-up's plans when it last came back
	stopgap  bool      // it was opened in a stall
	spent    bool      // it serves no further lease, as when its defaults are in doubt

	// Only move and its callers change these, between two calls of tally.
	state   State
	since   time.Time // when its dial, lease, idleness or lingering began
	age     age
	queue   *queue // of its current or last lease
	charged bool   // the budget counts it under the queue's class: from its dial or lease until it is idle or gone
	place   place  // that it was given then

	dial  dial  // while Dialing
	wakes State // while Resting: Leased or Pinned
	quiet bool  // while Closing or Lingering: it runs nothing
}

// Notes are what the ledger's owner has learnt of a backend's process. The ledger changes none.
type Notes struct {
	Named  bool      // other nodes know this one by it
	Ended  bool      // it vouches for no client any more
	Seen   time.Time // when it was last known to live, if it is not idle
	Missed time.Time // when a census first missed it
	Copies time.Time // when its client last sent a CREATE DATABASE
}

func (s *Slot) State() State                { return s.state }
func (s *Slot) Since() time.Time            { return s.since }
func (s *Slot) Group() *Group               { return s.group }
func (s *Slot) Key() Key                    { return s.group.key }
func (s *Slot) Kind() backend.Kind          { return s.kind }
func (s *Slot) Class() Class                { return s.queue.class }
func (s *Slot) Conn() *backend.Conn         { return s.conn }
func (s *Slot) Defaults() *backend.Defaults { return s.defaults }
func (s *Slot) Dialled() time.Time          { return s.dialled }
func (s *Slot) Opened() time.Time           { return s.opened }
func (s *Slot) Spent() bool                 { return s.spent }

// Absent reports whether it has left the ledger.
func (s *Slot) Absent() bool { return s.state == absent }

// Out reports whether a caller has it.
func (s *Slot) Out() bool { return s.state == Leased || s.state == Pinned || s.state == Resting }

// Pinned reports whether it counts against the cap on pins.
func (s *Slot) Pinned() bool {
	return s.state == Pinned || s.state == Resting && s.wakes == Pinned || s.state == Dialing && s.queue.pins
}

// Returns reports whether it is Out, and can be expected back soon.
func (s *Slot) Returns() bool { return s.Out() && !s.Pinned() && s.queue.class != Listen }

// MayRun reports whether its process may be running something.
func (s *Slot) MayRun() bool { return s.state != Idle && s.state != Resting && !s.quiet }

// LogsIn reports whether its login is under way.
func (s *Slot) LogsIn() bool { return s.state == Dialing && s.conn == nil }

func (s *Slot) converts() bool { return s.state == Dialing && s.conn != nil }

// move is the only way from one state to another.
func (l *Ledger) move(s *Slot, to State) {
	from, g := s.state, s.group
	if !moves[from][to] {
		panic(fmt.Sprintf("a backend cannot go from %s to %s", from, to))
	}
	l.tally(s, -1)
	switch from {
	case absent:
		l.slots, g.slots = append(l.slots, s), append(g.slots, s)
	case Idle:
		g.idle = without(g.idle, s)
	case Dialing:
		s.dial = dial{}
	}
	if (from == absent || from == Idle) && to != Closing && to != absent {
		s.charged, s.place = true, l.placeFor(s.queue)
		l.budget.prepares = l.budget.prepares || s.queue.prepares()
	}
	if to != Closing && (!s.Out() || to == Idle) {
		s.since, s.age = l.now, brief
	}
	switch s.state = to; to {
	case absent:
		l.slots, g.slots = without(l.slots, s), without(g.slots, s)
		s.charged, s.place = false, common
	case Idle:
		g.idle, g.active = append(g.idle, s), l.now
		s.charged, s.place = false, common
	case Resting:
		s.wakes = from
	}
	l.tally(s, +1)
}

// placeFor returns that of the next lease of a queue that is admitted.
func (l *Ledger) placeFor(q *queue) place {
	switch b := &l.budget; {
	case q.isApart() && !b.admits(Session, another) && b.lendsFlushPlace():
		return ofFlushes
	case q.class.ofClients() && b.room(another) <= 0:
		return lent
	}
	return common
}

// amend changes something else that tally reads.
func (l *Ledger) amend(s *Slot, change func()) {
	l.tally(s, -1)
	change()
	l.tally(s, +1)
}

// refund stops counting a slot under its class before it is gone.
func (l *Ledger) refund(s *Slot) { l.amend(s, func() { s.charged, s.place = false, common }) }

// tally adds n times what a slot counts for to each sum that is kept. Nothing else changes those sums.
func (l *Ledger) tally(s *Slot, n int) {
	if !s.charged {
		return
	}
	b, q, g := &l.budget, s.queue, s.group
	pinned, dialing := s.Pinned(), s.state == Dialing
	b.leased[q.class] += n
	b.evicting[q.class] += n * one(dialing && s.dial.victim != nil)
	b.pinned += n * one(pinned)
	b.lent += n * one(s.place == lent)
	b.apart += n * one(s.place == ofFlushes)
	b.due += n * one(s.place == lent && !q.pins && q.class != Listen && s.age < overdue)
	b.preparing += n * one(q.prepares())
	b.stuck += n * one(q.class == Replay && s.age == overdue)
	l.crowd.busy += n * one(s.busy())
	q.leases += n * one((dialing || s.Out()) && !pinned)
	g.pinned += n * one(pinned)
	g.dialing += n * one(dialing)
	g.statements += n * one(!pinned && (q.class == Session || q.class == Replay))
	l.recount(g)
}

// busy reports whether crowd counts s.
func (s *Slot) busy() bool {
	return s.queue.class == Session && s.age == brief && (s.state == Dialing || s.Out()) && !s.Pinned()
}

// recount follows a change of g's clients, leases or pins.
func (l *Ledger) recount(g *Group) {
	served := g.statements > 0
	counted := served || g.clients.Count() > g.pinned
	l.budget.served += one(served) - one(g.served)
	l.budget.logins += one(counted) - one(g.counted)
	g.counted, g.served = counted, served
}

func (l *Ledger) count(match func(*Slot) bool) (n int) {
	for _, s := range l.slots {
		n += one(match(s))
	}
	return n
}
