package pool

import (
	"container/list"
	"time"

	"pgcarpool/internal/backend"
)

type groupKey struct{ database, user string }

// group is what the pool knows of one role in one database.
type group struct {
	key     groupKey
	secret  backend.Secret // the newest that the server has accepted
	idle    []*slot        // the most recently used last
	slots   []*slot
	queues  [classes]queue
	members list.List // of member
	active  time.Time // when it last had a client or a request

	role, defaults string // what the newest backend reported
	epoch          uint64 // changes with defaults; backends of older ones are not reused

	refusal *backend.Refusal // why the last dial failed; nil if it did not
	retry   time.Time        // when to dial again in spite of refusal
	alone   bool             // the refused dial met none of the group's other backends
	dials   uint64           // how many have begun
}

// member is a connected client.
type member struct {
	joined time.Time
	evict  func()
}

func (p *Pool) group(login backend.Login) *group {
	key := groupKey{login.Database, login.User}
	g := p.groups[key]
	if g == nil {
		p.epochs++
		g = &group{key: key, epoch: p.epochs, active: time.Now()}
		for class := range classes {
			g.queues[class].group, g.queues[class].class = g, class
		}
		p.groups[key] = g
	}
	if g.secret.IsZero() {
		g.secret = login.Secret
	}
	return g
}

// refusing reports whether dials for g are suspended.
func (g *group) refusing(now time.Time) bool { return g.refusal != nil && now.Before(g.retry) }

// limited reports whether the last refusal was for a connection limit.
func (g *group) limited() bool { return g.refusal != nil && g.refusal.Err.Code == codeTooMany }

// Join records a client of a login whose secret has been verified, until leave
// is called. While a login has clients, the pool keeps its secret and at least
// one backend of each kind. evict is called, and must not block, if the role is
// replaced by another of the same name, whose rights the client must not gain.
func (p *Pool) Join(login backend.Login, evict func()) (leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := p.group(login)
	place := g.members.PushBack(member{time.Now(), evict})
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		g.members.Remove(place)
		g.active = time.Now()
	}
}

// learnSecret lets all clients of a role use a secret that the server has just
// accepted, so that those from before a change of password get backends again.
func (p *Pool) learnSecret(g *group, secret backend.Secret) {
	for _, other := range p.groups {
		if other == g || other.key.user == g.key.user && secret.Replaces(other.secret) {
			if other.secret != secret && !other.limited() {
				other.refusal = nil
			}
			other.secret = secret
		}
	}
}

// learnDefaults retires g's backends if s is the first to report new defaults.
// That includes s, which may have started just before the change that it then read.
func (p *Pool) learnDefaults(s *slot) {
	g, conn := s.group, s.conn
	if s.epoch != g.epoch || conn.Defaults == g.defaults {
		return
	}
	if g.defaults != "" {
		p.log.Info("a login's defaults changed; replacing its backends", "database", g.key.database, "user", g.key.user)
		p.epochs++
		g.epoch = p.epochs
		p.closeIdle(func(s *slot) bool { return s.group == g })
	}
	if g.role != "" && g.role != conn.Role {
		for e := g.members.Front(); e != nil; e = e.Next() {
			// A newer client may have meant the new role.
			if m := e.Value.(member); time.Since(m.joined) > p.config.LoginCache {
				m.evict()
			}
		}
	}
	g.role, g.defaults = conn.Role, conn.Defaults
}
