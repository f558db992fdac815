package primary

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Whether a server lacks rows is a question about commits. The log and the transaction IDs also grow by rollbacks, by open
// transactions, and by commits that still wait for a standby, and none of those has been promised to anyone.

// Position is a place in a cluster's log. Past a promotion each timeline has its own.
type Position struct {
	Timeline uint64 // or 0, if the server does not tell
	LSN      uint64
}

// reaches reports whether a log that ends at p includes other.
func (p Position) reaches(other Position) bool {
	return p.Timeline == other.Timeline && p.LSN >= other.LSN
}

// Commit is one transaction's, or all that a check has found. Its zero value is none.
type Commit struct {
	Position        // the log up to here has it; the LSN is 0 if that is not known
	After    uint64 // a log that ends here does not
	Horizon  uint64 `json:"XID"` // one past its transaction's ID; 0 if that is not known

	// An earlier ID may commit later, so all count.
	Beside string `json:",omitempty"` // the other IDs; see joinIDs
	Whole  bool   `json:",omitempty"` // they were too many, so only the log up to the Position will do
}

// floor returns how much of the log a server with the commit has, roughly.
func (c Commit) floor() uint64 { return cmp.Or(c.After, c.LSN) }

// lacks reports whether a server that takes writes has begun its history without a commit.
// Where the log's length does not tell, the transaction's outcome does. By itself that could be a namesake's.
func (r Report) lacks(c Commit) bool {
	end := r.Resumed
	switch {
	case end == Resumption{}:
		return false
	case end.Clean:
		return end.XID < c.Horizon || c.LSN == 0 && c.Horizon != 0 && r.Outcomes.of(c.Horizon-1) == aborted // no crash loses a flush's
	case c.Horizon == 0: // its position may never have reached the primary's own disk
		return r.Timeline > c.Timeline && end.LSN < c.LSN
	case c.LSN != 0 && max(end.LSN, r.Fragment) >= c.LSN && (r.Timeline <= c.Timeline+1 || c.Timeline == 0): // or it has left another's history there
		return false
	case end.LSN <= c.After, c.Whole && end.LSN < c.LSN:
		return true
	}
	return slices.ContainsFunc(c.ids(), func(xid uint64) bool {
		if outcome := cmp.Or(r.Recalled[xid], r.Outcomes.of(xid)); outcome != untold {
			return outcome != committed
		}
		return end.LSN < c.LSN && (end.XID <= xid || r.Outcomes.Next != 0)
	})
}

func (c Commit) ids() []uint64 {
	if c.Horizon == 0 {
		return nil
	}
	return append(splitIDs(c.Beside), c.Horizon-1)
}

// outcome is the first letter of what pg_xact_status says.
type outcome byte

const (
	committed  outcome = 'c'
	inProgress outcome = 'i'
	aborted    outcome = 'a' // or it has not begun
	untold     outcome = '?'
)

// Outcomes is how a server's latest transactions stand. It is zero if the server does not tell.
type Outcomes struct {
	Next   uint64 // the first ID that it has not given out
	Latest string // an outcome for each of those before
}

const outcomesSQL = backend.Alike + `SELECT next, (SELECT string_agg(COALESCE(left(pg_xact_status(x::text::xid8), 1), '?'), '' ORDER BY x) FROM generate_series(greatest(3, next - 1024), next - 1) x)
FROM pg_snapshot_xmax(pg_current_snapshot()) xmax, LATERAL (SELECT xmax::text::int8 + age(xmax::xid)) ids (next)`

func parseOutcomes(row []string) (o Outcomes) {
	if len(row) == 2 {
		o.Next, _ = strconv.ParseUint(row[0], 10, 64)
		o.Latest = row[1]
	}
	return o
}

func (o Outcomes) first() uint64 { return o.Next - uint64(len(o.Latest)) }

func (o Outcomes) of(xid uint64) outcome {
	switch {
	case o.Next == 0 || xid < o.first():
		return untold
	case xid >= o.Next:
		return aborted
	}
	return outcome(o.Latest[xid-o.first()])
}

// exceed reports whether they have a commit that others, which were read later, lack. One that waits for a standby is still in progress on its primary.
func (o Outcomes) exceed(others Outcomes) bool {
	for xid := o.first(); xid < o.Next; xid++ {
		if o.of(xid) == committed && others.of(xid) == aborted {
			return true
		}
	}
	return false
}

