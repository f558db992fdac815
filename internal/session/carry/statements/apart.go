package statements

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// Some messages of the node's may fail without harm to the client's request.

// impatientSQL lets the rest of a transaction wait for no lock.
const impatientSQL = "SELECT WHERE pg_catalog.set_config('lock_timeout', '1ms', true) IS NULL"

// tolerantSQL is impatientSQL for a statement that is meant to fail.
const tolerantSQL = impatientSQL + " OR pg_catalog.set_config('exit_on_error', 'off', true) IS NULL"

// Try returns the failure of a text's Parse on an idle backend, which waits for no lock. If it is part of a
// request, the client's timeout and cancel end it.
func (c *Carrier) Try(sql []byte, params []uint32, inRequest bool) error {
	_, err := c.Line.Ask(relay.Query{SQL: tolerantSQL, Timed: inRequest, Once: inRequest, Queue: func() { c.Line.Parse(nil, sql, params, relay.Asked()) }})
	return err
}

// outcome is what the server has said to such messages.
type outcome struct {
	rows    [][]string
	refusal *wire.Error
}

// apart runs the messages that queue adds as a transaction of their own. They wait for locks as the client's own would.
func (c *Carrier) apart(queue func() error) (outcome, error) {
	l := c.Line
	if err := l.CatchUp(); err != nil {
		return outcome{}, err
	}
	rows, err := l.Ask(relay.Query{Queue: func() { _ = queue() }, Verbatim: true, Once: true, Limit: relay.Forever}) // a loss shows again
	refusal, refused := wire.Refusal(err)
	if err != nil && !refused {
		return outcome{}, err
	}
	return outcome{rows, refusal}, l.CatchUp()
}

// underSavepoint is apart for an open transaction block. The rollback frees its locks, and leaves what it has prepared.
func (c *Carrier) underSavepoint(queue func() error) (outcome, error) {
	l, name := c.Line, `"`+string(relay.OwnName)+`"`
	if err := l.CatchUp(); err != nil {
		return outcome{}, err
	}
	l.Run("SAVEPOINT " + name)
	got, err := c.apart(queue)
	if err != nil {
		return got, err
	}
	if l.Txn.Failed() {
		l.Close(wire.KindPortal, relay.OwnName, relay.Hidden()) // which a failed PREPARE has left
		l.Txn.Mend()
	}
	l.Run("ROLLBACK TO " + name)
	l.Run("RELEASE " + name)
	return got, l.CatchUp()
}

// inOpenBlock reports whether the backend is in a block that the queued messages do not end.
func (c *Carrier) inOpenBlock() bool { return c.Line.Txn.Open() && !c.Flight.Block.Closes() }

// passOnStop takes the result of parsing apart what the client is about to run. If that was stopped, so is the request.
func (c *Carrier) passOnStop(got outcome, err error) error {
	switch e := got.refusal; {
	case err != nil:
		return err
	case e != nil && slices.Contains([]string{wire.CodeCancelled, wire.CodeLockTimeout, wire.CodeDeadlock}, e.Code):
		return c.refuse(wire.DecodeError(carry.EditPosition(e.Append(nil)[wire.HeaderLen:], func(int) int { return 0 })))
	case c.Line.Signals.Cancelled():
		return c.refuse(sqlerr.Cancelled())
	}
	return nil
}
