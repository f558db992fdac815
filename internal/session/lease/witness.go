package lease

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// These statements explain a backend's reads at a cost that does not grow with the catalog. See journal/many-tables.md.

const attributesIndex, statisticsIndex = 2659, 3379

// ownPathSQL is Unhindered under a path that never changes, and is not NULL. The server analyses a prepared statement anew
// under each other path, so without it each change of tenant would cost that for all of the node's.
const ownPathSQL = "pg_catalog.concat(pg_catalog.set_config('jit', 'off', true), pg_catalog.set_config('lock_timeout', '10', true), " +
	"pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true))"

// OwnPath comes ahead of Names, Stamp, Settled and Recount.
var OwnPath = Statement{53, "SELECT WHERE " + ownPathSQL + " IS NULL"}

// Settled gives true if the backend has heard of each change of a schema that others could see before, and then the pages of their catalog.
// A commit is visible before other backends are told of it, but keeps its locks until they are.
var Settled = Statement{50, fmt.Sprintf(`SELECT CASE WHEN NOT EXISTS (SELECT FROM pg_catalog.pg_lock_status()
WHERE pg_catalog.oideq(relation, '%d') AND pg_catalog.texteq(mode, 'RowExclusiveLock')) THEN %s IS NULL END,
pg_catalog.int84div(pg_catalog.pg_relation_size('%[1]d'::pg_catalog.oid::pg_catalog.regclass, 'main'), 8192)`, pgNamespace, catalog.HearSQL)}

// LoadSchemas has the backend read each schema by its name and by its OID. A page of them costs about as much as Settled.
var LoadSchemas = Statement{55, `SELECT FROM pg_catalog.pg_namespace
WHERE pg_catalog.concat(pg_catalog.has_schema_privilege(pg_catalog.to_regnamespace(pg_catalog.quote_ident(nspname::pg_catalog.text))::pg_catalog.oid, 'USAGE')) IS NULL`}

// The columns of Recount's row.
const (
	RecountAnalysed = iota // when the server last analysed it. It does so again after any change of a schema
	RecountReads           // as a Mark gives them
	RecountOthers
)

// Recount takes the place of a new mark.
var Recount = Statement{51, "SELECT pg_catalog.hash_array_extended(ARRAY[pg_catalog.timestamptz 'now'], '0'), CASE WHEN " + UnzeroedSQL + " THEN " + readsSQL + " END, " + othersSQL}

// DifferInSchemasOnly compares a backend's Reads of all but relations.
func DifferInSchemasOnly(before, after Reads) bool {
	was, is := strings.Split(string(before), ","), strings.Split(string(after), ",")
	if before == "" || len(was) != len(is) {
		return false
	}
	at := othersBlocksAt + slices.Index(catalogs[ofRelations:], pgNamespace)
	is[at] = was[at]
	return slices.Equal(was, is)
}

// Untouched takes JSON lists of relations' OIDs and names. It gives true if the backend still has each of those relations as it
// last read it, each name stands for one in the first schema of the path, and none has a parent or a child.
//
// To open a relation waits for any DDL on it to be heard of, and reads its columns again if there has been some. A statistics
// object can be dropped under a transaction's locks, so the backend must have met none.
var Untouched = Statement{52, fmt.Sprintf(`SELECT pg_catalog.bool_and(CASE WHEN
(SELECT NOT (relhassubclass OR relispartition) FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) relation) THEN %s END IS TRUE) IS NOT FALSE
AND pg_catalog.int84eq(pg_catalog.pg_stat_get_xact_tuples_returned('%d'), 0) AND %s
FROM (SELECT pg_catalog.oidin(pg_catalog.textout(pg_catalog.json_array_elements_text((SELECT $1::pg_catalog.json)))) UNION ALL
SELECT (SELECT oid FROM pg_catalog.pg_class WHERE relname OPERATOR(pg_catalog.=) name AND relnamespace OPERATOR(pg_catalog.=) (
SELECT oid FROM pg_catalog.pg_namespace WHERE nspname OPERATOR(pg_catalog.=) pg_catalog.current_schema()))
FROM (SELECT pg_catalog.name(pg_catalog.json_array_elements_text((SELECT $2::pg_catalog.json)))) names (name)) opened (relation)`,
	catalog.WithoutScan(attributesIndex, "pg_catalog.pg_relation_size(relation::pg_catalog.regclass, 'main') IS NOT NULL"), statisticsIndex, UnzeroedSQL)}
