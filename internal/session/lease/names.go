package lease

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// Names gives true if no relation has changed since the backend last ran it or a Look, and then its Reads of all but relations.
// See journal/new-names.md.
var Names = Statement{12, "SELECT CASE WHEN " + catalog.HearSQL + " IS NULL THEN " + catalog.RelationsQuietSQL + " AND " + catalog.CountsScansSQL + " END, " + othersSQL}

// LookUp returns a query's Statement, if it is one of catalog.LookUps.
func LookUp(sql string) (Statement, bool) {
	i := slices.Index(catalog.LookUps[:], sql)
	return Statement{56 + i, sql}, i >= 0
}
