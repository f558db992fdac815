package ledger

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Key names a role in a database.
type Key struct {
	Database, User string
	Own            bool // the proxy's own backends, which share nothing with clients of the same role
}

// Scope is the clients of a role, or of a database, or all if it names neither.
type Scope struct{ Role, Database string }

// Covers reports whether a login is in the scope.
func (c Scope) Covers(k Key) bool {
	return !k.Own && (c.Role == "" || c.Role == k.User) && (c.Database == "" || c.Database == k.Database)
}

// Has reports whether a slot is of such a login.
func (c Scope) Has(s *Slot) bool { return c.Covers(s.group.key) }

// Clients is all that the ledger asks about those who use a login.
type Clients interface {
	Count() int
	// With returns how many have logged in with some parameters, and Startups how many sets of those there are.
	With(settings.Startup) int
	Startups() int
	// Have reports whether any has logged in under some defaults.
	Have(*backend.Defaults) bool
	// Defaults returns those that a new one would get, if they are known.
	Defaults() *backend.Defaults
	// ConnectionLimits returns the server's. One that is not positive is none.
	ConnectionLimits() (role, database int)

	// HasSecret reports whether a new backend needs a secret, which may cease to work. Checked says that the server asks for it.
	HasSecret() bool
	Checked() bool
	// AtRisk reports whether some may stay only as long as an older backend does.
	AtRisk() bool
	// MayNeedOne reports whether they may need a backend to outlast the pause that began at a time.
	MayNeedOne(paused time.Time) bool
	// Held reports whether their statements get no backend for now, since some may be those of clients who must go.
	Held(now time.Time) bool
	// AwaitChange reports whether no backend may wait idle for their statements, since their role may change at any moment.
	AwaitChange(now time.Time) bool
}

// Group is the slots and queues of one login.
type Group struct {
	key     Key
	clients Clients

	slots  []*Slot
	idle   []*Slot // the most recently used last
	queues map[use]*queue
	heeded [Classes]int // of those, in the window
	active time.Time    // when it last had a client or a request

	pinned, dialing, statements int  // see tally
	counted, served             bool // in the budget; see recount

	refusal    *backend.Refusal // why the last dial failed; nil if it did not
	retry      time.Time        // when to dial again in spite of refusal
	tried      time.Time        // when the refused dial began
	alone      bool             // the refused dial met none of the group's other backends
	contested  bool             // under a connection limit, another client took the place of an evicted backend
	unanswered backoff
	dials      uint64    // how many have begun
	dialled    time.Time // when the latest did
	quickest   quickest

	stamped  time.Time // when the latest stamp was asked for on one of its backends
	returned time.Time // when a statement last gave a backend back
}

// NewGroup returns a group for Enrol.
func NewGroup(key Key, clients Clients) *Group {
	return &Group{key: key, clients: clients, queues: map[use]*queue{}}
}

func (g *Group) Key() Key         { return g.key }
func (g *Group) Clients() Clients { return g.clients }

// Slots returns the group's, oldest first. A step may change the slice.
func (g *Group) Slots() []*Slot { return g.slots }

// Has reports whether one of them matches.
func (g *Group) Has(match func(*Slot) bool) bool { return slices.ContainsFunc(g.slots, match) }

// Pins returns how many are Pinned.
func (g *Group) Pins() int { return g.pinned }

// Dials returns how many have begun.
func (g *Group) Dials() uint64 { return g.dials }

// Refusal returns why the server refuses the login new backends, or nil.
func (g *Group) Refusal() *backend.Refusal { return g.refusal }

// Limited reports whether that is for a connection limit.
func (g *Group) Limited() bool { return g.refusal != nil && g.refusal.Err.Code == CodeTooMany }

func (g *Group) limitedAsRole() bool { return g.refusal.Routine() == backend.RoutineOfRole }

// JustLimited reports whether such a refusal has come in the last two seconds or so.
func (g *Group) JustLimited(now time.Time) bool {
	return g.Limited() && now.Sub(g.retry) < primary.LastBackoff
}

// refusing reports whether dials for g are suspended.
func (g *Group) refusing(now time.Time) bool { return g.refusal != nil && now.Before(g.retry) }
