package catalog

import (
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// QuietSQL is true if the backend has heard of no change to any relation since it last asked for the file $1, which no relation has.
var QuietSQL = catalog.CountsScansSQL + " AND " + catalog.FileStaysUnknownSQL("$1")

// ChangedSQL returns the places, from 1, of those among many tables whose facts no longer hold. $2 is their Setting. Each has an element in the
// arrays from $3 on: its RelationList, Version, name as written (empty for a call), OID, Schema, RowSecurity and Readable, and whether its
// Version may be taken to hold while the column quiet is true. A schema that is gone or closed raises no error.
const ChangedSQL = `SELECT place FROM (SELECT pg_catalog.generate_subscripts($3, 1) AS place,
    pg_catalog.unnest($3) AS relations, pg_catalog.unnest($4) AS version, pg_catalog.unnest($5) AS written, pg_catalog.unnest($6) AS own,
    pg_catalog.unnest($7) AS home, pg_catalog.unnest($8) AS secured, pg_catalog.unnest($9) AS readable, pg_catalog.unnest($10) AS known OFFSET 0) AS tables
  WHERE CASE WHEN pg_catalog.has_schema_privilege(pg_catalog.to_regnamespace(pg_catalog.quote_ident(home))::pg_catalog.oid, 'USAGE'::pg_catalog.text)
    THEN CASE WHEN pg_catalog.texteq(written, '') THEN true ELSE pg_catalog.oideq(pg_catalog.to_regclass(written)::pg_catalog.oid, own) END
    AND pg_catalog.booleq(pg_catalog.row_security_active(own), secured) AND (NOT readable OR pg_catalog.has_table_privilege(own, 'SELECT'::pg_catalog.text))
    AND CASE WHEN quiet AND known THEN true
      ELSE pg_catalog.texteq(version, (SELECT ` + VersionOfR + ` FROM (SELECT relations::pg_catalog.oid[] AS r OFFSET 0) AS listed)) END END IS NOT TRUE`

// AllHoldSQL takes the same, and is true if there are none.
const AllHoldSQL = `pg_catalog.texteq(` + ContextSQL + `, $2) AND NOT EXISTS (` + ChangedSQL + `)`

// Setting returns the value of ContextSQL under which t was read.
func (t *Table) Setting() string {
	if t.RowSecurity {
		return strings.TrimSuffix(t.Context(), "t")
	}
	return strings.TrimSuffix(t.Context(), "f")
}
