package check

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
)

// The check shows a change only once a transaction has run. A convoy must hear of one before, since its reads could then not run again.
// So its proofs are verified since SeenChange, and it has a look ahead of it: a Guard at its head, or else LookNow.

// calmAfter is how long a change is followed by no Guard, whose failure costs the server's log an error.
const calmAfter = plain.Moment(time.Second)

// SeenChange returns when the backend's looks last showed one, or could not tell.
func (c *Checker) SeenChange() plain.Moment {
	c.settleLook()
	return max(c.sight.since, c.quietSince)
}

// IsCalm reports whether a Guard is likely to pass.
func (c *Checker) IsCalm() bool { return c.sight.stamp != "" && plain.Now()-c.ChangedAt() > calmAfter }

// Guard returns a statement that fails if a definition has changed since the last look. Then NoteChange must follow.
func (c *Checker) Guard() (lease.Statement, []string) {
	return (&lease.Look{Guards: true, Stamp: c.sight.stamp}).Statement()
}

// NoteChange takes one that no later look will show.
func (c *Checker) NoteChange() { c.sight.since, c.quietSince = plain.Now(), plain.Now() }

// LookNow has an idle backend look, in a round trip of its own. A loss shows at the next exchange.
func (c *Checker) LookNow() {
	_, _ = c.ask(func() { c.QueueLook(plain.Held{}) }) // a look without a row counts as a change
}
