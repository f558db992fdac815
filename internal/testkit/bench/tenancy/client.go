package tenancy

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

// client is one connection. It knows what each answer must be.
type client struct {
	identity
	record.Client
	spec   *Spec
	run    int
	config *pgx.ConnConfig
	setUp  []string

	conn  *pgx.Conn
	last  stored // its latest row
	wrong error  // the first answer that no direct connection would give
}

type stored struct {
	request
	id int64
}

// configure sets the client's login.
func (c *client) configure(base *pgx.ConnConfig) {
	c.config = base.Copy()
	c.config.User, c.config.DefaultQueryExecMode = roleName(c.role), c.driver
	settings := [][2]string{{"TimeZone", c.zone.String()}}
	if c.spec.Path {
		settings = append(settings, [2]string{"search_path", schemaName(c.tenant)})
	} else if c.spec.Tenants > c.config.StatementCacheCapacity && c.driver == pgx.QueryExecModeCacheStatement {
		c.config.DefaultQueryExecMode = pgx.QueryExecModeExec // it would prepare nearly every statement anew
	}
	for _, setting := range settings {
		if c.spec.By == "set" {
			c.setUp = append(c.setUp, fmt.Sprintf("SET %s = '%s'", setting[0], setting[1]))
		} else {
			c.config.RuntimeParams[setting[0]] = setting[1]
		}
	}
}

func (c *client) connect(ctx context.Context) (err error) {
	if c.conn, err = pgx.ConnectConfig(ctx, c.config); err != nil {
		return err
	}
	for _, sql := range c.setUp {
		if err := c.conn.PgConn().Exec(ctx, sql).Close(); err != nil {
			c.disconnect()
			return err
		}
	}
	return nil
}

func (c *client) disconnect() {
	if c.conn != nil {
		_ = c.conn.Close(context.Background()) // all answers are in
		c.conn = nil
	}
}

// work sends requests until a time. interval is the mean between two, or 0 to send each at once.
func (c *client) work(ctx context.Context, start time.Time, end, interval time.Duration) {
	random := rand.New(rand.NewPCG(c.spec.Seed+1, uint64(c.ID)))
	for c.wrong == nil && ctx.Err() == nil {
		if c.Next += time.Duration(random.ExpFloat64() * float64(interval)); interval == 0 {
			c.Next = max(0, time.Since(start))
		}
		if max(c.Next, time.Since(start)) >= end {
			return
		} else if wait := c.Next - time.Since(start); wait > 0 && load.Sleep(ctx, wait) != nil {
			return
		}
		token := record.NewToken(c.ID, len(c.Attempts))
		a := record.Attempt{Due: c.Next, Sent: time.Since(start)}
		r := c.spec.request(&c.identity, token)
		err := c.attempt(ctx, r, token, &a, start.Add(end+lastAnswer))
		a.Done = time.Since(start)
		if wrong := judge(r, &a, err); wrong != nil {
			c.wrong = fmt.Errorf("%v: %w", token, wrong)
		} else if a.Outcome == record.Acked && r.kind != read {
			c.last = stored{r, a.Value}
		}
		c.Attempts = append(c.Attempts, a)
		if c.spec.Reconnect || a.Outcome == record.Uncertain || c.conn != nil && (c.conn.IsClosed() || c.conn.PgConn().TxStatus() != 'I') {
			c.disconnect()
		}
	}
}

// lastAnswer is how long a client waits beyond the end, which is longer than a node lets a request wait.
const lastAnswer = 40 * time.Second

func (c *client) attempt(ctx context.Context, r request, token record.Token, a *record.Attempt, deadline time.Time) error {
	if c.conn == nil {
		limited, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		if err := c.connect(limited); err != nil {
			return err
		}
	}
	// A context that can end would cost each statement a goroutine's watch.
	_ = c.conn.PgConn().Conn().SetDeadline(deadline)
	ctx = context.WithoutCancel(ctx)
	switch r.kind {
	case read:
		return c.read(ctx, c.last)
	case transaction:
		return pgx.BeginFunc(ctx, c.conn, func(pgx.Tx) error {
			if err := c.insert(ctx, r, token, &a.Value); err != nil {
				return err
			}
			return c.read(ctx, stored{r, a.Value})
		})
	}
	return c.insert(ctx, r, token, &a.Value)
}

// wrongAnswer is a reply that came, and is not the right one.
type wrongAnswer struct{ error }

// judge gives an attempt its outcome, and returns an error if a direct connection could not have had that.
func judge(r request, a *record.Attempt, err error) error {
	e, told := errors.AsType[*pgconn.PgError](err)
	if told {
		a.Outcome, a.Code = record.Failed, record.CodeOf(e.Code)
	}
	_, wrong := errors.AsType[wrongAnswer](err)
	switch {
	case err == nil && r.kind == badInsert:
		return errors.New("a bad row was accepted")
	case err == nil, told && r.kind == badInsert && e.Code == "23514" && e.SchemaName == schemaName(r.tenant):
	case wrong, told && !a.Code.Refusal():
		a.Outcome = record.Uncertain
		return err
	case !told || e.Code == "08007" || e.Severity == "FATAL":
		a.Outcome = record.Uncertain
	}
	return nil
}

func (c *client) table(tenant int) string {
	if c.spec.Path {
		return "events"
	}
	return schemaName(tenant) + ".events"
}

const localTime = "2006-01-02 15:04:05.999999"

func (c *client) insert(ctx context.Context, r request, token record.Token, id *int64) error {
	sql, into := "INSERT INTO "+c.table(r.tenant)+" (run, token, at, note) VALUES ($1, $2, $3, $4) RETURNING id", []any{id}
	var at any = r.at
	if c.spec.Times == "local" {
		at = r.at.In(c.zone).Format(localTime)
	}
	var returned pgtype.Timestamptz
	if c.asksTime {
		sql, into = sql+", at", append(into, &returned)
	}
	rows, _ := c.conn.Query(ctx, sql, c.run, int64(token), at, r.note) // rows has the error
	n, err := pgx.ForEachRow(rows, into, func() error {
		if c.asksTime {
			return c.checkTime(rows, 1, returned.Time, r.at)
		}
		return nil
	})
	if err == nil && n.String() != "INSERT 0 1" {
		return wrongAnswer{fmt.Errorf("an insert gave %q", n)}
	}
	return err
}

// read asks for a row of the client's. Before it has one, it must get none.
func (c *client) read(ctx context.Context, want stored) error {
	var at pgtype.Timestamptz
	var note string
	rows, _ := c.conn.Query(ctx, "SELECT at, note FROM "+c.table(want.tenant)+" WHERE id = $1", want.id) // rows has the error
	n, err := pgx.ForEachRow(rows, []any{&at, &note}, func() error { return c.checkTime(rows, 0, at.Time, want.at) })
	if err == nil && (n.RowsAffected() != min(want.id, 1) || note != want.note) {
		return wrongAnswer{fmt.Errorf("row %d of tenant %d gave %q with %q", want.id, want.tenant, n, note)}
	}
	return err
}

// checkTime compares a column of the present row with a moment. As text, it must be written in the client's zone.
func (c *client) checkTime(rows pgx.Rows, column int, got, want time.Time) error {
	text, local := string(rows.RawValues()[column]), want.In(c.zone).Format(localTime)
	if !got.Equal(want) || rows.FieldDescriptions()[column].Format == pgx.TextFormatCode && text[:min(len(text), len(local))] != local {
		return wrongAnswer{fmt.Errorf("got the time %q, want %s in %s", text, local, c.zone)}
	}
	return nil
}
