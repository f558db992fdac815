package harness

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// Client is a logged-in connection that sends exactly the messages it is given.
// Its methods do not fail the test, so any one goroutine may use it: a broken
// connection shows up as the last line of a transcript.
type Client struct {
	Conn     net.Conn
	Frontend *pgproto3.Frontend
	Params   map[string]string // the latest value of each ParameterStatus
	PID      uint32
	Secret   []byte
	Rewrite  func(pgproto3.BackendMessage) // if set, may change each message before it is transcribed

	target Target
	owed   Step // messages sent whose replies have not all been read
}

// Dial connects and logs in. The connection lasts as long as the test.
func (d Target) Dial(t testing.TB) *Client {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	conn, err := pgconn.Connect(ctx, d.URL())
	Must(t, err)
	Must(t, conn.SyncConn(ctx)) // or a reader that pgconn started during a slow write could take our replies
	raw, err := conn.Hijack()
	Must(t, err)
	c := &Client{
		Conn: raw.Conn, Frontend: pgproto3.NewFrontend(raw.Conn, raw.Conn),
		Params: raw.ParameterStatuses, PID: raw.PID, Secret: raw.SecretKey, target: d,
	}
	t.Cleanup(c.Close)
	return c
}

// Close drops the connection without a Terminate message.
func (c *Client) Close() { _ = c.Conn.Close() }

// Do sends each step, waits for its replies before the next, and returns them all.
func (c *Client) Do(steps ...Step) Transcript {
	var all Transcript
	for _, step := range steps {
		if err := c.Send(step); err != nil {
			return append(all, broken(err))
		}
		all = append(all, c.Receive()...)
	}
	return all
}

// Query is Do for one simple query.
func (c *Client) Query(sql string) Transcript { return c.Do(Query(sql)) }

// MustQuery runs a simple query that must succeed, and returns its rows.
func (c *Client) MustQuery(t testing.TB, sql string) []string {
	t.Helper()
	replies := c.Query(sql)
	if replies.Failed() {
		t.Fatalf("%s:\n%v", sql, replies)
	}
	return replies.Rows()
}

// Send writes the messages in one piece and does not wait for replies.
func (c *Client) Send(step Step) error {
	for _, message := range step {
		c.Frontend.Send(message)
	}
	c.owed = append(c.owed, step...)
	if err := c.Conn.SetWriteDeadline(time.Now().Add(Patience)); err != nil {
		return err
	}
	return c.Frontend.Flush()
}

// Receive reads the replies to everything sent so far, which must end with a
// Query, Sync or Flush. It also returns when the server asks for COPY data.
func (c *Client) Receive() Transcript {
	var replies Transcript
	for c.dropUnanswered(); len(c.owed) > 0; c.dropUnanswered() {
		message, line := c.next()
		replies = append(replies, line)
		if message == nil {
			c.owed = nil
			break
		}
		if _, ok := message.(*pgproto3.CopyInResponse); ok && !c.enterCopy() {
			break
		}
		c.settle(message)
	}
	return replies
}

// Next reads one message, such as a notification, and returns its transcript line.
func (c *Client) Next() string {
	_, line := c.next()
	return line
}

func (c *Client) next() (pgproto3.BackendMessage, string) {
	if err := c.Conn.SetReadDeadline(time.Now().Add(Patience)); err != nil {
		return nil, broken(err)
	}
	message, err := c.Frontend.Receive()
	if err != nil {
		return nil, broken(err)
	}
	if status, ok := message.(*pgproto3.ParameterStatus); ok {
		c.Params[status.Name] = status.Value
	}
	if c.Rewrite != nil {
		c.Rewrite(message)
	}
	// Twin databases differ only in their names.
	return message, strings.ReplaceAll(describe(message), c.target.Database, maskedName(c.target.Database))
}

func maskedName(database string) string {
	if strings.HasPrefix(database, "test_") {
		return "<database>"
	}
	return database
}

// dropUnanswered forgets leading messages that have no reply of their own.
func (c *Client) dropUnanswered() {
	for len(c.owed) > 0 {
		switch c.owed[0].(type) {
		case *pgproto3.Flush, *pgproto3.CopyData, *pgproto3.CopyDone, *pgproto3.CopyFail, *pgproto3.Terminate:
			c.owed = c.owed[1:]
		default:
			return
		}
	}
}

// enterCopy forgets the messages that the server ignores during COPY FROM
// STDIN, and reports whether the end of the data has been sent.
func (c *Client) enterCopy() bool {
	for len(c.owed) > 1 {
		switch c.owed[1].(type) {
		case *pgproto3.CopyDone, *pgproto3.CopyFail:
			return true
		}
		c.owed = slices.Delete(c.owed, 1, 2)
	}
	return false
}

// settle forgets the messages whose last reply this is.
func (c *Client) settle(reply pgproto3.BackendMessage) {
	if endsWithReady(c.owed[0]) {
		if _, ok := reply.(*pgproto3.ReadyForQuery); ok {
			c.owed = c.owed[1:]
		}
		return
	}
	switch reply.(type) {
	case *pgproto3.ErrorResponse: // the server skips to the next Sync
		for len(c.owed) > 0 {
			if _, ok := c.owed[0].(*pgproto3.Sync); ok {
				return
			}
			c.owed = c.owed[1:]
		}
	case *pgproto3.ParseComplete, *pgproto3.BindComplete, *pgproto3.CloseComplete, *pgproto3.RowDescription,
		*pgproto3.NoData, *pgproto3.CommandComplete, *pgproto3.PortalSuspended, *pgproto3.EmptyQueryResponse:
		c.owed = c.owed[1:]
	}
}

func endsWithReady(message pgproto3.FrontendMessage) bool {
	switch message.(type) {
	case *pgproto3.Query, *pgproto3.Sync, *pgproto3.FunctionCall:
		return true
	}
	return false
}

// Cancel sends this client's CancelRequest to addr, which need not be where it
// is connected, and waits until that side hangs up. Any goroutine may call it.
func (c *Client) Cancel(addr string) error {
	request, err := (&pgproto3.CancelRequest{ProcessID: c.PID, SecretKey: c.Secret}).Encode(nil)
	if err != nil {
		return err
	}
	conn, err := net.DialTimeout("tcp", addr, Patience)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	if err := conn.SetDeadline(time.Now().Add(Patience)); err != nil {
		return err
	}
	if _, err := conn.Write(request); err != nil {
		return fmt.Errorf("send CancelRequest: %w", err)
	}
	_, _ = io.Copy(io.Discard, conn) // a close and a reset both mean done
	return nil
}
