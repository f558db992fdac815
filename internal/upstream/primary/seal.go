package primary

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A copy that has been worked on elsewhere may be ahead of the primary in its log and in every counter, and still lack rows.
// So a restarted server must show something that only the primary's run could have left. Neither seal writes to the database.

// commitSeal is a transaction and the microsecond of its commit. A server that knows both has the log up to there.
// It is zero without track_commit_timestamp, and before a run's first commit.
type commitSeal struct{ xid, at string }

const (
	microsSQL     = "(pg_catalog.date_part('epoch', %s) OPERATOR(pg_catalog.*) 1e6)::pg_catalog.int8"
	lastCommitSQL = "SELECT xid, " + microsSQL + " FROM pg_catalog.pg_last_committed_xact() WHERE pg_catalog.current_setting('track_commit_timestamp')::pg_catalog.bool"
)

func readCommitSeal(ctx context.Context, c *backend.Conn) commitSeal {
	rows, _ := c.QueryIfAllowed(ctx, fmt.Sprintf(lastCommitSQL, `"timestamp"`)) // a lost backend fails the next check
	if len(rows) != 1 || len(rows[0]) != 2 || rows[0][1] == "" {
		return commitSeal{}
	}
	return commitSeal{rows[0][0], rows[0][1]}
}

// scanSeal is how often each of sealedCatalogs has been scanned. Statistics outlive only a clean shutdown, which loses no commit.
// So nodes raise one count until it spells the run, and a server that still has it descends from that shutdown.
// The other count keeps the seal of the run before, for nodes that have yet to look.
type scanSeal [2]uint64

// sealedCatalogs are shared by all databases, readable by all roles, and hardly ever scanned.
var sealedCatalogs = [2]string{"pg_catalog.pg_shseclabel", "pg_catalog.pg_replication_origin"}

const (
	scansSQL = "SELECT pg_catalog.pg_stat_get_numscans(3592), pg_catalog.pg_stat_get_numscans(6000)" // by OID, which takes no lock

	// The lock lets one node at a time raise a count. The server publishes that between two transactions.
	lockSealSQL   = "SELECT pg_catalog.pg_try_advisory_lock(1885823841, 1936023916)"
	unlockSealSQL = "SELECT pg_catalog.pg_advisory_unlock(1885823841, 1936023916)"
	raiseSealSQL  = backend.Alike + `SET LOCAL lock_timeout = '100ms';
SELECT count((SELECT ctid FROM %s WHERE n > 0 LIMIT 1)), pg_stat_force_next_flush() FROM generate_series(1, (SELECT %d)) n`

	// sealValues weighs a stranger's chance of having the seal against the cost of a run's scans, about 10 ms.
	sealValues = 1 << 14
	// resealInterval bounds the tries at a server that does not count, or forbids the scans.
	resealInterval = 10 * time.Second
)

func sealOf(started string) uint64 {
	return 1 + uint64(crc32.ChecksumIEEE([]byte(started)))%(sealValues-1)
}

func (s scanSeal) spells(started string) bool {
	return slices.ContainsFunc(s[:], func(scans uint64) bool { return scans%sealValues == sealOf(started) })
}

// toSpell returns which count to raise for a run, and by how much. The higher count is the later seal.
func (s scanSeal) toSpell(started string) (index int, scans uint64) {
	if s[1] < s[0] {
		index = 1
	}
	above := s[1-index] + 1
	return index, above + (sealOf(started)-above)%sealValues - s[index]
}

func parseScans(row []string) (s scanSeal, ok bool) {
	if len(row) != len(s) {
		return s, false
	}
	for i := range s {
		s[i], _ = strconv.ParseUint(row[i], 10, 64)
	}
	return s, true
}

// sealAhead seals a new run before any client is answered from it, since it may be shut down again ahead of the next check.
func (r *roll) sealAhead(ctx context.Context, chosen answer) {
	u, c := r.u, chosen.conn
	ctx, cancel := context.WithTimeout(ctx, u.Config().ConnectTimeout)
	defer cancel()
	if r.by.kind != backend.Own { // a client's backend must stay as it is
		var err error
		if c, err = u.DialAt(ctx, chosen.Address, u.Own(), backend.Own, settings.Set{}, func(*backend.Conn) error { return nil }); err != nil {
			_ = abandoned(err)
			return
		}
		defer c.Quit()
	}
	u.sealRun(ctx, c)
}

// sealRun is the node's part. A lost backend fails the next check, and a run without a seal only costs its clients their sessions.
func (u *Upstream) sealRun(ctx context.Context, c *backend.Conn) {
	lacksSeal := func() (scanSeal, bool) {
		rows, _ := c.QueryIfAllowed(ctx, scansSQL)
		s, ok := parseScans(slices.Concat(rows...))
		return s, ok && !s.spells(c.Started)
	}
	last := u.unsealed.Load()
	if _, lacks := lacksSeal(); !lacks || last != nil && last.started == c.Started && time.Since(last.at) < resealInterval {
		return
	}
	if rows, _ := c.QueryIfAllowed(ctx, lockSealSQL); !slices.Equal(slices.Concat(rows...), []string{"t"}) {
		return
	}
	if s, lacks := lacksSeal(); lacks {
		index, scans := s.toSpell(c.Started)
		_, _ = c.Script(ctx, fmt.Sprintf(raiseSealSQL, sealedCatalogs[index], scans))
	}
	if _, lacks := lacksSeal(); lacks {
		u.unsealed.Store(&sealing{c.Started, time.Now()})
	}
	_, _ = c.Query(ctx, unlockSealSQL)
}

// sealing is a try at a scanSeal.
type sealing struct {
	started string
	at      time.Time
}

// seals are those of the last primary that a server has shown.
type seals struct {
	read    bool // the login may see the scans
	scans   scanSeal
	commits []commitSeal
}

func (q *questions) readSeals(sought []commitSeal) (s seals) {
	s.scans, s.read = parseScans(q.ask(scansSQL, len(s.scans)))
	for _, seal := range sought {
		if seal == (commitSeal{}) {
			continue
		}
		at := fmt.Sprintf(microsSQL, fmt.Sprintf("pg_xact_commit_timestamp('%d')", q.number(seal.xid)))
		if row := q.ask(backend.Alike+"SELECT CASE WHEN current_setting('track_commit_timestamp')::bool THEN "+at+" END", 1); row != nil && row[0] == seal.at {
			s.commits = append(s.commits, seal)
		}
	}
	return s
}
