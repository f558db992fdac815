package plan

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// spelling returns a text for a stored expression, and whether that means the same whatever other roles create.
// A client's own statement reaches such an expression by no name, so a namesake must not get to run with its rights.
func (b *builder) spelling(printed string) (string, bool) {
	sql, ok := sqltext.Qualify(printed)
	return sql, ok && !slices.ContainsFunc(b.Names.Functions, func(f catalog.Function) bool {
		return f.Stored && f.Loose && (strings.Contains(printed, strings.ReplaceAll(f.Name, `"`, `""`)) || strings.Contains(printed, "OPERATOR("))
	})
}
