package share

import (
	"cmp"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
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
func FirstUses(config Config) map[string]Use {
	return map[string]Use{ofNode: {Limit: config.Backends, Least: LeastGiven}}
}

// Uses returns a ledger's use of each limit, by its name.
func (n *Node) Uses(l *ledger.Ledger, now time.Time) map[string]Use {
	n.mu.Lock()
	defer n.mu.Unlock()
	whole := l.Usage(ledger.Scope{}, now)
	uses := map[string]Use{ofNode: {
		Limit: n.config.Backends, Holds: max(len(l.Slots())+n.senders, n.given()), Least: n.leastBudget(l, whole) + n.senders, Demand: whole.Demand,
	}}
	note := func(name string, limit int, of ledger.Scope) {
		if _, noted := uses[name]; limit > 0 && !noted {
			u, granted := l.Usage(of, now), cmp.Or(n.parts[of], limit)
			forPins := min(u.Pins+max(min(u.Pins/2, 1), u.Pins/3), limit-1)
			uses[name] = Use{Limit: limit, Holds: max(u.Holds, granted), Least: max(min(u.Lasting+1, granted), forPins), Demand: u.Demand}
		}
	}
	for g := range l.Groups() {
		if key := g.Key(); !key.Own {
			note(ofDatabase+key.Database, n.config.Database, ledger.Scope{Database: key.Database})
			note(ofRole+key.User, n.config.Role, ledger.Scope{Role: key.User})
		}
	}
	return uses
}

// leastBudget returns the smallest one that leaves room beside a ledger's lasting leases, and for its pins. It needs n.mu.
func (n *Node) leastBudget(l *ledger.Ledger, whole ledger.Usage) int {
	size, configured := LeastGiven, n.config.Backends
	for ledger.RoomIn(size, n.rescues).Clients <= whole.Lasting && (configured == 0 || size+n.senders < n.given()) {
		size++
	}
	for ledger.RoomIn(size, n.rescues).Pins < whole.Pins && size+n.senders < configured-LeastGiven {
		size++
	}
	var checked int // logins that could not replace their last backend after a change of password
	for g := range l.Groups() {
		if c := g.Clients(); c.Checked() && c.Count() > g.Pins() && g.Has((*ledger.Slot).Works) {
			checked++
		}
	}
	return max(size, min(size+checked-1, configured/2, n.given()-n.senders))
}

// Grant gives this process its part of each limit, by the names of Uses. It has the whole of any other.
func (n *Node) Grant(parts map[string]int) {
	scoped := map[ledger.Scope]int{}
	for name, part := range parts {
		if database, ok := strings.CutPrefix(name, ofDatabase); ok {
			scoped[ledger.Scope{Database: database}] = part
		} else if role, ok := strings.CutPrefix(name, ofRole); ok {
			scoped[ledger.Scope{Role: role}] = part
		}
	}
	n.change(func() { n.part, n.parts = parts[ofNode], scoped })
}
