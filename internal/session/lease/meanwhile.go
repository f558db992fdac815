package lease

import (
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Definitions that are verified behind a statement may have been others while it ran. So a backend has witnesses for that,
// which it forgets when any function or operator changes, or if it falls too far behind the news of DDL in any database. See journal/lent-backends.md.
const (
	noFunctionSQL = "pg_catalog.to_regproc('pg_catalog.pgcarpool_has_no_such_loan') IS NULL"
	noOperatorSQL = "pg_catalog.to_regoper('pg_catalog.#@#@#') IS NULL"
)

// checksSQL counts the checks of domains that the backend has loaded. No statement that is lent to names a domain, so any more come of one that has come and gone.
var checksSQL = "pg_catalog.pg_stat_get_xact_tuples_fetched('" + strconv.Itoa(domainChecksIndex) + "')"

// nextXIDSQL is the ID behind those of all transactions that have ended.
const nextXIDSQL = "pg_catalog.xid(pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot()))"

const witnessesSQL = "pg_catalog.num_nulls(" + noFunctionSQL + ", " + noOperatorSQL + ")"

var (
	// Watch is part of each mark, and returns no row.
	Watch = Statement{41, "SELECT WHERE " + witnessesSQL + " IS NULL"}
	// Witness is Watch ahead of a statement on a lent backend. It returns that count, and nextXIDSQL.
	Witness = Statement{40, "SELECT " + checksSQL + ", " + nextXIDSQL + " WHERE " + witnessesSQL + " IS NOT NULL"}
)

// These find a commit that is visible, though other backends may not have been told of it yet. It still has its locks.
const (
	untoldDropSQL = `EXISTS (SELECT FROM pg_catalog.pg_lock_status() l WHERE pg_catalog.texteq(mode, 'AccessExclusiveLock')
AND pg_catalog.oideq(database, (SELECT database FROM pg_catalog.pg_lock_status() WHERE pg_catalog.int4eq(pid, pg_catalog.pg_backend_pid()) AND pg_catalog.oideq(relation, '1255') LIMIT 1))
AND (pg_catalog.oideq(classid, '1255') AND (SELECT oid FROM pg_catalog.pg_proc WHERE oid OPERATOR(pg_catalog.=) l.objid) IS NULL
OR pg_catalog.oideq(classid, '2617') AND (SELECT oid FROM pg_catalog.pg_operator WHERE oid OPERATOR(pg_catalog.=) l.objid) IS NULL))`
	untoldBodySQL = `EXISTS (SELECT FROM pg_catalog.pg_lock_status() l, pg_catalog.pg_proc p
WHERE l.transactionid OPERATOR(pg_catalog.=) p.xmin AND l.granted AND p.oid OPERATOR(pg_catalog.>=) '16384'::pg_catalog.oid)`
)

// ChangedMeanwhileSQL returns a query that has a row if code has changed since Witness gave a row, or else if a function or operator has since Watch.
// outdated says that the statement runs code, and that a definition of its proof is no longer the same. Its relations it has locked.
func ChangedMeanwhileSQL(outdated bool, witnessed []string) string {
	untold := untoldDropSQL
	if outdated {
		untold += " OR " + untoldBodySQL
	}
	quiet := "functions AND operators AND " + catalog.CountsScansSQL
	if witnessed != nil {
		quiet += " AND pg_catalog.int8eq(" + checksSQL + ", " + sqltext.QuoteLiteral(witnessed[0]) + ")"
	}
	return "SELECT FROM (SELECT CASE WHEN " + untold + " THEN true ELSE " + catalog.HearSQL + " IS NOT NULL END, " +
		catalog.WithoutScan(namesakesIndex, noFunctionSQL) + ", " + catalog.WithoutScan(operatorNamesIndex, noOperatorSQL) +
		" OFFSET 0) quiet (untold, functions, operators) WHERE untold OR NOT (" + quiet + ")"
}

// SchemasChangedSQL returns one that has a row if one of some schemas has changed since. It may have lent its name to another.
func SchemasChangedSQL(names, witnessed []string) string {
	return `SELECT FROM pg_catalog.pg_namespace WHERE nspname OPERATOR(pg_catalog.=) ANY (` + sqltext.TextArray(names) + `::pg_catalog.name[])
AND pg_catalog.int4le(pg_catalog.age(xmin), pg_catalog.age(` + sqltext.QuoteLiteral(witnessed[1]) + `::pg_catalog.xid)) AND pg_catalog.int4gt(pg_catalog.age(xmin), pg_catalog.age(` + nextXIDSQL + `))`
}
