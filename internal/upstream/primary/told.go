package primary

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A client stays across a failover if the successor has all that it was told. That a commit has waited for a standby does not show so:
// others can see one that has not, and the standby that has answered may be another. So the successor itself is asked.

// Told bounds the commits of which a client may have learnt. Its zero value is none. It is safe for concurrent use.
type Told struct {
	mu       sync.Mutex
	bookmark backend.Bookmark
	marked   Moment // when it got that
	unmarked Moment // by when the node had all else that it has been told since
	drew     Moment // when it last may have drawn from a sequence, outside a flush
	unlogged bool   // it has had rows of an unlogged relation, or has stored some
}

// UpTo takes a reply whose bookmark covers all earlier ones too.
func (t *Told) UpTo(b backend.Bookmark, now Moment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bookmark, t.marked, t.unmarked, t.unlogged = b, now, 0, t.unlogged || b.Unlogged
}

// AsOf takes a reply that has no bookmark, and the moment by which the node had its contents.
func (t *Told) AsOf(m Moment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unmarked = max(t.unmarked, m)
}

// Drew takes a reply that may have a sequence's value. That can rest on what a transaction has logged which has not committed.
func (t *Told) Drew(now Moment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drew = now
}

// MetUnlogged takes a reply that may be about an unlogged relation.
func (t *Told) MetUnlogged() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unlogged = true
}

// Clear says that the replies so far have told of no commit.
func (t *Told) Clear() { t.UpTo(backend.Bookmark{}, 0) }

func (t *Told) last() backend.Bookmark {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.bookmark
}

// Heritage is how much of a primary's history another server is known to have.
type Heritage struct {
	LSN     uint64 // the log up to here
	Horizon uint64 // the end of every transaction before this one
}

// has reports whether that includes all that could be seen at an end of the log and a horizon, of which either may be zero.
func (h Heritage) has(lsn, horizon uint64) bool {
	return 0 < lsn && lsn <= h.LSN || horizon != 0 && h.Horizon != 0 && int32(uint32(h.Horizon-horizon)) >= 0 // as the server compares IDs
}

// Doubt says which replies may have told of a commit that a new primary lacks. Its zero value is none.
type Doubt struct {
	since      Moment          // it has all commits from before this
	drawsSince Moment          // and all the log from before this
	shared     Heritage        // and this
	commits    map[uint64]bool // and the commits of these transactions
	inPlace    bool            // or all that was on the primary's disk
	empties    bool            // it has emptied the unlogged relations, as each recovery does
}

// Covers reports whether a client may have had such a reply.
func (d Doubt) Covers(t *Told) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	since := d.since
	if t.drew >= d.drawsSince {
		since = d.drawsSince
	}
	return d.empties && t.unlogged || since != 0 && (t.unmarked >= since || t.marked >= since && !d.has(t.bookmark))
}

func (d Doubt) has(b backend.Bookmark) bool {
	return d.inPlace && b.Durable || d.shared.has(b.LSN, b.Horizon) && (b.XID == 0 || d.commits[b.XID])
}

// SetAudience names a function that returns what each client was told. It must come before the first dial.
func (u *Upstream) SetAudience(audience func() []*Told) { u.audience = audience }

// committedSQL adds the latest transactions, whose replies may still be on their way through the node.
// It leaves out the IDs that none has had yet, for which the server would raise an error.
const committedSQL = backend.Alike + `SET LOCAL exit_on_error = off; SELECT x FROM CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS int8) horizon,
unnest('{%s}'::int8[] || ARRAY(SELECT generate_series(greatest(3, horizon - 4096), horizon))) x
WHERE CASE WHEN x < horizon THEN pg_xact_status(x::text::xid8) = 'committed' END`

// askCommits returns which of the transactions in clients' bookmarks a successor has committed, given how much of the log it shares.
// Each has written ahead of its bookmark, so a server that has that much gives its ID to no other. After an error there are none.
func (u *Upstream) askCommits(ctx context.Context, successor *backend.Conn, shared uint64) map[uint64]bool {
	var xids []uint64
	for _, t := range u.audience() {
		if b := t.last(); b.XID != 0 && b.LSN <= shared {
			xids = append(xids, b.XID)
		}
	}
	slices.Sort(xids)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), u.Config().ConnectTimeout)
	defer cancel()
	rows, _ := successor.Insist(ctx, fmt.Sprintf(committedSQL, joinIDs(slices.Compact(xids))))
	commits := make(map[uint64]bool, len(rows))
	for _, text := range slices.Concat(rows...) {
		xid, _ := strconv.ParseUint(text, 10, 64)
		commits[xid] = true
	}
	return commits
}
