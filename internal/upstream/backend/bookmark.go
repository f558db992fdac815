package backend

import (
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Bookmark says how much of the log a server needs, to have all that a transaction and every earlier one has seen or done.
// By that a client outlives a failover; see journal/evidence-for-staying.md.
type Bookmark struct {
	Generation  uint64 // of the primary; zero if no backend has given it
	RecoveredTo uint64 // see Conn.RecoveredTo
	LSN         uint64 // LogEndSQL, read behind the transaction's statements; zero if there is none
	XID         uint64 // the transaction's, if it has written and LSN was read ahead of its commit
	Horizon     uint64 // otherwise a HorizonOf, or zero
	Durable     bool   // the transaction has committed, so the primary's own disk has all of that
	Unlogged    bool   // it may have used a relation that no log covers
}

const (
	// LogEndSQL includes what is not on the disk yet, since a commit can be seen before that.
	LogEndSQL = "pg_catalog.pg_current_wal_insert_lsn()"
	// HorizonSQL gives the next transaction ID, for HorizonOf. It serves on a quiet server, whose reads log what no standby gets for seconds.
	// The open transactions count, since a sequence's values can rest on what one has logged. Only a transaction's first call of age is up to date.
	HorizonSQL = "pg_catalog.age('3'::pg_catalog.xid)"
)

// HorizonOf returns a number that is not zero, and whose lower half is that ID.
func HorizonOf(age int32) uint64 { return 1<<32 | uint64(uint32(age)+3) }

// WantBookmarks says that the primary has a standby, which could show that it has them.
func (d *Dialer) WantBookmarks() { d.commits.bookmarks.Store(true) }

// TakesBookmarks reports whether c's transactions should read those.
func (c *Conn) TakesBookmarks() bool {
	return !c.noBookmarks && c.commits != nil && c.commits.bookmarks.Load()
}

// NoteBookmarkError takes the error of a statement that reads them. If the server withholds one, c does not ask again.
func (c *Conn) NoteBookmarkError(err error) {
	if e, refused := wire.Refusal(err); refused && (e.Class() == "42" || e.Class() == "0A" || e.Code == "55000") {
		c.noBookmarks = true
	}
}

// Bookmark takes the texts of LogEndSQL and HorizonSQL, which may be empty.
func (c *Conn) Bookmark(lsn, horizon string) Bookmark {
	b := Bookmark{Generation: c.Generation, RecoveredTo: c.RecoveredTo(), LSN: parseLSN(lsn)}
	if horizon == "" {
		return b
	} else if age, err := strconv.ParseInt(horizon, 10, 32); err == nil {
		b.Horizon = HorizonOf(int32(age))
	}
	return b
}

// parseLSN returns 0 for any other text.
func parseLSN(text string) uint64 {
	if upper, lower, ok := strings.Cut(text, "/"); ok {
		high, highErr := strconv.ParseUint(upper, 16, 32)
		if low, err := strconv.ParseUint(lower, 16, 32); err == nil && highErr == nil {
			return high<<32 | low
		}
	}
	return 0
}
