package merge

import (
	"time"

	"pgcarpool/internal/pg/wire"
)

// timeouts are a client's own limits on a statement, which is its whole transaction. Both count from its start, and zero is none.
type timeouts struct{ statement, transaction time.Duration }

// first returns the one that passes first, and whether that is transaction_timeout.
func (t timeouts) first() (limit time.Duration, ofTransaction bool) {
	if t.transaction > 0 && (t.statement == 0 || t.transaction <= t.statement) {
		return t.transaction, true
	}
	return t.statement, false
}

// hasTimedOut reports whether c.result is a refusal for the client's own timeout.
func (c *Client) hasTimedOut() bool {
	return c.result.Outcome == Refused && c.result.Err.Code == wire.CodeCancelled && c.engine.now() >= c.row.deadline
}

// prolong moves a timeout that has passed in a wait which it does not cover, and reports whether the row should go again.
func (c *Client) prolong() bool {
	w, row := &c.waiter, &c.row
	if !c.hasTimedOut() || w.cancelled.Load() {
		return false
	}
	spent := c.engine.now() - w.began
	if paused := c.engine.server.lastPaused(); !paused.IsZero() { // a statement that a pause holds has begun no transaction
		restart(&c.timeouts.transaction, c.request.TransactionTimeout, paused.Sub(c.engine.began)-w.began)
	}
	if row.atParent {
		if at := row.shape.table.parents.overtaken(row); at != 0 {
			restart(&c.timeouts.statement, c.request.StatementTimeout, at-w.began)
			restart(&c.timeouts.transaction, c.request.TransactionTimeout, at-w.began)
		}
	}
	timeout, _ := c.timeouts.first()
	if timeout <= spent {
		return false
	}
	w.timeout, row.deadline, row.excused, row.longTurns = timeout, w.began+timeout, true, row.turns.long
	w.limit(w.limitAt)
	if stop := w.interrupted(); stop != nil {
		c.result.Outcome, c.result.Err = stop.Outcome, stop.Err
		return false
	}
	return true
}

// restart has a timeout of the given length, if there is one, count from a later time.
func restart(timeout *time.Duration, length, from time.Duration) {
	if length > 0 {
		*timeout = max(*timeout, from+length)
	}
}
