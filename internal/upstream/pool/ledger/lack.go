package ledger

import (
	"cmp"
	"hash/crc32"
	"time"
)

// A CONNECTION LIMIT goes to whoever asks first, and a busy node never has a backend to spare. So a node that is refused its equal
// part says so in the census, and the others keep to theirs meanwhile.

// Marks is a set of scopes. A node's name has room for one letter, so some scopes share theirs.
type Marks uint64

// MarkLetters has one for each of a Marks's bits.
const MarkLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"

func (c Scope) mark() Marks {
	return 1 << (crc32.ChecksumIEEE([]byte(c.Role+"\x00"+c.Database)) % uint32(len(MarkLetters)))
}

// serverLimits returns the CONNECTION LIMIT of g's role, and that of its database. One that is not positive is none.
func (g *Group) serverLimits() [2]serverLimit {
	role, database := g.clients.ConnectionLimits()
	return [2]serverLimit{{Scope{Role: g.key.User}, role}, {Scope{Database: g.key.Database}, database}}
}

type serverLimit struct {
	of   Scope
	most int
}

// exceedsPart reports whether this node would have more than an equal part of a limit of g's, with so many backends more.
func (l *Ledger) exceedsPart(g *Group, more int) bool {
	for _, limit := range g.serverLimits() {
		if l.limits.Nodes > 1 && limit.most > 0 && l.limits.Nodes*(l.count(limit.of.Has)+more) > limit.most {
			return true
		}
	}
	return false
}

// Lacks returns a scope whose limit has just refused this node its part, or none.
func (l *Ledger) Lacks(now time.Time) Marks {
	for _, g := range l.groups {
		if !g.JustLimited(now) || g.key.Own {
			continue
		}
		limit := g.serverLimits()[one(!g.limitedAsRole())]
		if holds := l.count(func(s *Slot) bool { return limit.of.Has(s) && s.conn != nil }); holds < l.part(limit) {
			return limit.of.mark()
		}
	}
	return 0
}

func (l *Ledger) part(limit serverLimit) int { return max(1, limit.most/l.limits.Nodes) }

// cedesFor is how long a refusal shows that a limit is full. A node that keeps to its part gets no further one.
const cedesFor = 10 * time.Second

// ceding returns the node's own limit on a scope of g's. While another node lacks its part of the server's, that is at most this
// node's, or what its pins need and room beside them. A letter may stand for another scope, so this node must have found the limit full too.
func (l *Ledger) ceding(g *Group, own int, limit serverLimit) int {
	if l.limits.Lacked == 0 || limit.most <= 0 || l.limits.Lacked&limit.of.mark() == 0 {
		return own
	}
	if refused := g.Limited() && l.now.Sub(g.retry) < cedesFor; !refused && l.count(limit.of.Has) < limit.most {
		return own
	}
	part := l.part(limit)
	part = max(part, l.pins(limit.of)+min(part, 2))
	return min(cmp.Or(own, part), part)
}
