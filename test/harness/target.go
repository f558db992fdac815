package harness

import (
	"context"
	"maps"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Target is a way into a database. Its methods return changed copies.
type Target struct {
	Addr, Database, User, Password string
	Params                         map[string]string // connection options and startup parameters
}

// Via aims at another address, such as a proxy's.
func (d Target) Via(addr string) Target {
	d.Addr = addr
	return d
}

// As logs in as another role.
func (d Target) As(user, password string) Target {
	d.User, d.Password = user, password
	return d
}

// With adds a connection option, such as sslmode, or a startup parameter.
func (d Target) With(name, value string) Target {
	params := map[string]string{}
	maps.Copy(params, d.Params)
	params[name] = value
	d.Params = params
	return d
}

// URL returns a libpq-style URL. TLS is off unless sslmode is given.
func (d Target) URL() string {
	query := url.Values{"sslmode": {"disable"}}
	for name, value := range d.Params {
		query.Set(name, value)
	}
	u := url.URL{Scheme: "postgres", User: url.User(d.User), Host: d.Addr, Path: "/" + d.Database}
	u.RawQuery = strings.ReplaceAll(query.Encode(), "+", "%20") // libpq takes a plus literally
	if d.Password != "" {
		u.User = url.UserPassword(d.User, d.Password)
	}
	return u.String()
}

// Pgx opens a pgx connection that lasts as long as the test.
func (d Target) Pgx(t testing.TB) *pgx.Conn {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	conn, err := pgx.Connect(ctx, d.URL())
	Must(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// Exec runs each piece of SQL as one simple query, all on one new connection.
func (d Target) Exec(t testing.TB, sql ...string) {
	t.Helper()
	d.run(t, sql...)
}

// Rows runs a query on a new connection and returns its rows as text, with
// "|" between the columns and NULL for a null.
func (d Target) Rows(t testing.TB, sql string) []string {
	t.Helper()
	var rows []string
	for _, result := range d.run(t, sql) {
		for _, row := range result.Rows {
			rows = append(rows, joinValues(row, func(value []byte) string { return string(value) }))
		}
	}
	return rows
}

// Value is Rows for a query that must return exactly one row.
func (d Target) Value(t testing.TB, sql string) string {
	t.Helper()
	rows := d.Rows(t, sql)
	if len(rows) != 1 {
		t.Fatalf("%s returned %d rows, want 1", sql, len(rows))
	}
	return rows[0]
}

func (d Target) run(t testing.TB, sql ...string) []*pgconn.Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Patience) // also runs in cleanups
	defer cancel()
	conn, err := pgconn.Connect(ctx, d.URL())
	Must(t, err)
	defer func() { _ = conn.Close(ctx) }()
	var all []*pgconn.Result
	for _, query := range sql {
		results, err := conn.Exec(ctx, query).ReadAll()
		if err != nil {
			t.Fatalf("%s: %v", query, err)
		}
		all = append(all, results...)
	}
	return all
}
