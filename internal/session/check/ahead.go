package check

import "github.com/pgcarpool/pgcarpool/internal/plain"

// The check shows a change only once a transaction has run. A convoy must hear of one before, since its reads could then not run again.
// So its proofs are verified since SeenChange, and it has a look ahead of it.

// SeenChange returns when the backend's looks last showed one, or could not tell.
func (c *Checker) SeenChange() plain.Moment {
	c.settleLook()
	return max(c.sight.since, c.quietSince)
}

// LookNow has an idle backend look, in a round trip of its own. A loss shows at the next exchange.
func (c *Checker) LookNow() {
	_, _ = c.ask(func() { c.QueueLook(plain.Held{}) }) // a look without a row counts as a change
}
