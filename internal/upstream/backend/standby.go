package backend

import "strings"

// With Config.Standby, what this package calls the primary is the standby in use. The node stays with it until it fails
// or is promoted. No client outlives a change of it, since the next may not have replayed what that client has read.

// notStandby is the ErrNotPrimary of such an upstream.
type notStandby struct{}

func (notStandby) Error() string { return "it is not a standby" }

func (notStandby) Unwrap() error { return ErrNotPrimary }

// A standby that recovers from the crash of one process keeps its start time, and replays from its last restartpoint.
// The process that replays is then a new one. It has a transaction and no role. So has a login under way, but those are listed first.
const crashesSQL = alike + `SELECT (array_agg(pid ORDER BY a.ordinality DESC))[1] FROM pg_lock_status() l JOIN pg_stat_get_activity(NULL) WITH ORDINALITY a USING (pid)
WHERE l.virtualxid IS NOT NULL AND a.usesysid IS NULL`

// readCrashes makes each such recovery a run of its own. For a login that may not ask, the run is the last one seen.
// One that such a login has met first stays undivided.
func (u *Upstream) readCrashes(c *Conn) error {
	row, err := c.readRow(crashesSQL, 1)
	u.mu.Lock()
	defer u.mu.Unlock()
	if c.server.started += " "; row != nil && u.primary.started != c.server.started {
		c.server.started += row[0]
	} else if strings.HasPrefix(u.primary.started, c.server.started) {
		c.server.started = u.primary.started
	}
	return err
}
