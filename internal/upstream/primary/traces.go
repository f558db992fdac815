package primary

import (
	"context"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A copy that has been worked on elsewhere may be ahead of the primary in its log and its transaction IDs, and still lack rows.

// traces is what a server shows of its runs before the present one.
type traces struct {
	recovered time.Time // when one of them discarded the statistics, if the present one has not
	committed time.Time // the last commit that the present one has replayed
	tally     tally     // if it has started cleanly
}

// tally is two of a database's counters. A clean restart keeps them, and a copy lacks the sessions and the reads since it was
// made, the node's own among them.
type tally struct {
	database, reset   string
	sessions, commits uint64
}

const (
	// recoveredSQL gives the age of the server's statistics, if a recovery has discarded them. Only that gives all kinds one time.
	recoveredSQL = backend.Alike + `SELECT (SELECT date_part('epoch', now() - stats_reset)::numeric FROM pg_stat_get_archiver() JOIN pg_stat_get_wal() USING (stats_reset)
WHERE stats_reset = pg_stat_get_bgwriter_stat_reset_time())`
	committedSQL = backend.Alike + "SELECT date_part('epoch', now() - pg_last_xact_replay_timestamp())::numeric"

	// unseenWork is how long after a check the primary may have gone on committing, with the next one yet to pass.
	unseenWork = 4 * CheckInterval
)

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

func (q *questions) readTraces(clean bool, database string) (t traces) {
	if !clean {
		return traces{committed: q.moment(committedSQL)}
	}
	if t.recovered = q.moment(recoveredSQL); database != "" {
		t.tally = parseTally(q.ask(backend.Alike+tallySQL(database), 4))
	}
	return t
}

// ranUnseen reports whether the server has had a run that was not the primary's, given what the last check had seen, and when.
func (t traces) ranUnseen(last tally, alive time.Time) bool {
	behind := t.tally.database == last.database && t.tally.reset == last.reset && (t.tally.sessions < last.sessions || t.tally.commits < last.commits)
	return behind || t.recovered.After(alive) || t.committed.After(alive.Add(unseenWork))
}

// followTally is the health check's part.
func (u *Upstream) followTally(ctx context.Context, c *backend.Conn) {
	rows, _ := c.QueryIfAllowed(ctx, tallySQL(c.Database())) // a lost backend fails the next check
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(rows) == 1 && c.Generation == u.Generation() {
		u.history.tally = parseTally(rows[0])
	}
}
