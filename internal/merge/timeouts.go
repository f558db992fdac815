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

// prolong has transaction_timeout count from the end of a pause, since a statement that one holds has
// begun no transaction. It reports whether a row that has timed out should therefore go again.
func (c *Client) prolong() bool {
	w, row := &c.waiter, &c.row
	if !c.hasTimedOut() || w.cancelled.Load() {
		return false
	}
	spent := c.engine.now() - w.began
	if paused := c.engine.server.lastPaused(); !paused.IsZero() && c.request.TransactionTimeout > 0 {
		c.timeouts.transaction = max(c.timeouts.transaction, paused.Sub(c.engine.began)-w.began+c.request.TransactionTimeout)
	}
	timeout, _ := c.timeouts.first()
	if timeout <= spent {
		return false
	}
	w.timeout, row.deadline, row.excused = timeout, w.began+timeout, true
	w.limit(w.limitAt)
	if stop := w.interrupted(); stop != nil {
		c.result.Outcome, c.result.Err = stop.Outcome, stop.Err
		return false
	}
	return true
}
