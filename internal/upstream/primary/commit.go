package primary

import (
	"cmp"
	"context"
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

// Commit is one transaction's. Its zero value is none.
type Commit struct {
	Position        // the log up to here has it; the LSN is 0 if that is not known
	After    uint64 // a log that ends here does not
	Horizon  uint64 `json:"XID"` // one past its transaction's ID; 0 if that is not known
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
	case c.LSN != 0 && end.LSN >= c.LSN && (r.Timeline <= c.Timeline+1 || c.Timeline == 0): // or it has left another's history there
		return false
	case end.LSN <= c.After:
		return true
	}
	if outcome := r.Outcomes.of(c.Horizon - 1); outcome != untold {
		return outcome != committed
	}
	return end.LSN < c.LSN && end.XID < c.Horizon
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

// mostEnded bounds the transactions among which a health check seeks the latest commit.
const mostEnded = 256

// endedBetween returns the transactions that have ended from one snapshot's text to another's, the latest first. The earlier may be empty.
func endedBetween(earlier, later string) (ended []uint64) {
	from, wereOpen := parseSnapshot(earlier)
	to, open := parseSnapshot(later)
	add := func(xid uint64) {
		if _, isOpen := slices.BinarySearch(open, xid); !isOpen {
			ended = append(ended, xid)
		}
	}
	for xid := to; xid > max(from, 3) && len(ended) < mostEnded; xid-- {
		add(xid - 1)
	}
	for _, xid := range slices.Backward(wereOpen) {
		add(xid)
	}
	return ended
}

func parseSnapshot(text string) (xmax uint64, open []uint64) {
	for i, field := range strings.FieldsFunc(text, func(r rune) bool { return r == ':' || r == ',' }) {
		if xid, _ := strconv.ParseUint(field, 10, 64); i == 1 {
			xmax = xid
		} else if i > 1 {
			open = append(open, xid)
		}
	}
	return xmax, open
}

const firstCommitSQL = `SELECT (SELECT x FROM pg_catalog.unnest($1::pg_catalog.xid8[]) x WHERE pg_catalog.texteq(pg_catalog.pg_xact_status(x), 'committed') LIMIT 1),
pg_catalog.pg_current_wal_flush_lsn() OPERATOR(pg_catalog.-) '0/0'`

// firstCommit returns that of some transactions which had ended when the disk had so much of the log. If the server does not tell, each counts as one.
func firstCommit(ctx context.Context, c *backend.Conn, ended []uint64, flushed uint64) (first Commit, _ error) {
	if len(ended) == 0 {
		return first, nil
	}
	rows, err := c.QueryIfAllowed(ctx, firstCommitSQL, "{"+joinIDs(ended)+"}")
	if rows == nil {
		return Commit{Position: Position{LSN: flushed}, Horizon: ended[0] + 1}, err
	}
	var q questions
	if row := rows[0]; row[0] != "" {
		first.LSN, first.Horizon = q.number(row[1]), q.number(row[0])+1
	}
	return first, q.err
}

func joinIDs(xids []uint64) string {
	texts := make([]string, len(xids))
	for i, xid := range xids {
		texts[i] = strconv.FormatUint(xid, 10)
	}
	return strings.Join(texts, ",")
}
