package flush

import (
	"encoding/binary"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A transaction's rows and errors go to their clients with a backend.Bookmark. One that may commit reads that ahead of its commit,
// with its own ID: a position from behind would include others' commits, which may never reach the standby.

var bookmark = Statement{SQL: "SELECT " + backend.LogEndSQL + ", " + backend.HorizonSQL + ", pg_catalog.pg_current_xact_id_if_assigned()"}

// takeBookmark must follow a transaction's rows.
func (p *program) takeBookmark() {
	if p.backend.conn.TakesBookmarks() {
		p.query(&bookmark, step{role: forBookmark, onRow: readBookmark})
	}
}

func readBookmark(p *program, _ *step) error {
	v := p.values
	if len(v) != 3 || len(v[0]) != 8 || len(v[1]) != 4 || v[2] != nil && len(v[2]) != 8 {
		return errMismatch
	}
	b := &p.current.bookmark
	if b.LSN = binary.BigEndian.Uint64(v[0]); v[2] != nil {
		b.XID = binary.BigEndian.Uint64(v[2])
	} else {
		b.Horizon = backend.HorizonOf(int32(binary.BigEndian.Uint32(v[1])))
	}
	return nil
}

// bookmarkOf returns that which a transaction has taken. committed says that it has had rows, and is durable.
func (b *Backend) bookmarkOf(end ending, committed bool) backend.Bookmark {
	mark := b.Run()
	mark.LSN, mark.XID, mark.Horizon, mark.Durable = end.bookmark.LSN, end.bookmark.XID, end.bookmark.Horizon, committed
	return mark
}

// MeetsUnlogged reports whether a row that has run may have used an unlogged table.
func (r *Row) MeetsUnlogged() bool {
	return r.Bookmark.Generation != 0 && r.table().facts.MeetsUnlogged
}
