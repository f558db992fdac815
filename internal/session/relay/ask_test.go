package relay

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/interrupt"
	"github.com/pgcarpool/pgcarpool/internal/session/pipeline"
	"github.com/pgcarpool/pgcarpool/internal/session/txn"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.UnitMain(m) }

// client has a line to a real server, and keeps the codes of the errors that it is given.
type client struct {
	*Line
	told []string
}

func (c *client) Await() error         { return c.Receive() }
func (c *client) Undo(*Op, bool)       {}
func (c *client) Refuse(e *wire.Error) { c.told = append(c.told, e.Code) }

func (c *client) Receive() error {
	typ, body, err := c.Conn.Next()
	if err != nil {
		return c.Lose(err)
	}
	switch o := c.Ops.Head(); typ {
	case wire.MsgNoticeResponse, wire.MsgParameterStatus:
	case wire.MsgErrorResponse:
		if e := wire.DecodeError(body); o.Asked {
			c.Answer.Err = e
		} else {
			c.Refuse(o.Reason)
		}
		c.Ops.Fail(c.Undo)
		c.Txn.SetSkipping(c.Ops.State() == pipeline.Skipping)
	default:
		if _, err = c.Ops.Reply(typ); typ == wire.MsgReadyForQuery {
			c.Txn.Ready(body)
		}
		return errors.Join(err, c.Answer.Add(o, typ, body))
	}
	return nil
}

func connect(t *testing.T, setup ...string) *client {
	t.Parallel()
	upstream, err := primary.NewUpstream(backend.DefaultConfig(harness.Newest(t).NewDatabase(t).URL()), slog.New(slog.DiscardHandler))
	harness.Must(t, err)
	conn, err := upstream.Dial(t.Context(), upstream.Own(), backend.General)
	harness.Must(t, err)
	t.Cleanup(conn.Quit)
	c := &client{Line: &Line{Conn: conn, Reach: new(plain.State)}}
	c.Client = Client{Txn: new(txn.State), Signals: new(interrupt.Signals), Replies: c}
	for _, sql := range setup {
		c.expect(t, Query{SQL: sql, Verbatim: true}, "[]")
	}
	return c
}

// expect takes the rows, or an error's code.
func (c *client) expect(t *testing.T, q Query, want string) {
	t.Helper()
	rows, err := c.Ask(q)
	got := fmt.Sprint(rows)
	if e, refused := wire.Refusal(err); refused {
		got = e.Code
	} else if err != nil {
		got = err.Error()
	}
	if got != want {
		t.Errorf("%s: got %s, want %s", q.SQL, got, want)
	}
}

func TestAskIsFreeOfTheClientsDefaultsOnlyInItsOwnTransaction(t *testing.T) {
	c := connect(t, "SET statement_timeout = '1h'; SET default_transaction_isolation = serializable; SET default_transaction_read_only = on")
	const show = "SELECT current_setting('statement_timeout'), current_setting('transaction_isolation')"
	for _, q := range []Query{{SQL: show}, {SQL: show + " WHERE $1", Args: []string{"t"}}, {SQL: show, Catalog: true}, {SQL: show, Place: Apart}} {
		c.expect(t, q, "[[0 read committed]]")
	}
	c.expect(t, Query{SQL: show, Timed: true}, "[[1h read committed]]")
	c.expect(t, Query{SQL: "BEGIN", Verbatim: true}, "[]")
	c.expect(t, Query{SQL: show}, "[[1h serializable]]")
	c.expect(t, Query{SQL: show, Place: Within}, "[[1h serializable]]")
}

func TestAskRepeatsACancelledQueryOnlyInItsOwnTransaction(t *testing.T) {
	c := connect(t, "CREATE SEQUENCE tries", `CREATE FUNCTION third() RETURNS int LANGUAGE plpgsql AS
		'BEGIN IF nextval(''tries'') % 3 > 0 THEN RAISE query_canceled; END IF; RETURN lastval(); END'`)
	c.expect(t, Query{SQL: "SELECT third()"}, "[[3]]")
	c.expect(t, Query{Queue: func() { c.Execute("SELECT third()", Op{}) }}, "[[6]]")
	c.expect(t, Query{SQL: "DO 'BEGIN RAISE query_canceled; END'"}, wire.CodeCancelled)
	c.expect(t, Query{SQL: "SELECT third()", Once: true}, wire.CodeCancelled)
	c.expect(t, Query{SQL: "BEGIN", Verbatim: true}, "[]")
	c.expect(t, Query{SQL: "SELECT third()"}, wire.CodeCancelled)
	c.expect(t, Query{SQL: "ROLLBACK; SELECT lastval()"}, "[[8]]")
}

func TestFailureAheadOfAStatementIsToldOnceAndSkipsIt(t *testing.T) {
	c := connect(t)
	for _, place := range []Place{Apart, Within} {
		c.expect(t, Query{SQL: "SELECT 1 / 0", Place: place}, ErrSkipped.Error())
		c.expect(t, Query{SQL: "SELECT 1", Place: place}, ErrSkipped.Error())
		harness.Must(t, c.Ping())
	}
	if fmt.Sprint(c.told) != "[22012 22012]" {
		t.Errorf("the client is told of %v", c.told)
	}
}

func TestReadOfTheCatalogVoidsTheMark(t *testing.T) {
	c := connect(t)
	c.Reads = "{1}"
	if c.expect(t, Query{SQL: "SELECT 1"}, "[[1]]"); c.Reads == "" {
		t.Error("another query has voided it")
	}
	if c.expect(t, Query{SQL: "SELECT 1", Catalog: true}, "[[1]]"); c.Reads != "" {
		t.Error("it has stayed")
	}
}

func TestBackendThatDoesNotAnswerIsLost(t *testing.T) {
	c := connect(t)
	if c.expect(t, Query{SQL: "SELECT pg_sleep(3600)", Limit: time.Millisecond}, ErrLost.Error()); !errors.Is(c.Broken, errSilent) {
		t.Errorf("the cause is %v", c.Broken)
	}
}
