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

// leastAtCommit is the least by which a wait at the commit is prolonged. Each end of one costs a batch a rollback.
const leastAtCommit = time.Second

// prolong moves a timeout that has passed in a wait which it does not cover, and reports whether the row should go again.
func (c *Client) prolong() bool {
	w, row := &c.waiter, &c.row
	if !c.hasTimedOut() || w.cancelled.Load() {
		return false
	}
	spent := c.engine.now() - w.began
	if _, ofTransaction := c.timeouts.first(); ofTransaction || !row.waitsAtCommit() {
		return false
	}
	c.timeouts.statement = spent + max(spent, leastAtCommit) // and is not lifted, since the next wait may be for its own key
	w.timeout, _ = c.timeouts.first()
	row.deadline, row.excused = w.began+w.timeout, true
	w.limit(w.limitAt)
	if stop := w.interrupted(); stop != nil {
		c.result.Outcome, c.result.Err = stop.Outcome, stop.Err
		return false
	}
	return true
}
