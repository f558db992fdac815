package primary

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// With Config.Standby, what this package calls the primary is the standby in use. The node stays with it until it fails, lags
// or is promoted. No client outlives a change of it, since the next may not have replayed what that client has read.

const firstStandby Evidence = "it is a standby"

const nodesSQL = backend.Alike + `SELECT count(DISTINCT split_part(application_name, ' ', 4)) FROM pg_stat_get_activity(NULL)
WHERE starts_with(application_name, '` + backend.NodePrefix + `')`

// offer is a host as such an upstream sees it.
type offer struct {
	Report
	nodes uint64 // that use it
	lags  bool   // by over half of max-lag, so that the node might soon have to leave it
	next  bool   // another upstream has moved to its cluster from this one's
}

// offers are in no order, so that nodes which choose at one time spread too.
func (r *roll) offers() (offers []offer) {
	for _, i := range rand.Perm(len(r.answers)) {
		a, limit := r.answers[i], r.u.Config().MaxLag
		if r.generation > 0 || a.Address != r.u.Memory().Address { // an upgrade keeps the one in use
			limit /= 2
		}
		offers = append(offers, offer{a.Report, a.nodes, limit > 0 && r.u.trails.lag(a.Address, time.Now()) > limit, r.u.hasMovedTo(a.System)})
	}
	return offers
}

// SetSiblings names all of the node's upstreams. One that wants a standby may follow the primary's to another cluster.
func (u *Upstream) SetSiblings(all []*Upstream) { u.siblings.Store(&all) }

func (u *Upstream) hasMovedTo(system string) bool {
	all, own := u.siblings.Load(), u.System()
	return all != nil && slices.ContainsFunc(*all, func(sibling *Upstream) bool {
		m := sibling.Memory()
		return !sibling.Config().Standby && m.System == system && slices.Contains(m.Left, own)
	})
}

// chooseStandby is Choose for such an upstream. It keeps to the standby in use, and otherwise takes the one that has the fewest nodes.
func chooseStandby(m Memory, offers []offer, orders Orders) Choice {
	listsHome := slices.ContainsFunc(offers, func(o offer) bool { return o.Address == m.Address && (!o.answers() || m.isHome(o.Place)) })
	offers = slices.DeleteFunc(offers, func(o offer) bool { return o.State != Standby })
	standbys := slices.DeleteFunc(slices.Clone(offers), func(o offer) bool { return o.lags })
	if len(offers) == 0 {
		return Choice{Memory: m}
	} else if len(standbys) == 0 {
		return Choice{Memory: m, Objection: errors.New("no standby that answers is known to be within half of max-lag of the primary, which must be listed and answer too")}
	}
	isLeft := func(o offer) bool { return slices.Contains(m.Left, o.System) && !o.next }
	if others := slices.DeleteFunc(slices.Clone(standbys), isLeft); len(others) > 0 {
		standbys = others
	}
	burden := func(o offer) uint64 {
		if o.Started == m.Started {
			return 0
		}
		return o.nodes + 1
	}
	slices.SortStableFunc(standbys, func(a, b offer) int { return cmp.Compare(burden(a), burden(b)) })
	home := slices.IndexFunc(standbys, func(o offer) bool { return m.isHome(o.Place) })
	if home < 0 {
		home = slices.IndexFunc(standbys, func(o offer) bool { return o.next })
	}
	best := standbys[max(home, 0)]
	other := slices.IndexFunc(standbys, func(o offer) bool { return !o.mayBeOf(best.Place) })
	switch {
	case home < 0 && !orders.Paused:
		return Choice{Memory: m, Candidate: best.Address, Objection: fmt.Errorf("%s is not known to be of this node's cluster; to move there on purpose, %w or restart it", best.Address, ErrNeedsPause)}
	case home < 0 && listsHome && isLeft(best):
		return Choice{Memory: m, Objection: fmt.Errorf("%s is of a cluster that this node has left; to return there, take %s out of upstream", best.Address, m.Address)}
	case home < 0 && other >= 0, m.System == "" && other >= 0 && best.System != "":
		return Choice{Memory: m, Objection: fmt.Errorf("%s and %s are standbys of different clusters; take one out of upstream", best.Address, standbys[other].Address)}
	}
	return Choice{Memory: m.moveTo(best.Run), Evidence: firstStandby}
}

// A standby that recovers from the crash of one process keeps its start time, and replays from its last restartpoint.
// The process that replays is then a new one. It has a transaction and no role. So has a login under way, but those are listed first.
const crashesSQL = backend.Alike + `SELECT (array_agg(pid ORDER BY a.ordinality DESC))[1] FROM pg_lock_status() l JOIN pg_stat_get_activity(NULL) WITH ORDINALITY a USING (pid)
WHERE l.virtualxid IS NOT NULL AND a.usesysid IS NULL`

// readCrashes makes each such recovery a run of its own. For a login that may not ask, the run is the last one seen.
// One that such a login has met first stays undivided.
func (u *Upstream) readCrashes(c *backend.Conn) (started string, _ error) {
	row, err := c.ReadRow(crashesSQL, 1)
	u.mu.Lock()
	defer u.mu.Unlock()
	if started = c.Started + " "; row != nil && u.started != started {
		started += row[0]
	} else if strings.HasPrefix(u.started, started) {
		started = u.started
	}
	return started, err
}
