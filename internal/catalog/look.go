package catalog

import "fmt"

// A look shows whether a backend's plans are still those that a new session would make. The server ends a plan when an object in it
// changes, and all plans for a schema or an operator. These expressions cover the rest. See journal/shared-plans.md.
//
// A backend forgets all its lists of namesakes when any function changes, and all its misses of a file when any relation does.
// So it is asked for one that nobody else asks for, and its counts show whether it had to scan.

// The OIDs of indexes.
const functionNamesIndex, filesIndex = 2691, 3455

// HearSQL takes a lock, at which a backend hears of committed DDL. It is NULL.
const HearSQL = "pg_catalog.pg_relation_size(1::pg_catalog.oid::pg_catalog.regclass, 'main')"

// CountsScansSQL is true if the backend reads the catalog by its indexes, and counts that.
const CountsScansSQL = "pg_catalog.texteq(pg_catalog.current_setting('track_counts'), 'on') AND pg_catalog.texteq(pg_catalog.current_setting('ignore_system_indexes'), 'off')"

// WithoutScan is true if a condition is, and the backend has known that without a scan of an index. It needs CountsScansSQL.
func WithoutScan(index int, condition string) string {
	scans := fmt.Sprintf("pg_catalog.pg_stat_get_xact_numscans('%d')", index)
	return "pg_catalog.int8eq(" + scans + ", CASE WHEN " + condition + " THEN " + scans + " END) IS TRUE" // arguments are computed in their order
}

// These are true if the backend has heard of no change to any function, or relation, since it last computed them. HearSQL must come first.
var (
	FunctionsQuietSQL = WithoutScan(functionNamesIndex, "pg_catalog.to_regproc('pg_catalog.pgcarpool_has_no_such_look') IS NULL")
	RelationsQuietSQL = FileStaysUnknownSQL("'1'")
)

// FileStaysUnknownSQL is RelationsQuietSQL for a series of looks that has a small number of its own.
func FileStaysUnknownSQL(number string) string {
	return WithoutScan(filesIndex, "pg_catalog.pg_filenode_relation('0', "+number+") IS NULL")
}

// CastsSQL changes with the database's own casts. No cache tells of those, so it needs a new snapshot.
const CastsSQL = "(SELECT pg_catalog.bit_xor(pg_catalog.hashoidextended(oid, '0')) FROM pg_catalog.pg_cast WHERE oid OPERATOR(pg_catalog.>=) '16384'::pg_catalog.oid)"

// NoCastsSQL is true if CastsSQL is NULL, and costs less.
const NoCastsSQL = "NOT EXISTS (SELECT FROM pg_catalog.pg_cast WHERE oid OPERATOR(pg_catalog.>=) '16384'::pg_catalog.oid)"

// TypesSQL changes with what the names in an array stand for as types.
func TypesSQL(names string) string {
	return "ARRAY(SELECT pg_catalog.to_regtype(pg_catalog.unnest(" + names + "::pg_catalog.text[]))::pg_catalog.oid)"
}

// LabelsSQL changes with the labels of the enums in an array. It needs a new snapshot. The array is hidden from the planner, so that one plan serves all.
func LabelsSQL(enums string) string {
	return "(SELECT pg_catalog.bit_xor(pg_catalog.hash_array_extended(ARRAY[xmin], oid::pg_catalog.int8)) FROM pg_catalog.pg_enum" +
		" WHERE enumtypid OPERATOR(pg_catalog.=) ANY ((SELECT " + enums + "::pg_catalog.oid[])::pg_catalog.oid[]))"
}
