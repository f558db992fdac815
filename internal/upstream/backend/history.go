package backend

import (
	"context"
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A server that was restored, or a standby that was promoted without the latest commits, gives out their object IDs again.
// Drivers keep such IDs for as long as they are connected, so no client may outlive that.

// position is a place in a cluster's history. It is zero if the server does not tell.
type position struct {
	lsn uint64
	xid uint64 // the first that had not finished
}

// lacks reports whether a server that resumed at p has lost transactions from before other.
// The log alone grows without any, and a checkpoint may be older than the end of a recovery.
func (p position) lacks(other position) bool {
	return p != position{} && p.lsn < other.lsn && p.xid < other.xid
}

// history follows the primary's commits from one health check to the next.
type history struct {
	kept    position // a synchronous standby has this much too
	flushed uint64   // at the latest check
	rewinds uint64   // how many primaries have lacked what was kept
}

const (
	// resumedSQL is where a server's last recovery ended, or else where it was shut down.
	resumedSQL = alike + `SELECT COALESCE(pg_last_wal_replay_lsn(), checkpoint_lsn) - '0/0',
(split_part(next_xid, ':', 1)::int8 << 32) + split_part(next_xid, ':', 2)::int8 FROM pg_control_checkpoint()`

	// progressSQL also says whether no transaction that has written is still open, as one is that waits for a standby.
	progressSQL = `SELECT lsn OPERATOR(pg_catalog.-) '0/0', xmax, pg_catalog.age(xmin::pg_catalog.xid) OPERATOR(pg_catalog.=) 0
FROM pg_catalog.pg_current_wal_flush_lsn() lsn, pg_catalog.pg_current_snapshot() s,
pg_catalog.pg_snapshot_xmin(s) xmin, pg_catalog.pg_snapshot_xmax(s) xmax`
)

func readPosition(rows [][]string) (p position, err error) {
	if len(rows) != 1 || len(rows[0]) < 2 {
		return p, errShape
	}
	if p.lsn, err = strconv.ParseUint(rows[0][0], 10, 64); err == nil {
		p.xid, err = strconv.ParseUint(rows[0][1], 10, 64)
	}
	return p, err
}

func (c *Conn) readResumed() error {
	rows, err := c.script(resumedSQL)
	if _, withheld := wire.Refusal(err); withheld {
		return nil
	} else if err == nil {
		c.resumed, err = readPosition(rows)
	}
	return err
}

// resume takes the first backend of a new primary, and reports whether that has lost commits.
func (h *history) resume(c *Conn) (rewound bool) {
	rewound = c.resumed.lacks(h.kept)
	if h.flushed = 0; rewound {
		h.kept = position{}
		h.rewinds++
	}
	return rewound
}

// advance takes what a check has read. While writers are at work, only the log up to the check before is sure to be acknowledged.
func (h *history) advance(now position, quiet bool) {
	switch {
	case quiet:
		h.kept = now
	case now.xid > h.kept.xid:
		h.kept = position{max(h.kept.lsn, h.flushed), now.xid}
	}
	h.flushed = now.lsn
}

// followHistory is the health check's part.
func (u *Upstream) followHistory(ctx context.Context, c *Conn) error {
	if c.hidesProgress {
		return nil
	}
	rows, err := c.QueryPrepared(ctx, progressSQL)
	if _, c.hidesProgress = wire.Refusal(err); c.hidesProgress {
		return nil
	} else if err != nil {
		return err
	}
	now, err := readPosition(rows)
	u.mu.Lock()
	defer u.mu.Unlock()
	if err == nil && c.Generation == u.Generation() {
		u.history.advance(now, rows[0][len(rows[0])-1] == "t")
	}
	return err
}
