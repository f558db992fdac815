package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgcarpool/internal/bench/workload"
	"pgcarpool/internal/wire"
)

// slice is a part of a table that one query reads.
type slice struct {
	table int
	where string
}

// scan reads every stored row, on several connections.
func (a *auditor) scan(ctx context.Context, url string) error {
	slices := make(chan slice)
	group, ctx := errgroup.WithContext(ctx)
	for range min(8, runtime.GOMAXPROCS(0)) {
		group.Go(func() error {
			return workload.WithConn(ctx, url, func(conn *pgx.Conn) error {
				for s := range slices {
					if err := a.scanSlice(ctx, conn, s); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	group.Go(func() error {
		defer close(slices)
		return workload.WithConn(ctx, url, func(conn *pgx.Conn) error {
			for table := range a.workload.Tables {
				conditions, err := a.divide(ctx, conn, table)
				if err != nil {
					return err
				}
				for _, where := range conditions {
					select {
					case slices <- slice{table, where}:
					case <-ctx.Done():
						return ctx.Err()
					}
				}
			}
			return nil
		})
	})
	return group.Wait()
}

// divide returns conditions that split a table's new rows: by page, or by ID if it has old rows too.
func (a *auditor) divide(ctx context.Context, conn *pgx.Conn, table int) ([]string, error) {
	name := a.workload.Table(table)
	low, step := int64(0), int64(4096)
	condition := "ctid >= '(%d,0)' AND ctid < '(%d,0)'"
	bound := `SELECT max(pg_relation_size(oid)) / current_setting('block_size')::int FROM pg_class
		WHERE oid = '` + name + `'::regclass OR oid IN (SELECT relid FROM pg_partition_tree('` + name + `'))`
	if a.workload.Floor > 0 {
		low, step = a.workload.Floor+1, 100_000
		condition, bound = "id >= %d AND id < %d", "SELECT max(id) FROM "+name
	}
	var high int64
	if err := conn.QueryRow(ctx, bound, pgx.QueryExecModeExec).Scan(&high); err != nil {
		return nil, err
	}
	var conditions []string
	for ; low <= high; low += step {
		conditions = append(conditions, fmt.Sprintf(condition, low, low+step))
	}
	return conditions, nil
}

func (a *auditor) scanSlice(ctx context.Context, conn *pgx.Conn, s slice) error {
	var counts Report
	var buffers scanBuffers
	sql := a.workload.ScanSQL(s.table) + " WHERE " + s.where
	result := conn.PgConn().ExecParams(ctx, sql, nil, nil, nil, []int16{pgx.BinaryFormatCode})
	for result.NextRow() {
		values := result.Values()
		a.noteStored(s.table, int64(binary.BigEndian.Uint64(values[0])), values[1:], &buffers)
		counts.Stored++
	}
	a.report.Add(&counts)
	_, err := result.Close()
	return err
}

// scanBuffers are reused from row to row.
type scanBuffers struct {
	row         workload.Row
	sent, found []byte
}

// noteStored ties a stored row to its attempt. Value is its ID or count.
func (a *auditor) noteStored(table int, value int64, columns [][]byte, b *scanBuffers) {
	token, ok := a.workload.TokenOf(columns)
	if ok && token.Client() < len(a.clients) && a.clients[token.Client()].Client == nil {
		return
	}
	if !ok || token.Client() >= len(a.clients) || token.Index() >= len(a.clients[token.Client()].stored) {
		a.report.violate(Phantom, token, "no client sent row %d", value)
		return
	}
	c := &a.clients[token.Client()]
	if !atomic.CompareAndSwapInt64(&c.stored[token.Index()], 0, value) {
		a.report.violate(Duplicated, token, "stored again as row %d", value)
	}

	b.row = a.workload.Row(token, c.Attempts[token.Index()].Due)
	b.sent = a.workload.AppendTuple(b.sent[:0], &b.row)
	b.found = binary.BigEndian.AppendUint16(b.found[:0], uint16(len(columns)))
	for _, column := range columns {
		b.found = wire.AppendValue(b.found, column)
	}
	if !bytes.Equal(b.sent, b.found) || int(b.row.Table) != table {
		a.report.violate(Corrupted, token, "row %d of table %d is not what was sent", value, table)
	}
}
