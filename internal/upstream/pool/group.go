package pool

import (
	"container/list"
	"log/slog"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

type groupKey struct {
	database, user string
	own            bool // the proxy's own backends, which share nothing with clients of the same role
}

// group is what the pool knows of one role in one database.
type group struct {
	key      groupKey
	secret   backend.Secret    // the newest that the server has accepted
	heard    backend.Secret    // the same, in another process
	defaults *backend.Defaults // the newest that a backend has read
	changes  int               // of defaults
	roleHash string            // as that backend had it
	idle     []*slot           // the most recently used last
	slots    []*slot
	queues   map[use]*queue
	heeded   [classes]int // of those, in the window
	pinned   int
	members  list.List                 // of *member
	clients  map[*backend.Defaults]int // how many members have each
	startups map[backend.Startup]int   // the same
	active   time.Time                 // when it last had a client or a request

	counted, served bool // in the budget; see recount

	leaving   int // members that have been evicted
	heldSince time.Time

	refusal   *backend.Refusal // why the last dial failed; nil if it did not
	retry     time.Time        // when to dial again in spite of refusal
	tried     time.Time        // when the refused dial began
	alone     bool             // the refused dial met none of the group's other backends
	contested bool             // under a connection limit, another client took the place of an evicted backend
	dials     uint64           // how many have begun
	dialers   []*request       // whose dials are under way, and whom any backend would serve
	dialled   time.Time        // when the latest did

	lapsed   backend.Secret // the last that Irreplaceable has found refused
	lapsedAt time.Time

	stamped    time.Time // when the latest stamp was asked for on one of its backends
	unanswered backoff
	returned   time.Time // when a statement last gave a backend back
	quickest   quickest

	standing logins.Standing
	checked  bool      // the server asks for a secret
	lost     time.Time // when it last terminated one of the group's backends
	judged   time.Time // when the latest answer of the judge was asked for
	vetting  bool      // see vetSoon
	unvetted bool
	vetted   time.Time

	rights     logins.Rights // at the latest trial login that succeeded
	above      logins.Groups
	doubted    time.Time  // when its clients were last put in doubt
	rechecked  time.Time  // when the latest recheck began
	changing   time.Time  // since when its role may have had a change that is not committed, or zero
	rechecking sync.Mutex // taken before the pool's

	passwordless bool // at the start of the latest pause; see mayHavePassword
	replacing    bool // see replacePinned
}

// member is a connected client.
type member struct {
	logins.Client
	defaults *backend.Defaults
	told     *Told
	evict    func()
	evicted  bool
}

func keyOf(login backend.Login, kind backend.Kind) groupKey {
	return groupKey{login.Database, login.User, kind == backend.Own}
}

// group returns that of a client's login.
func (p *Pool) group(login backend.Login) *group { return p.groupFor(login, backend.General) }

func (p *Pool) groupFor(login backend.Login, kind backend.Kind) *group {
	key := keyOf(login, kind)
	g := p.groups[key]
	if g == nil {
		g = &group{
			key: key, active: time.Now(), queues: map[use]*queue{}, above: logins.Groups{},
			clients: map[*backend.Defaults]int{}, startups: map[backend.Startup]int{},
		}
		p.groups[key] = g
	}
	if g.secret.IsZero() && !login.Secret.IsZero() {
		g.secret = login.Secret
	}
	if g.defaults == nil {
		g.defaults = login.Defaults
	}
	return g
}

// refusing reports whether dials for g are suspended.
func (g *group) refusing(now time.Time) bool { return g.refusal != nil && now.Before(g.retry) }

// limited reports whether the last refusal was for a connection limit.
func (g *group) limited() bool { return g.refusal != nil && g.refusal.Err.Code == codeTooMany }

// Join records a client of a login whose secret has been verified, until leave
// is called. While a login has clients, the pool keeps its secret and at least
// one backend. evict is called, and must not block, if the role or the database is
// replaced by another of the same name, or if the client's secret may no longer be used; see login.Standing.
func (p *Pool) Join(login backend.Login, told *Told, evict func()) (leave func()) {
	p.mu.Lock()
	defer p.unlock()
	g := p.group(login)
	m := &member{defaults: login.Defaults, told: told, evict: evict}
	m.Secret, m.ReadOnly = login.Secret, login.Defaults != nil && login.Defaults.ReadOnly()
	place := g.members.PushBack(m)
	p.recount(g)
	g.clients[login.Defaults]++
	g.startups[login.Startup]++
	if m.Client = g.standing.Join(m.Client, time.Now()); g.checked && m.Secret != g.secret {
		g.standing.Require(g.secret)
	}
	if g.standing.Fallen(m.Client, p.oldest(g, anySlot)) {
		p.evictFallen(g)
	}
	return func() {
		p.mu.Lock()
		defer p.unlock()
		g.members.Remove(place)
		p.recount(g)
		countDown(g.clients, login.Defaults)
		countDown(g.startups, login.Startup)
		g.standing.Leave(m.Client)
		if g.active = time.Now(); m.evicted {
			g.leaving--
			p.dispatch()
		}
	}
}

func countDown[K comparable](counts map[K]int, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

// wanted reports whether any client has the defaults and the parameters that s's backend started with. One without
// parameters serves the flushes and look-ups of all.
func (s *slot) wanted() bool {
	if s.startup != (backend.Startup{}) && s.group.startups[s.startup] == 0 {
		return false
	}
	for defaults := range s.group.clients {
		if s.defaults.Same(defaults) || defaults == nil && s.defaults.Same(s.group.defaults) {
			return true
		}
	}
	return false
}

// learnDefaults records what a new backend has read. Clients of a former role or database of the same name are sent
// away, unless their role has only been renamed. Those keep the backends that they have.
func (p *Pool) learnDefaults(g *group, read *backend.Defaults, renamed bool) {
	if read.Same(g.defaults) {
		return
	}
	if g.defaults != nil {
		g.changes++
		p.note(slog.LevelInfo, "a login's defaults changed; connected clients keep theirs", "database", g.key.database, "user", g.key.user)
	}
	former := g.defaults
	g.defaults = read
	if former.Superuser() && !read.Superuser() {
		p.dropPromoted(g)
	}
	p.evict(g, func(m *member) bool {
		dropped := !renamed && former != nil && m.defaults != nil && m.defaults.SameLogin(former) && !former.SameLogin(read)
		return dropped || m.defaults != nil && !m.defaults.SameDatabase(read)
	})
}

// dropPromoted closes the backends that started as a superuser for clients who had not. Such a backend may keep the
// right to become any role, and would now suit new clients too.
func (p *Pool) dropPromoted(g *group) {
	p.spend(g, func(s *slot) bool { return s.conn == nil || s.conn.Defaults.Superuser() && !s.defaults.Superuser() })
}

// spend lets those of g's backends that match serve no further lease.
func (p *Pool) spend(g *group, match func(*slot) bool) {
	for _, s := range g.slots {
		s.spent = s.spent || match(s)
	}
	p.closeIdle(func(s *slot) bool { return s.group == g && s.spent })
}

// evict disconnects the clients that match.
func (p *Pool) evict(g *group, match func(*member) bool) {
	for e := g.members.Front(); e != nil; e = e.Next() {
		if m := e.Value.(*member); !m.evicted && match(m) {
			m.evicted, g.leaving, g.heldSince = true, g.leaving+1, time.Now()
			p.deferred = append(p.deferred, m.evict)
		}
	}
}

// leaveWithin bounds the wait for evicted clients. One whose row is on its way stays until that has its outcome.
const leaveWithin = time.Second

// awaitsLeavers reports whether g's statements get no backend for now, since some may be those of clients who must go.
func (g *group) awaitsLeavers(now time.Time) bool {
	return (g.leaving > 0 || g.vetting) && now.Sub(g.heldSince) < leaveWithin
}
