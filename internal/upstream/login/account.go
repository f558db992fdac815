package login

import (
	"container/list"
	"context"
	"iter"
	"log/slog"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Effects is what accounts ask of their owner, who calls them under one lock with the ledger.
type Effects struct {
	Step  func(ledger.Event)
	Later func(func())   // runs a function once the lock has been released
	Vet   func(*Account) // has the steps of vouch.go taken soon, as long as NextVetting asks for them
}

// Accounts has an Account for each of a ledger's groups. Neither does I/O, reads a clock or is safe for concurrent use.
type Accounts struct {
	ledger  *ledger.Ledger
	effects Effects
	log     *slog.Logger
	judge   Judge

	startups int // sets of parameters among the clients of each, in all
}

// Judge tells which secrets of a login are still valid, where the server asks for none and only the proxy checks them.
type Judge func(ctx context.Context, login backend.Login) (valid func(backend.Secret) bool, err error)

// NewAccounts takes a ledger that has no group yet.
func NewAccounts(l *ledger.Ledger, effects Effects, log *slog.Logger) *Accounts {
	return &Accounts{ledger: l, effects: effects, log: log}
}

// SetJudge must be called before clients join.
func (all *Accounts) SetJudge(judge Judge) { all.judge = judge }

// Judge returns that one, or nil.
func (all *Accounts) Judge() Judge { return all.judge }

// AccountOf returns the account of a group, or nil for none.
func AccountOf(g *ledger.Group) *Account {
	if g == nil {
		return nil
	}
	return g.Clients().(*Account)
}

// Find returns the account of a role in a database, or nil.
func (all *Accounts) Find(database, user string) *Account {
	return AccountOf(all.ledger.Group(ledger.Key{Database: database, User: user}))
}

// Open returns the account of a login, which it makes if need be. The proxy's own backends have one to themselves.
func (all *Accounts) Open(login backend.Login, kind backend.Kind) *Account {
	key := ledger.Key{Database: login.Database, User: login.User, Own: kind == backend.Own}
	a := AccountOf(all.ledger.Group(key))
	if a == nil {
		a = &Account{all: all, above: Groups{}, byDefaults: map[*backend.Defaults]int{}, byStartup: map[settings.Startup]int{}}
		a.group = ledger.NewGroup(key, a)
		all.effects.Step(ledger.Enrol{Group: a.group})
		a.tendLending(time.Now())
	}
	if a.secret.IsZero() && !login.Secret.IsZero() && !a.supplied {
		a.secret = login.Secret
	}
	if a.defaults == nil {
		a.defaults = login.Defaults
	}
	return a
}

// All yields each account.
func (all *Accounts) All() iter.Seq[*Account] {
	return func(yield func(*Account) bool) {
		for g := range all.ledger.Groups() {
			if !yield(AccountOf(g)) {
				return
			}
		}
	}
}

// Account is the clients of one role in one database, and what the server has lately made of that login.
// As a ledger.Clients it tells the ledger which backends to keep.
type Account struct {
	Rechecking sync.Mutex // held throughout a recheck, and taken before the owner's lock

	all   *Accounts
	group *ledger.Group

	secret   backend.Secret    // the newest that the server has accepted
	heard    backend.Secret    // the same, in another process
	checked  bool              // the server asks for a client's secret
	supplied bool              // it asks for one that the node has by itself
	defaults *backend.Defaults // the newest that a backend has read
	changes  int               // of defaults
	roleHash string            // as that backend had it
	rights   Rights            // at the latest trial login that succeeded
	above    Groups
	lapsed   backend.Secret // the last secret that a trial has found refused
	lapsedAt time.Time

	members    list.List // of *Member
	byDefaults map[*backend.Defaults]int
	byStartup  map[settings.Startup]int
	leaving    int // members that have been evicted
	heldSince  time.Time
	advice     Advice

	standing     Standing
	lost         time.Time // when the server last terminated one of the login's backends
	judged       time.Time // when the latest answer of the judge was asked for
	passwordless bool      // at the start of the latest pause; see MayHavePassword
	vetting      vetting
	vetted       time.Time

	doubted   time.Time // when its clients were last put in doubt
	rechecked time.Time // when the latest recheck began
	changing  time.Time // since when its role may have had a change that is not committed, or zero
}

// Member is a connected client.
type Member struct {
	Defaults *backend.Defaults
	Told     *Told

	client  Client
	startup settings.Startup
	place   *list.Element
	evict   func()
	evicted bool
}

// Told bounds the commits of which a client may have learnt.
type Told = primary.Told

// Group returns the login's slots and queues.
func (a *Account) Group() *ledger.Group { return a.group }

// Login returns the role and the database, with the newest secret that the server has accepted.
func (a *Account) Login() backend.Login {
	return backend.Login{Database: a.group.Key().Database, User: a.group.Key().User, Secret: a.secret}
}

// RoleHash returns the role's, as the newest backend had it.
func (a *Account) RoleHash() string { return a.roleHash }

// Complete adds what the account knows to a stamp.
func (a *Account) Complete(stamp *Stamp) { stamp.Lost, stamp.Changes = a.lost, a.changes }

// Join records a client whose secret has been verified. evict is called, and must not block, once the client must go.
func (a *Account) Join(login backend.Login, told *Told, evict func(), now time.Time) *Member {
	m := &Member{Defaults: login.Defaults, Told: told, startup: login.Startup, evict: evict}
	m.place = a.members.PushBack(m)
	a.byDefaults[m.Defaults]++
	if a.byStartup[m.startup]++; a.byStartup[m.startup] == 1 {
		a.all.startups++
		a.tendLending(now)
	}
	a.all.effects.Step(ledger.Recount{Group: a.group})
	m.client = a.standing.Join(Client{Secret: login.Secret, ReadOnly: login.Defaults != nil && login.Defaults.ReadOnly()}, now)
	if a.checked && login.Secret != a.secret {
		a.standing.Require(a.secret)
	}
	if a.standing.Fallen(m.client, a.oldest(anySlot)) {
		a.EvictFallen(now)
	}
	return m
}

// Leave undoes Join, and reports whether the client had been evicted.
func (a *Account) Leave(m *Member) (evicted bool) {
	a.members.Remove(m.place)
	countDown(a.byDefaults, m.Defaults)
	if countDown(a.byStartup, m.startup); a.byStartup[m.startup] == 0 {
		a.all.startups--
	}
	a.all.effects.Step(ledger.Recount{Group: a.group})
	if a.standing.Leave(m.client); m.evicted {
		a.leaving--
	}
	return m.evicted
}

func countDown[K comparable](counts map[K]int, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

// Evict disconnects the clients that match, and returns how many of them had not been told to go before.
func (a *Account) Evict(match func(*Member) bool, now time.Time) (n int) {
	for e := a.members.Front(); e != nil; e = e.Next() {
		if m := e.Value.(*Member); !m.evicted && match(m) {
			m.evicted, a.leaving, a.heldSince = true, a.leaving+1, now
			a.all.effects.Later(m.evict)
			n++
		}
	}
	return n
}

func (a *Account) note(level slog.Level, message string, args ...any) {
	args = append([]any{"database", a.group.Key().Database, "user", a.group.Key().User}, args...)
	a.all.effects.Later(func() { a.all.log.Log(context.Background(), level, message, args...) })
}

// leaveWithin bounds the wait for evicted clients. One whose row is on its way stays until that has its outcome.
const leaveWithin = time.Second

// ledger.Clients explains these.

func (a *Account) Count() int                             { return a.members.Len() }
func (a *Account) With(startup settings.Startup) int      { return a.byStartup[startup] }
func (a *Account) Startups() int                          { return len(a.byStartup) }
func (a *Account) Defaults() *backend.Defaults            { return a.defaults }
func (a *Account) ConnectionLimits() (role, database int) { return a.rights.Limits() }
func (a *Account) HasSecret() bool                        { return !a.secret.IsZero() || a.supplied }
func (a *Account) Checked() bool                          { return a.checked }
func (a *Account) AtRisk() bool                           { return a.standing.AtRisk() }

func (a *Account) MayNeedOne(paused time.Time) bool {
	return a.HasSecret() || a.MayHavePassword(paused)
}

func (a *Account) Have(wanted *backend.Defaults) bool {
	for defaults := range a.byDefaults {
		if wanted.Same(defaults) || defaults == nil && wanted.Same(a.defaults) {
			return true
		}
	}
	return false
}

func (a *Account) Held(now time.Time) bool {
	return (a.leaving > 0 || a.vetting != vetted) && now.Sub(a.heldSince) < leaveWithin
}

func (a *Account) AwaitChange(now time.Time) bool {
	return !a.changing.IsZero() && a.guarded(now) && a.standing.AnyDoubted(a.oldest(anySlot))
}

// NotePause takes the start of a pause.
func (a *Account) NotePause() {
	a.passwordless = len(a.group.Slots()) > 0 && a.standing.Has(password.Unset)
}

// MayHavePassword reports whether some clients got in for want of a password, and nobody has looked for one since a pause began.
func (a *Account) MayHavePassword(paused time.Time) bool {
	return a.passwordless && a.judged.Before(paused)
}
