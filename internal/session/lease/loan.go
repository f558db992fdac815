package lease

import "github.com/pgcarpool/pgcarpool/internal/catalog"

// Definitions that are verified behind a statement may have been others while it ran. So a lent backend has witnesses of its own,
// which it forgets when any function or operator changes. See journal/lent-backends.md.
const (
	noFunctionSQL = "pg_catalog.to_regproc('pg_catalog.pgcarpool_has_no_such_loan') IS NULL"
	noOperatorSQL = "pg_catalog.to_regoper('pg_catalog.#@#@#') IS NULL"

	// It forgets this one only if it has fallen so far behind the news of DDL, in any database, that it must forget all.
	noSchemaSQL, schemaNamesIndex = "pg_catalog.to_regproc('pgcarpool_has_no_such_schema.f') IS NULL", 2684
)

// Witness comes ahead of a transaction on a lent backend.
var Witness = Statement{40, "SELECT WHERE pg_catalog.num_nulls(" + noFunctionSQL + ", " + noOperatorSQL + ", " + noSchemaSQL + ") IS NULL"}

// These find a commit that is visible, though other backends may not have been told of it yet. It still has its locks.
const (
	untoldDropSQL = `EXISTS (SELECT FROM pg_catalog.pg_lock_status() l WHERE pg_catalog.texteq(mode, 'AccessExclusiveLock')
AND pg_catalog.oideq(database, (SELECT database FROM pg_catalog.pg_lock_status() WHERE pg_catalog.int4eq(pid, pg_catalog.pg_backend_pid()) AND pg_catalog.oideq(relation, '1255') LIMIT 1))
AND (pg_catalog.oideq(classid, '1255') AND (SELECT oid FROM pg_catalog.pg_proc WHERE oid OPERATOR(pg_catalog.=) l.objid) IS NULL
OR pg_catalog.oideq(classid, '2617') AND (SELECT oid FROM pg_catalog.pg_operator WHERE oid OPERATOR(pg_catalog.=) l.objid) IS NULL))`
	untoldBodySQL = `EXISTS (SELECT FROM pg_catalog.pg_lock_status() l, pg_catalog.pg_proc p
WHERE l.transactionid OPERATOR(pg_catalog.=) p.xmin AND l.granted AND p.oid OPERATOR(pg_catalog.>=) '16384'::pg_catalog.oid)`
)

// ChangedMeanwhileSQL returns a query that has a row if code has changed since Witness, or since that query last ran.
// outdated says that the transaction runs code, and that a definition of its proofs is no longer the same. Its relations it has locked.
func ChangedMeanwhileSQL(outdated bool) string {
	untold, changed := untoldDropSQL, "kept AND NOT (functions AND operators)"
	if outdated {
		untold, changed = untold+" OR "+untoldBodySQL, "NOT (functions AND operators)"
	}
	return "SELECT FROM (SELECT CASE WHEN " + untold + " THEN true ELSE " + catalog.HearSQL + " IS NOT NULL END, " +
		catalog.WithoutScan(namesakesIndex, noFunctionSQL) + ", " + catalog.WithoutScan(operatorNamesIndex, noOperatorSQL) + ", " +
		catalog.WithoutScan(schemaNamesIndex, noSchemaSQL) +
		" OFFSET 0) quiet (untold, functions, operators, kept) WHERE untold OR NOT " + countedSQL + " OR " + changed
}
