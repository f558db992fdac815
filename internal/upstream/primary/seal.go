package primary

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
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

// scanSeal is how often each of sealedScans has been made. Statistics outlive only a clean shutdown, which loses no commit.
// So nodes raise one count until it spells the run, and a server that still has it descends from that shutdown.
// The other counts keep the seals of the two runs before, for nodes that have yet to look, and may have missed a short one.
type scanSeal [3]uint64

// sealedScans are of two catalogs and an index that are shared by all databases, readable by all roles, and hardly ever scanned.
var sealedScans = [...]string{"pg_shseclabel WHERE n > 0", "pg_replication_origin WHERE n > 0", "pg_replication_origin WHERE roident = n::oid"}

const (
	scansSQL = "SELECT pg_catalog.pg_stat_get_numscans(3592), pg_catalog.pg_stat_get_numscans(6000), pg_catalog.pg_stat_get_numscans(6001)" // by OID, which takes no lock

	// The lock lets one node at a time raise a count. The server publishes that between two transactions.
	lockSealSQL   = "SELECT pg_catalog.pg_try_advisory_lock(1885823841, 1936023916)"
	unlockSealSQL = "SELECT pg_catalog.pg_advisory_unlock(1885823841, 1936023916)"
	raiseSealSQL  = backend.Alike + `SET LOCAL lock_timeout = '100ms'; SET LOCAL enable_seqscan = off; SET LOCAL enable_indexscan = on;
SELECT count((SELECT ctid FROM %s LIMIT 1)), pg_stat_force_next_flush() FROM generate_series(1, (SELECT %d)) n`

	// sealValues weighs a stranger's chance of having the seal against the cost of a run's scans, 10 to 25 ms.
	sealValues = 3 << 13
	// resealInterval bounds the tries at a server that does not count, or forbids the scans.
	resealInterval = 10 * time.Second
	// sealWait bounds the wait for another node's seal, since that one may be frozen.
	sealWait = 200 * time.Millisecond
)

func sealOf(started string) uint64 {
	return 1 + uint64(crc32.ChecksumIEEE([]byte(started)))%(sealValues-1)
}

func (s scanSeal) spells(started string) bool {
	return slices.ContainsFunc(s[:], func(scans uint64) bool { return scans%sealValues == sealOf(started) })
}

