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

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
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

// divide returns conditions that split a table by page.
func (a *auditor) divide(ctx context.Context, conn *pgx.Conn, table int) ([]string, error) {
	const step = 4096
	name := a.workload.Table(table)
	bound := `SELECT max(pg_relation_size(oid)) / current_setting('block_size')::int FROM pg_class
		WHERE oid = '` + name + `'::regclass OR oid IN (SELECT relid FROM pg_partition_tree('` + name + `'))`
	var high int64
	if err := conn.QueryRow(ctx, bound, pgx.QueryExecModeExec).Scan(&high); err != nil {
		return nil, err
	}
	var conditions []string
	for low := int64(0); low <= high; low += step {
		conditions = append(conditions, fmt.Sprintf("ctid >= '(%d,0)' AND ctid < '(%d,0)'", low, low+step))
	}
	return conditions, nil
}

func (a *auditor) scanSlice(ctx context.Context, conn *pgx.Conn, s slice) error {
	var counts Report
	var buffers scanBuffers
	var ids idRange
	var last stored
	var lastWriter uint32
	sql := a.workload.ScanSQL(s.table) + " AND " + s.where
	result := conn.PgConn().ExecParams(ctx, sql, nil, nil, nil, []int16{pgx.BinaryFormatCode})
	for result.NextRow() {
		values := result.Values()
		var row stored
		row.value, _ = workload.DecodeValue(values[0], wire.Binary)
		row.time, _ = workload.DecodeTime(values[1])
		writer := binary.BigEndian.Uint32(values[2])
		a.noteStored(s.table, row, values[3:], &buffers)
		counts.Stored++
		// An overwritten row has the time of one transaction and the ID of another.
		if row.time != 0 && row.time == last.time && writer == lastWriter && (a.workload.Conflict(int32(s.table)) != workload.Overwrite || buffers.row.Kind == workload.Fresh) {
			counts.Times.Shared++
		}
		if last, lastWriter = row, writer; a.workload.Serial(int32(s.table)) {
			counts.Serial++
			ids.add(idRange{row.value, row.value})
		}
	}
	a.mu.Lock()
	counts.IDs = a.ids[s.table].add(ids)
	a.mu.Unlock()
	a.report.Add(&counts)
	_, err := result.Close()
	return err
}

// idRange is the IDs from low to high. The zero value has none.
type idRange struct{ low, high int64 }

// add widens the range to hold another, and returns by how much.
func (r *idRange) add(other idRange) int64 {
	if other.high == 0 {
		return 0
	}
	if r.high == 0 {
		*r = other
		return r.high - r.low + 1
	}
	was := r.high - r.low
	r.low, r.high = min(r.low, other.low), max(r.high, other.high)
	return r.high - r.low - was
}

// scanBuffers are reused from row to row.
type scanBuffers struct {
	row         workload.Row
	sent, found []byte
}

// noteStored ties a stored row to its attempt.
func (a *auditor) noteStored(table int, row stored, columns [][]byte, b *scanBuffers) {
	value := row.value
	token, ok := a.workload.TokenOf(table, columns)
	if ok && token.Client() < len(a.clients) && a.clients[token.Client()].Client == nil {
		return
	}
	if !ok || token.Client() >= len(a.clients) || token.Index() >= len(a.clients[token.Client()].stored) {
		a.report.violate(Phantom, token, "no client sent row %d", value)
		return
	}
	c := &a.clients[token.Client()]
	if first := &c.stored[token.Index()]; atomic.CompareAndSwapInt64(&first.value, 0, value) {
		first.time = row.time
	} else {
		a.report.violate(Duplicated, token, "stored again as row %d", value)
	}

	b.row = a.workload.Sent(token, &c.Attempts[token.Index()])
	b.sent = a.workload.AppendTuple(b.sent[:0], &b.row)
	b.found = binary.BigEndian.AppendUint16(b.found[:0], uint16(len(columns)))
	for _, column := range columns {
		b.found = wire.AppendValue(b.found, column)
	}
	if !bytes.Equal(b.sent, b.found) || int(b.row.Table) != table {
		a.report.violate(Corrupted, token, "row %d of table %d is not what was sent", value, table)
	}
}
