package primary

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// With Config.Standby, what this package calls the primary is the standby in use. The node stays with it until it fails
// or is promoted. No client outlives a change of it, since the next may not have replayed what that client has read.

const firstStandby Evidence = "it is a standby"

// chooseStandby is Choose for such an upstream. Any standby of the node's cluster will do.
func chooseStandby(m Memory, reports []Report, orders Orders) Choice {
	standbys := slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return r.State != Standby || slices.Contains(m.Left, r.System) })
	if len(standbys) == 0 {
		return Choice{Memory: m}
	}
	home := slices.IndexFunc(standbys, func(r Report) bool { return m.isHome(r.Place) })
	best := standbys[max(home, 0)]
	other := slices.IndexFunc(standbys, func(r Report) bool { return !r.mayBeOf(best.Place) })
	switch {
	case home < 0 && !orders.Paused:
		return Choice{Memory: m, Candidate: best.Address, Objection: fmt.Errorf("%s is not known to be of this node's cluster; to move there on purpose, %w or restart it", best.Address, ErrNeedsPause)}
	case other >= 0 && best.System != m.System:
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