const recallSQL = backend.Alike + `SELECT string_agg(COALESCE(left(pg_xact_status(x::text::xid8), 1), '?'), '' ORDER BY n) FROM unnest('{%s}'::int8[]) WITH ORDINALITY ids (x, n)`

// recall returns the outcomes of those transactions that are older than the latest.
func (q *questions) recall(latest Outcomes, xids []uint64) (outcomes map[uint64]outcome) {
	if xids = slices.DeleteFunc(xids, func(xid uint64) bool { return xid >= latest.first() }); len(xids) == 0 {
		return nil
	}
	if row := q.ask(fmt.Sprintf(recallSQL, joinIDs(xids)), 1); row != nil && len(row[0]) == len(xids) {
		for i, xid := range xids {
			put(&outcomes, xid, outcome(row[0][i]))
		}
	}
	return outcomes
}

const (
	mostEnded   = 1 << 16 // of the IDs between two snapshots
	mostCommits = 256     // that a health check seeks among those
)

// endings are the transactions that have ended from one snapshot to another.
type endings struct {
	older []uint64 // were open at the first
	newer []uint64 // the latest first
	more  bool     // some are left out
}

// endedBetween takes their texts. Without an earlier one it returns the latest few.
func endedBetween(earlier, later string) (e endings) {
	from, wereOpen := parseSnapshot(earlier)
	to, open := parseSnapshot(later)
	isOpen := func(xid uint64) bool { _, found := slices.BinarySearch(open, xid); return found }
	if earlier == "" {
		from = to - min(to, mostCommits)
	}
	for ; to > max(from, 3) && len(e.newer) < mostEnded; to-- {
		if !isOpen(to - 1) {
			e.newer = append(e.newer, to-1)
		}
	}
	e.older, e.more = slices.DeleteFunc(wereOpen, isOpen), to > max(from, 3)
	return e
}

func parseSnapshot(text string) (xmax uint64, open []uint64) {
	if ids := splitIDs(text); len(ids) > 1 {
		return ids[1], ids[2:]
	}
	return 0, nil
}

// commit returns those that have committed. sift picks them from some, and tells how far the log goes.
func (e endings) commit(sift func([]uint64) (_ []uint64, lsn uint64)) (c Commit) {
	var found []uint64
	for len(e.older)+len(e.newer) > 0 && len(found) < mostCommits {
		n := min(len(e.newer), mostCommits)
		some, lsn := sift(slices.Concat(e.older, e.newer[:n]))
		found, c.LSN, e.older, e.newer = append(found, some...), lsn, nil, e.newer[n:]
	}
	if c.Whole = e.more || len(e.newer) > 0; len(found) > 0 {
		slices.Sort(found)
		c.Horizon, c.Beside = found[len(found)-1]+1, joinIDs(found[:len(found)-1])
	} else if !c.Whole {
		return Commit{}
	}
	return c
}

const commitsSQL = `SELECT pg_catalog.array_to_string(ARRAY(SELECT x FROM pg_catalog.unnest($1::pg_catalog.xid8[]) x WHERE pg_catalog.texteq(pg_catalog.pg_xact_status(x), 'committed')), ','),
pg_catalog.pg_current_wal_flush_lsn() OPERATOR(pg_catalog.-) '0/0'`

// readCommit takes transactions which had ended when the disk had so much of the log. If the server does not tell, each counts as one.
func readCommit(ctx context.Context, c *backend.Conn, ended endings, flushed uint64) (Commit, error) {
	var q questions
	commit := ended.commit(func(xids []uint64) ([]uint64, uint64) {
		rows, err := c.QueryIfAllowed(ctx, commitsSQL, "{"+joinIDs(xids)+"}")
		if q.err = cmp.Or(q.err, err); rows == nil {
			return xids, flushed
		}
		return splitIDs(rows[0][0]), q.number(rows[0][1])
	})
	return commit, q.err
}

func splitIDs(text string) (xids []uint64) {
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ':' || r == ',' }) {
		xid, _ := strconv.ParseUint(field, 10, 64)
		xids = append(xids, xid)
	}
	return xids
}

func joinIDs(xids []uint64) string {
	texts := make([]string, len(xids))
	for i, xid := range xids {
		texts[i] = strconv.FormatUint(xid, 10)
	}
	return strings.Join(texts, ",")
}
