package apps

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// client is one connection, which sends a request as soon as the last is answered.
type client struct {
	id       int
	app      App
	accounts int
	conn     *pgconn.PgConn
	protocol protocol
	names    map[string]string // of its prepared statements, by their text
	random   *rand.Rand
	keys     *rand.Zipf

	written   written
	latencies []time.Duration // of the requests that ended in the measured time
}

// written counts a client's acknowledged writes to each table.
type written struct{ Profile, Post, Events, Remarks int }

func newClient(id int, app App, accounts int, conn *pgconn.PgConn) *client {
	random := rand.New(rand.NewPCG(app.seed, uint64(id)+1))
	return &client{
		id: id, app: app, accounts: accounts, conn: conn, protocol: app.protocols[id%len(app.protocols)], names: map[string]string{},
		random: random, keys: rand.NewZipf(random, app.skew, 10, uint64(accounts-1)),
	}
}

// work sends requests until a time, or a wrong answer.
func (c *client) work(from, till time.Time) error {
	for began := time.Now(); began.Before(till); {
		r := c.app.pick(c.random)
		if err := r.run(c); err != nil {
			return fmt.Errorf("client %d, %s: %w", c.id, r.name, err)
		}
		now := time.Now()
		if now.After(from) && now.Before(till) {
			c.latencies = append(c.latencies, now.Sub(began))
		}
		began = now
	}
	return nil
}

// key draws one of n keys. A few are far busier than the rest, and lie apart.
func (c *client) key(n int) int { return int((c.keys.Uint64()*2654435761 + c.app.seed) % uint64(n)) }

// reply is a statement's rows, as text, and its tag.
type reply struct {
	tag  string
	rows [][]string
}

func selected(rows ...[]string) reply { return reply{"SELECT " + strconv.Itoa(len(rows)), rows} }

// expect runs a statement, whose arguments are ints and strings, and compares its reply.
func (c *client) expect(want reply, sql string, args ...any) error {
	result, err := c.send(sql, args)
	if err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	if result.CommandTag.String() != want.tag || !slices.EqualFunc(result.Rows, want.rows, sameRow) {
		return fmt.Errorf("%s with %v: got %s %q, want %s %q", sql, args, result.CommandTag, result.Rows, want.tag, want.rows)
	}
	return nil
}

func sameRow(got [][]byte, want []string) bool {
	return slices.EqualFunc(got, want, func(g []byte, w string) bool { return string(g) == w })
}

// send uses no context that can end, which would cost each statement a goroutine's watch. The connection is closed instead.
func (c *client) send(sql string, args []any) (*pgconn.Result, error) {
	ctx := context.Background()
	if c.protocol == simple || len(args) == 0 {
		results, err := c.conn.Exec(ctx, withLiterals(sql, args)).ReadAll()
		if err != nil {
			return nil, err
		}
		if len(results) != 1 {
			return nil, fmt.Errorf("%d results", len(results))
		}
		return results[0], nil
	}
	values := make([][]byte, len(args))
	for i, arg := range args {
		values[i] = fmt.Append([]byte{}, arg)
	}
	if c.protocol == unnamed {
		result := c.conn.ExecParams(ctx, sql, values, nil, nil, nil).Read()
		return result, result.Err
	}
	if c.names[sql] == "" {
		c.names[sql] = "s" + strconv.Itoa(len(c.names))
		if _, err := c.conn.Prepare(ctx, c.names[sql], sql, nil); err != nil {
			return nil, err
		}
	}
	result := c.conn.ExecPrepared(ctx, c.names[sql], values, nil, nil).Read()
	return result, result.Err
}

// withLiterals writes up to nine arguments into a statement.
func withLiterals(sql string, args []any) string {
	for i, arg := range args {
		literal, isText := arg.(string)
		if isText {
			literal = sqltext.QuoteLiteral(literal)
		} else {
			literal = fmt.Sprint(arg)
		}
		sql = strings.ReplaceAll(sql, "$"+strconv.Itoa(i+1), literal)
	}
	return sql
}

// transact runs steps between a BEGIN of some kind and COMMIT.
func (c *client) transact(begin string, steps ...func() error) error {
	if err := c.expect(reply{tag: "BEGIN"}, begin); err != nil {
		return err
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return c.expect(reply{tag: "COMMIT"}, "COMMIT")
}
