package workload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Batcher writes rows in the cheapest batched form that their tables' statements allow: binary COPY, or
// for a statement with ON CONFLICT a prepared insert of many rows.
type Batcher struct {
	w        *Workload
	conn     *pgx.Conn
	size     int
	pending  []batch  // by table
	prepared []string // the tables whose insert is prepared
	data     []byte
}

type batch struct {
	rows   []Row
	folded int // additions to a counter that rows already has
}

// NewBatcher returns a Batcher that sends size rows at a time.
func (w *Workload) NewBatcher(conn *pgx.Conn, size int) *Batcher {
	return &Batcher{w: w, conn: conn, size: size, pending: make([]batch, w.Tables)}
}

// Add takes a row with a new key, and returns the number of rows that it committed.
func (b *Batcher) Add(ctx context.Context, r Row) (int, error) {
	p := &b.pending[r.Table]
	if b.w.Conflict(r.Table) == Count && slices.ContainsFunc(p.rows, func(other Row) bool { return other.Workflow == r.Workflow }) {
		p.folded++
		return 0, nil
	}
	if p.rows = append(p.rows, r); len(p.rows) < b.size {
		return 0, nil
	}
	return b.send(ctx, r.Table)
}

func (b *Batcher) send(ctx context.Context, table int32) (int, error) {
	t, p := &b.w.tables[table], b.pending[table]
	b.pending[table] = batch{rows: p.rows[:0]}
	if t.lockOrder != nil { // or two batches could deadlock
		slices.SortFunc(p.rows, func(x, y Row) int { return cmp.Compare(t.lockOrder(&x), t.lockOrder(&y)) })
	}
	if b.w.Form == dequeueForm {
		return b.dequeue(ctx, t, p.rows)
	}
	if t.conflict <= Reject && !t.textOnly {
		return len(p.rows), b.copy(ctx, t, p.rows)
	}
	return len(p.rows) + p.folded, b.insert(ctx, t, p.rows)
}

func (b *Batcher) copy(ctx context.Context, t *table, rows []Row) error {
	b.data = append(b.data[:0], "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"...)
	for i := range rows {
		b.data = b.w.AppendTuple(b.data, &rows[i])
	}
	b.data = append(b.data, 0xff, 0xff)
	_, err := b.conn.PgConn().CopyFrom(ctx, bytes.NewReader(b.data), fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", t.name, t.columnList("")))
	return err
}

func (b *Batcher) insert(ctx context.Context, t *table, rows []Row) error {
	if t.conflict == Count { // or two batches could deadlock
		slices.SortFunc(rows, func(x, y Row) int { return cmp.Compare(x.Workflow, y.Workflow) })
	}
	if !slices.Contains(b.prepared, t.name) {
		if _, err := b.conn.PgConn().Prepare(ctx, t.name, t.batchSQL(len(rows)), nil); err != nil {
			return err
		}
		b.prepared = append(b.prepared, t.name)
	}
	format := wire.Binary
	if t.textOnly {
		format = wire.Text
	}
	b.data = binary.BigEndian.AppendUint16(b.data[:0], uint16(len(rows)*len(t.columns)))
	for i := range rows {
		for c := range t.columns {
			b.data = t.columns[c].appendValue(b.data, b.w, &rows[i], format)
		}
	}
	values, err := wire.DecodeDataRow(nil, b.data) // which has the layout of parameters
	if err != nil {
		return err
	}
	_, err = b.conn.PgConn().ExecPrepared(ctx, t.name, values, []int16{format}, nil).Close()
	return err
}

func (t *table) batchSQL(rows int) string {
	tuples, params := make([]string, rows), make([]string, len(t.columns))
	for i := range tuples {
		for c := range params {
			params[c] = fmt.Sprint("$", i*len(params)+c+1)
		}
		tuples[i] = "(" + strings.Join(params, ", ") + ")"
	}
	sql := fmt.Sprintf("INSERT INTO %s (%s) VALUES %s %s", t.name, t.columnList(""), strings.Join(tuples, ", "), cmp.Or(t.batchClause, t.clause))
	return expand(sql, t.name)
}

func (b *Batcher) dequeue(ctx context.Context, t *table, rows []Row) (int, error) {
	ids := make([]int64, len(rows))
	for i := range rows {
		ids[i] = queuedID(&rows[i])
	}
	tag, err := b.conn.Exec(ctx, "DELETE FROM "+t.name+"_queue WHERE id = ANY ($1)", ids)
	return int(tag.RowsAffected()), err
}
