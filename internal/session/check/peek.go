package check

import (
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/schema"
)

// PeekSQL is a check for within a transaction. It changes nothing.
var PeekSQL = lease.Checks[0].SQL

// HoldsSoFar takes the rows of that, and reports whether the transaction's statements have run as they were proved.
func (c *Checker) HoldsSoFar(rows [][]string, db *schema.Database) bool {
	return c.IsMarked() && len(rows) == 1 && !c.HasRead(rows[0]) && !c.Reach.FallsShort() && c.verifiedSince(c.DoubtedSince(db))
}
