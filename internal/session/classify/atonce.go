package classify

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// EndsAtOnce reports whether a statement leaves no transaction open when its Execute succeeds, though no Sync has come.
func EndsAtOnce(sql []byte, s *Summary, d sqltext.Dialect) bool {
	switch s.Only() {
	case Commit, Rollback:
		return !s.Opens
	case DiscardAll, CreateDatabase:
		return true
	}
	return !s.Plannable && slices.ContainsFunc(outsideBlocks, func(words []string) bool {
		c := newCursor(sql, d)
		return c.take(words...)
	})
}

// outsideBlocks has the starts of the other commands that commit at once. One with several transactions, such as VACUUM, leaves its last open.
var outsideBlocks = [][]string{{"alter", "system"}, {"drop", "database"}, {"create", "tablespace"}, {"drop", "tablespace"}}