// toSpell returns which count to raise for a run, and by how much. The higher a count, the later its seal.
func (s scanSeal) toSpell(started string) (index int, scans uint64) {
	index, above := slices.Index(s[:], slices.Min(s[:])), slices.Max(s[:])+1
	return index, above + (sealOf(started)+sealValues-above%sealValues)%sealValues - s[index]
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
// It fails if that has happened already. The node then stays with the run before, whose seal the next will have.
func (r *roll) sealAhead(ctx context.Context, chosen answer) (err error) {
	u, c := r.u, chosen.conn
	ctx, cancel := context.WithTimeout(ctx, u.Config().ConnectTimeout)
	defer cancel()
	if r.by.kind != backend.Own { // a client's backend must stay as it is
		c, err = u.DialAt(ctx, chosen.Address, u.Own(), backend.Own, settings.Set{}, func(*backend.Conn) error { return nil })
		if backend.IsLoginRefusal(err) {
			return nil
		} else if err != nil {
			return abandoned(err)
		}
		defer c.Quit()
	}
	for began := time.Now(); ; time.Sleep(leastInterval) {
		if busy, err := u.sealRun(ctx, c); !busy || time.Since(began) > sealWait {
			return err
		}
	}
}

// sealRun is the node's part, unless another is busy with it. Only a lost backend is an error: a run without a seal just costs its clients their sessions.
func (u *Upstream) sealRun(ctx context.Context, c *backend.Conn) (busy bool, err error) {
	ask := func(sql string) []string {
		rows, failure := c.QueryIfAllowed(ctx, sql)
		if _, refused := wire.Refusal(failure); !refused {
			err = cmp.Or(err, failure)
		}
		return slices.Concat(rows...)
	}
	lacksSeal := func() (scanSeal, bool) {
		s, ok := parseScans(ask(scansSQL))
		return s, ok && !s.spells(c.Started)
	}
	last := u.unsealed.Load()
	if _, lacks := lacksSeal(); !lacks || last != nil && last.started == c.Started && time.Since(last.at) < resealInterval {
		return false, err
	}
	if locked := ask(lockSealSQL); !slices.Equal(locked, []string{"t"}) {
		return locked != nil, err
	}
	if s, lacks := lacksSeal(); lacks {
		index, scans := s.toSpell(c.Started)
		_, _ = c.Script(ctx, fmt.Sprintf(raiseSealSQL, sealedScans[index], scans)) // the next look tells
	}
	if _, lacks := lacksSeal(); lacks {
		u.unsealed.Store(&sealing{c.Started, time.Now()})
	}
	ask(unlockSealSQL)
	return false, err
}

// sealing is a try at a scanSeal.
type sealing struct {
	started string
	at      time.Time
}

// seals are those of the last primary that a server has shown.
type seals struct {
	read     bool // the login may see the scans
	scans    scanSeal
	commits  []commitSeal
	snapshot string // one of the primary's, of which it has every commit, though not the whole log

	opening milestone // its own log and snapshot. Clients may commit ahead of its first check, and endedSQL needs one from before that
}

// endedSQL says whether each transaction that has ended between two snapshots has committed before the server's start.
// A seal alone does not show that: of two commits at once, the one that is later in the log may be noted first.
// A rollback cannot be told from a commit that is lost.
const endedSQL = backend.Alike + `SELECT NOT EXISTS (SELECT FROM CAST(%s AS pg_snapshot) earlier, CAST(%s AS pg_snapshot) later,
LATERAL (SELECT pg_snapshot_xip(earlier) UNION ALL
	SELECT generate_series(pg_snapshot_xmax(earlier)::text::int8, pg_snapshot_xmax(later)::text::int8 - 1)::text::xid8) AS ids (x)
WHERE pg_visible_in_snapshot(x, later) AND CASE WHEN pg_visible_in_snapshot(x, pg_current_snapshot())
	THEN pg_xact_status(x) = 'committed' AND pg_xact_commit_timestamp(x::xid) < pg_postmaster_start_time() END IS NOT TRUE)`

const openingSQL = "SELECT " + backend.LogEndSQL + " OPERATOR(pg_catalog.-) '0/0', s FROM pg_catalog.pg_current_snapshot() s"

// lastSeals returns those of the latest milestones that differ in that.
func lastSeals(milestones []milestone) (seals []commitSeal) {
	for _, m := range slices.Backward(milestones) {
		if len(seals) < 2 && !slices.Contains(seals, m.seal) {
			seals = append(seals, m.seal)
		}
	}
	return seals
}

// readSeals takes the primary's milestones, and where the server's recovery has ended.
func (q *questions) readSeals(milestones []milestone, resumed uint64) (s seals) {
	s.scans, s.read = parseScans(q.ask(scansSQL, len(s.scans)))
	if row := q.ask(openingSQL, 2); row != nil {
		s.opening = milestone{lsn: q.number(row[0]), snapshot: row[1]}
	}
	for _, seal := range lastSeals(milestones) {
		if seal == (commitSeal{}) {
			continue
		}
		at := fmt.Sprintf(microsSQL, fmt.Sprintf("pg_xact_commit_timestamp('%d')", q.number(seal.xid)))
		if row := q.ask(backend.Alike+"SELECT CASE WHEN current_setting('track_commit_timestamp')::bool THEN "+at+" END", 1); row != nil && row[0] == seal.at {
			s.commits = append(s.commits, seal)
		}
	}
	if i := slices.IndexFunc(milestones, func(m milestone) bool { return m.lsn > resumed }); i > 0 {
		whole, last := milestones[i-1], milestones[len(milestones)-1]
		if whole.snapshot != "" && slices.Contains(s.commits, last.seal) &&
			slices.Equal(q.ask(fmt.Sprintf(endedSQL, sqltext.QuoteLiteral(whole.snapshot), sqltext.QuoteLiteral(last.snapshot)), 1), []string{"t"}) {
			s.snapshot = last.snapshot
		}
	}
	return s
}
