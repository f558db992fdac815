package backend

import (
	"context"
	"strconv"
)

// A copy of a stopped server needs no recovery, and may have got ahead in transaction IDs. But a clean restart keeps the
// statistics, in which such a copy lacks the sessions and the reads since it was made, the node's own among them.

// tally is two of a database's counters.
type tally struct {
	database, reset   string
	sessions, commits uint64
}

func tallySQL(database string) string {
	return `SELECT d, pg_catalog.date_part('epoch', pg_catalog.pg_stat_get_db_stat_reset_time(d))::pg_catalog.int8,
pg_catalog.pg_stat_get_db_sessions(d), pg_catalog.pg_stat_get_db_xact_commit(d) FROM CAST('` + database + `' AS pg_catalog.oid) d`
}

// parseTally returns zero if the server has not told.
func parseTally(row []string) (t tally) {
	if len(row) == 4 {
		t.database, t.reset = row[0], row[1]
		t.sessions, _ = strconv.ParseUint(row[2], 10, 64)
		t.commits, _ = strconv.ParseUint(row[3], 10, 64)
	}
	return t
}

func (t tally) isBehind(earlier tally) bool {
	return t.database == earlier.database && t.reset == earlier.reset && (t.sessions < earlier.sessions || t.commits < earlier.commits)
}

// followTally is the health check's part.
func (u *Upstream) followTally(ctx context.Context, c *Conn) {
	if c.hidesTally || u.config.Standby {
		return
	}
	rows, err := c.QueryPrepared(ctx, tallySQL(c.Defaults.database)) // a lost backend fails the next check
	c.hidesTally = Withheld(err)
	u.mu.Lock()
	defer u.mu.Unlock()
	if err == nil && len(rows) == 1 && c.Generation == u.Generation() {
		u.history.tally = parseTally(rows[0])
	}
}

// readTally takes the first backend of a server that has started cleanly.
func (u *Upstream) readTally(c *Conn) error {
	u.mu.Lock()
	database := u.history.tally.database
	if u.mu.Unlock(); database == "" || !c.resumed.clean {
		return nil
	}
	row, err := c.readRow(alike+tallySQL(database), 4)
	c.tally = parseTally(row)
	return err
}
