package pool

import (
	"cmp"
	"time"
)

// After an upgrade, a node's limits are for the pools of several processes together.

// The names of the limits. Those of a database or role end in its name.
const (
	ofNode     = "max-backends"
	ofDatabase = "max-database-backends of "
	ofRole     = "max-role-backends of "
)

// Use is how a pool stands with one of the node's limits.
type Use struct {
	Limit  int // as configured
	Holds  int // or may come to hold
	Least  int
	Demand int
}

// FirstUses returns those of a pool that has yet to start.
func (c Config) FirstUses() map[string]Use {
	return map[string]Use{ofNode: {Limit: c.MaxBackends, Least: leastGiven}}
}

// Uses returns the pool's use of each limit, by its name.
func (p *Pool) Uses() map[string]Use {
	p.mu.Lock()
	defer p.unlock()
	whole := p.useBy(func(*group) bool { return true })
	smallest := budget{size: leastGiven, rescues: p.budget.rescues}
	for smallest.forClients() <= whole.Least && (p.configured == 0 || smallest.size+p.senders < p.config.MaxBackends) {
		smallest.size++
	}
	for pins := p.pinsWanted(func(*group) bool { return true }); smallest.maxHeld(false) < pins && smallest.size+p.senders < p.configured-leastGiven; {
		smallest.size++
	}
	var checked int // logins that could not replace their last backend after a change of password
	for _, g := range p.groups {
		checked += one(g.checked && g.members.Len() > g.pinned && g.has((*slot).works))
	}
	smallest.size = max(smallest.size, min(smallest.size+checked-1, p.configured/2, p.config.MaxBackends-p.senders))
	uses := map[string]Use{ofNode: {
		Limit: p.configured, Holds: max(len(p.slots)+p.senders, p.config.MaxBackends),
		Least: smallest.size + p.senders, Demand: whole.Demand,
	}}
	note := func(name string, limit int, counts func(*group) bool) {
		if _, noted := uses[name]; limit > 0 && !noted {
			u, granted := p.useBy(counts), cmp.Or(p.granted[name], limit)
			pins := p.pinsWanted(counts)
			forPins := min(pins+max(one(pins > 1), pins/3), limit-1)
			uses[name] = Use{Limit: limit, Holds: max(u.Holds, granted), Least: max(min(u.Least+1, granted), forPins), Demand: u.Demand}
		}
	}
	for key := range p.groups {
		if !key.own {
			note(ofDatabase+key.database, p.config.DatabaseBackends, func(g *group) bool { return g.key.database == key.database })
			note(ofRole+key.user, p.config.RoleBackends, func(g *group) bool { return g.key.user == key.user })
		}
	}
	return uses
}

// useBy counts clients' backends. Its Least is those that will not be given back soon.
func (p *Pool) useBy(counts func(*group) bool) (u Use) {
	for _, s := range p.slots {
		if s.kind.ServesClients() && counts(s.group) {
			u.Holds++
			u.Demand += one(s.charged)
			u.Least += one(s.charged && (!s.returns() && s.state != dialing && s.state != converting || time.Since(s.since) > dueWithin))
		}
	}
	for _, q := range p.queues {
		if counts(q.group) {
			u.Demand += q.requests.Len()
		}
	}
	return u
}

// pinsWanted counts the pins and listeners that there are or that wait. Beside any, it leaves room for one that cannot wait.
func (p *Pool) pinsWanted(counts func(*group) bool) int {
	held := p.count(func(s *slot) bool { return counts(s.group) && (s.pinned || s.charged && s.queue.class == Listen) })
	var waiting int
	for _, w := range p.pinning {
		waiting += one(counts(w.group))
	}
	for _, q := range p.queues {
		waiting += q.requests.Len() * one(counts(q.group) && (q.pins || q.class == Listen))
	}
	return held + max(waiting, one(held > 0))
}

// Grant gives the pool its part of each limit, by the names of Uses. It has the whole of any other.
func (p *Pool) Grant(parts map[string]int) {
	p.mu.Lock()
	defer p.unlock()
	p.granted = parts
	p.applyLimit()
}

func (p *Pool) applyLimit() {
	limit := cmp.Or(p.granted[ofNode], p.configured)
	if limit == 0 && p.config.MaxBackends != 0 {
		p.claim = claim{p.budget.size, p.budget.size}
	}
	p.config.MaxBackends = limit
	p.resize()
}

func (l *ledger) databaseLimit(name string) int {
	return l.partOf(l.config.DatabaseBackends, ofDatabase, name)
}

func (l *ledger) roleLimit(name string) int { return l.partOf(l.config.RoleBackends, ofRole, name) }

func (l *ledger) partOf(limit int, kind, name string) int {
	if len(l.granted) == 0 {
		return limit
	}
	return cmp.Or(l.granted[kind+name], limit)
}
