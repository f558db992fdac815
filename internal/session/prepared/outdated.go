package prepared

import (
	_ "embed"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// OutdatedSQL tells whether the server would have ended a statement's plan.
//
//go:embed outdated.sql
var OutdatedSQL string

// Use is the latest time at which the server would have looked whether a statement must be analysed again.
type Use struct {
	At     plain.Moment
	Lookup Lookup

	Horizon string // the next transaction; empty until the server has been asked
}
