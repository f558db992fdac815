package barrier

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

func (b *Barrier) mark(ctx context.Context, _ *round) error {
	return b.pool.WithOwn(context.WithoutCancel(ctx), func(ctx context.Context, conn *backend.Conn) error { return conn.TakeMark(ctx) })
}

// lookSQL takes snapshots. With no standby, it says whether the disk has the whole log. With one, it returns the place of each
// snapshot since which nothing has committed. That is the rule while the standby is away, since a commit that waits counts as in progress.
const lookSQL = `SELECT 0::pg_catalog.int8, CASE WHEN pg_catalog.pg_is_in_recovery() THEN true
  ELSE pg_catalog.pg_lsn_le(pg_catalog.pg_current_wal_insert_lsn(), pg_catalog.pg_current_wal_flush_lsn()) END
WHERE NOT ` + backend.StandbySQL + `
UNION ALL SELECT place, NULL FROM pg_catalog.unnest(pg_catalog.string_to_array($1, ' ')::pg_catalog.pg_snapshot[]) WITH ORDINALITY marks (mark, place),
LATERAL (SELECT pg_catalog.pg_snapshot_xmax(mark)::pg_catalog.text::pg_catalog.int8,
  pg_catalog.int8mi(pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::pg_catalog.text::pg_catalog.int8, 1)) since (first, latest)
WHERE CASE WHEN ` + backend.StandbySQL + ` AND pg_catalog.int8lt(pg_catalog.int8mi(latest, first), 100000) THEN NOT EXISTS (
  SELECT FROM (SELECT pg_catalog.pg_snapshot_xip(mark) UNION ALL SELECT pg_catalog.generate_series(first, latest)::pg_catalog.text::pg_catalog.xid8) ended (id)
  WHERE pg_catalog.textne(pg_catalog.pg_xact_status(id), 'committed') IS NOT TRUE) END`

// endSQL adds the end of the log, as a negative place.
const endSQL = " UNION ALL SELECT ('0/0' OPERATOR(pg_catalog.-) " + backend.LogEndSQL + ")::pg_catalog.int8, NULL"

func (b *Barrier) look(ctx context.Context, r *round) error {
	return b.pool.WithOwn(context.WithoutCancel(ctx), func(ctx context.Context, conn *backend.Conn) error {
		// A server that has crashed hands out IDs again.
		marks := slices.DeleteFunc(slices.Clone(r.marks), func(m *backend.Mark) bool { return !conn.Witnesses(m.Run, m.At) })
		snapshots := make([]string, len(marks))
		for i, m := range marks {
			snapshots[i] = m.Snapshot
		}
		sql := lookSQL
		if conn.TakesBookmarks() {
			sql += endSQL
		}
		rows, err := conn.QueryPrepared(ctx, sql, strings.Join(snapshots, " "))
		conn.NoteBookmarkError(err)
		r.conn = conn
		for _, row := range rows {
			switch place, _ := strconv.ParseInt(row[0], 10, 64); {
			case place > 0:
				r.quiet = append(r.quiet, marks[place-1])
			case place < 0:
				r.end = uint64(-place)
			default:
				r.alone, r.flushed = true, row[1] == "t"
			}
		}
		return err
	})
}

// readEnd is for a commit that no look has gone before.
func readEnd(ctx context.Context, conn *backend.Conn) uint64 {
	if rows, _ := conn.Script(ctx, "SELECT "+backend.LogEndSQL); len(rows) == 1 {
		return conn.Bookmark(rows[0][0], "").LSN
	}
	return 0
}

const onlyReadsSQL = `SELECT WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_lock_status()
WHERE pg_catalog.int4eq(pid, $1) AND pg_catalog.texteq(mode, 'RowExclusiveLock'))`

// OnlyReads reports whether conn's open transaction has meant to write to no table, as an insert does even if it skips its rows.
// It copies the server's lock table.
func (b *Barrier) OnlyReads(ctx context.Context, conn *backend.Conn) (only bool) {
	_ = b.pool.WithOwn(ctx, func(ctx context.Context, own *backend.Conn) error { // a failure is no proof
		rows, err := own.QueryPrepared(ctx, onlyReadsSQL, strconv.FormatUint(uint64(conn.PID), 10))
		only = len(rows) == 1 && own.Generation == conn.Generation
		return err
	})
	return only
}
