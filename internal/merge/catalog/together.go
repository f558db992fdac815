package catalog

import (
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// QuietSQL is true if the backend has heard of no change to any relation since it last asked for the file $1, which no relation has.
var QuietSQL = catalog.CountsScansSQL + " AND " + catalog.FileStaysUnknownSQL("$1")

// AllHoldSQL is true if the facts of many tables still hold. $2 is their Setting. Each has an element in the arrays from $3 on:
// its RelationList, Version, name as written, OID, Schema, RowSecurity and Readable, and whether its Version may be taken to hold while
// the column quiet is true.
const AllHoldSQL = `pg_catalog.texteq(` + ContextSQL + `, $2) AND NOT EXISTS (
  SELECT FROM (SELECT pg_catalog.unnest($3) AS relations, pg_catalog.unnest($4) AS version, pg_catalog.unnest($5) AS written, pg_catalog.unnest($6) AS own,
    pg_catalog.unnest($7) AS home, pg_catalog.unnest($8) AS secured, pg_catalog.unnest($9) AS readable, pg_catalog.unnest($10) AS known OFFSET 0) AS tables
  WHERE (pg_catalog.oideq(pg_catalog.to_regclass(written)::pg_catalog.oid, own) AND pg_catalog.has_schema_privilege(home, 'USAGE'::pg_catalog.text)
    AND pg_catalog.booleq(pg_catalog.row_security_active(own), secured) AND (NOT readable OR pg_catalog.has_table_privilege(own, 'SELECT'::pg_catalog.text))
    AND CASE WHEN quiet AND known THEN true
      ELSE pg_catalog.texteq(version, (SELECT ` + VersionOfR + ` FROM (SELECT relations::pg_catalog.oid[] AS r OFFSET 0) AS listed)) END) IS NOT TRUE)`

// Setting returns the value of ContextSQL under which t was read.
func (t *Table) Setting() string {
	if t.RowSecurity {
		return strings.TrimSuffix(t.Context(), "t")
	}
	return strings.TrimSuffix(t.Context(), "f")
}
