package workload

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// WithConn runs f on a new connection.
func WithConn(ctx context.Context, url string, f func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(context.WithoutCancel(ctx)) }() // f's result is all that matters
	return f(conn)
}

// Exec runs statements on a new connection, each in a transaction of its own.
func Exec(ctx context.Context, url string, statements ...string) error {
	return WithConn(ctx, url, func(conn *pgx.Conn) error {
		for _, sql := range statements {
			if _, err := conn.Exec(ctx, sql); err != nil {
				return fmt.Errorf("%.30s: %w", sql, err) // short, so as to show no password
			}
		}
		return nil
	})
}

// Drop removes the workload's schema and roles.
func (w *Workload) Drop(ctx context.Context, url string) error {
	statements := []string{"DROP SCHEMA IF EXISTS " + w.Schema + " CASCADE"}
	for _, role := range w.roles() {
		statements = append(statements, "DROP ROLE IF EXISTS "+role)
	}
	return Exec(ctx, url, statements...)
}

// Create makes the workload's schema and roles afresh. The roles get the URL's password.
func (w *Workload) Create(ctx context.Context, url string) error {
	if err := w.Drop(ctx, url); err != nil {
		return err
	}
	tables, after := w.definitions()
	if err := Exec(ctx, url, slices.Insert(tables, 0, "SET synchronous_commit = off")...); err != nil {
		return err
	}
	if err := w.fillWorkflows(ctx, url); err != nil {
		return err
	}
	if err := w.prefill(ctx, url); err != nil {
		return err
	}
	grants, err := w.grants(url)
	if err != nil {
		return err
	}
	tuning := []string{"SET maintenance_work_mem = '1GB'", "SET max_parallel_maintenance_workers = 7"}
	return Exec(ctx, url, slices.Concat(tuning, after, grants)...)
}

// definitions returns the statements that make the tables, and those that follow the prefilled rows.
func (w *Workload) definitions() (tables, after []string) {
	tables = []string{"CREATE SCHEMA " + w.Schema, "CREATE TABLE " + w.Schema + ".workflows (id uuid PRIMARY KEY, rank bigint NOT NULL)"}
	for _, t := range w.tables {
		for _, sql := range t.before {
			if sql = expand(sql, t.name); !slices.Contains(tables, sql) {
				tables = append(tables, sql)
			}
		}
		var columns []string
		for _, c := range t.columns {
			columns = append(columns, c.name+" "+c.ddl)
		}
		for _, sql := range append([]string{strings.Replace(t.table, "{columns}", strings.Join(columns, ", "), 1)}, t.partitions...) {
			tables = append(tables, expand(sql, t.name))
		}
		for _, sql := range t.after {
			after = append(after, w.complete(sql, t.name))
		}
	}
	return tables, after
}

// Reuse prepares for a run on the tables as they stand: its keys, and its audit,
// begin past the rows now in them. Counters begin afresh.
func (w *Workload) Reuse(ctx context.Context, url string) error {
	return WithConn(ctx, url, func(conn *pgx.Conn) error {
		for _, t := range w.tables {
			var highest int32
			if err := conn.QueryRow(ctx, "SELECT coalesce(max("+t.seq+"), 0) FROM "+t.name).Scan(&highest); err != nil {
				return err
			}
			if w.Base = max(w.Base, highest); t.conflict == Count || t.refill != "" {
				if _, err := conn.Exec(ctx, w.complete("TRUNCATE {table}; "+t.refill, t.name)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (w *Workload) roles() (names []string) {
	for i := 0; i < w.Roles && w.Rights != "owner"; i++ {
		names = append(names, w.role(i))
	}
	return names
}

func (w *Workload) grants(url string) (statements []string, err error) {
	config, err := pgx.ParseConfig(url)
	if err != nil || w.Rights == "owner" {
		return nil, err
	}
	for _, role := range w.roles() {
		create := fmt.Sprintf("CREATE ROLE %s WITH LOGIN", role)
		if config.Password != "" {
			create += " PASSWORD " + sqltext.QuoteLiteral(config.Password)
		}
		statements = append(statements, create)
	}
	grant := func(what string) {
		statements = append(statements, "GRANT "+what+" TO "+strings.Join(w.roles(), ", "))
	}
	grant("USAGE ON SCHEMA " + w.Schema)
	grant("INSERT ON ALL TABLES IN SCHEMA " + w.Schema)
	if w.Rights != "insert" {
		grant("USAGE ON ALL SEQUENCES IN SCHEMA " + w.Schema)
	}
	if w.Rights == "writer" {
		grant("SELECT, UPDATE ON ALL TABLES IN SCHEMA " + w.Schema)
	}
	for i := 0; i < w.Tables && w.insertOnly() && w.tables[i].returns[0] != ""; i++ {
		grant("SELECT (id) ON " + w.Table(i)) // RETURNING needs this much
		if !w.Uniform {
			grant("SELECT (" + timeColumn + ") ON " + w.Table(i))
		}
	}
	return statements, nil
}

// fillWorkflows fills the table that foreign keys and selects refer to, if any do.
func (w *Workload) fillWorkflows(ctx context.Context, url string) error {
	if !slices.ContainsFunc(w.tables, func(t table) bool { return t.parents }) && w.Selects == 0 {
		return nil
	}
	var data []byte
	for rank := range int32(w.Workflows + orphanWorkflow) {
		data = encodeLastingWorkflow(data, w, &Row{Key: Key{Workflow: rank}}, wire.Text)
		data = fmt.Appendf(data, "\t%d\n", rank)
	}
	return WithConn(ctx, url, func(conn *pgx.Conn) error {
		if _, err := conn.PgConn().CopyFrom(ctx, bytes.NewReader(data), "COPY "+w.Schema+".workflows FROM STDIN"); err != nil {
			return err
		}
		_, err := conn.Exec(ctx, "VACUUM ANALYZE "+w.Schema+".workflows")
		return err
	})
}

// prefill stores the old rows. Their payloads are next to empty, to save disk.
func (w *Workload) prefill(ctx context.Context, url string) error {
	const batchRows = 5000
	if w.Prefill == 0 {
		return nil
	}
	workers := min(8, runtime.NumCPU())
	group, ctx := errgroup.WithContext(ctx)
	for worker := range workers {
		group.Go(func() error {
			return WithConn(ctx, url, func(conn *pgx.Conn) error {
				b, rows := w.NewBatcher(conn, batchRows), make([]Row, 0, batchRows)
				for table := range w.tables {
					t := &w.tables[table]
					if t.conflict == Count || t.refill != "" || t.textOnly {
						continue
					}
					for from := (worker + table) % workers * batchRows; from < w.oldRows(); from += workers * batchRows {
						rows = rows[:0]
						for i := from; i < min(from+batchRows, w.oldRows()); i++ {
							rows = append(rows, w.oldRow(int32(table), i))
						}
						if err := b.copy(ctx, t, rows); err != nil {
							return err
						}
					}
				}
				return nil
			})
		})
	}
	return group.Wait()
}
