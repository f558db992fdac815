package workload

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/wire"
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
	var columns []string
	for _, c := range w.form.columns {
		columns = append(columns, c.name+" "+c.ddl)
	}
	tables := []string{"CREATE SCHEMA " + w.Schema, "CREATE TABLE " + w.Schema + ".workflows (id uuid PRIMARY KEY, rank bigint NOT NULL)"}
	for _, sql := range w.form.types {
		tables = append(tables, expand(sql, w.Table(0)))
	}
	after := []string{"SET maintenance_work_mem = '1GB'", "SET max_parallel_maintenance_workers = 7"}
	for i := range w.Tables {
		tables = append(tables, expand(strings.Replace(w.form.table, "{columns}", strings.Join(columns, ", "), 1), w.Table(i)))
		for _, sql := range w.form.after {
			after = append(after, expand(sql, w.Table(i)))
		}
	}
	if err := Exec(ctx, url, tables...); err != nil {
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
	return Exec(ctx, url, append(after, grants...)...)
}

// Reuse prepares for a run on the table as it stands: the audit will look only
// at rows newer than those now in it. Each such run needs a seed of its own.
func (w *Workload) Reuse(ctx context.Context, url string) error {
	return WithConn(ctx, url, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "SELECT coalesce(max(id), 0) FROM "+w.Table(0)).Scan(&w.Floor)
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
	for i := 0; i < w.Tables && w.insertOnly() && w.Returns(); i++ {
		grant("SELECT (id) ON " + w.Table(i)) // RETURNING needs this much
	}
	return statements, nil
}

// fillWorkflows fills the table that foreign keys and selects refer to, if any do.
func (w *Workload) fillWorkflows(ctx context.Context, url string) error {
	if !w.form.parents && w.Selects == 0 {
		return nil
	}
	var data []byte
	for rank := range int32(w.Workflows + orphanWorkflow) {
		data = encodeWorkflow(data, w, &Row{Key: Key{Workflow: rank}}, wire.Text)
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

// prefill stores finished workflows of 100 events each, whose IDs are spread
// over the whole index. Their payloads are empty, to save disk.
func (w *Workload) prefill(ctx context.Context, url string) error {
	const events, chunk = 100, 1_000_000
	if w.Prefill == 0 {
		return nil
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(min(8, runtime.NumCPU()))
	for done := 0; done < w.Prefill; done += chunk {
		group.Go(func() error {
			return Exec(groupCtx, url, fmt.Sprintf(
				`INSERT INTO %s (id, workflow_id, seq, event_type, payload) OVERRIDING SYSTEM VALUE
				SELECT n, md5((n / %d)::text)::uuid, n %% %[2]d, 'Old', '{}' FROM (SELECT generate_series(%d, %d) n) s`,
				w.Table(0), events, done+1, min(done+chunk, w.Prefill)))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	w.Floor = int64(w.Prefill)
	return Exec(ctx, url, fmt.Sprintf("ALTER TABLE %s ALTER id RESTART %d", w.Table(0), w.Prefill+1), "VACUUM ANALYZE "+w.Table(0))
}
