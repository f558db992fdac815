package tenancy

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

// row is one that a table has.
type row struct {
	tenant int
	id     int64
	token  record.Token
	at     time.Time
	note   string
}

// audit compares the tables with what the clients of one run were told.
type audit struct {
	clients []*client
	found   [][]bool // by client and attempt
	broken  []error  // the first few
}

func newAudit(clients []*client) *audit {
	a := &audit{clients: clients}
	for _, c := range clients {
		a.found = append(a.found, make([]bool, len(c.Attempts)))
		a.report(c.wrong)
	}
	return a
}

func (a *audit) report(err error) {
	const most = 5
	if err != nil && len(a.broken) < most {
		a.broken = append(a.broken, err)
	}
}

// scan takes a run's rows from all tables.
func (a *audit) scan(ctx context.Context, conn *pgx.Conn, tables, run int) error {
	for tenant := range tables {
		r := row{tenant: tenant}
		rows, _ := conn.Query(ctx, fmt.Sprintf("SELECT id, token, at, note FROM %s.events WHERE run = %d", schemaName(tenant), run), pgx.QueryExecModeExec) // rows has the error
		if _, err := pgx.ForEachRow(rows, []any{&r.id, &r.token, &r.at, &r.note}, func() error {
			a.take(r)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (a *audit) take(r row) {
	if fault := a.faultOf(r); fault != "" {
		a.report(fmt.Errorf("row %d of tenant %d, from %v, %s", r.id, r.tenant, r.token, fault))
	}
}

func (a *audit) faultOf(r row) string {
	id, n := r.token.Client(), r.token.Index()
	if id >= len(a.clients) || n >= len(a.found[id]) {
		return "was never sent"
	}
	c, again := a.clients[id], a.found[id][n]
	a.found[id][n] = true
	switch sent, told := c.spec.request(&c.identity, r.token), c.Attempts[n]; {
	case again:
		return "is stored twice"
	case told.Outcome == record.Failed:
		return "is stored though it failed"
	case told.Outcome == record.Acked && told.Value != r.id:
		return fmt.Sprint("was given the ID ", told.Value)
	case sent.tenant != r.tenant:
		return fmt.Sprint("was for tenant ", sent.tenant)
	case !sent.at.Equal(r.at) || sent.note != r.note:
		return fmt.Sprintf("has %v and %.20q, want %v and %.20q", r.at.UTC(), r.note, sent.at, sent.note)
	}
	return ""
}

// verdict comes after all rows. It returns the promises that were broken, or nil.
func (a *audit) verdict() error {
	for id, c := range a.clients {
		for n, told := range c.Attempts {
			if token := record.NewToken(id, n); !a.found[id][n] && told.Outcome == record.Acked && c.spec.request(&c.identity, token).kind != read {
				a.report(fmt.Errorf("the acknowledged row of %v is missing", token))
			}
		}
	}
	return errors.Join(a.broken...)
}
