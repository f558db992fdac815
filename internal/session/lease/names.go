package lease

import "fmt"

// The server plans anew when an object that a plan uses changes, but not when a namesake comes to hide it. Some of a
// backend's caches are emptied by any change of their sort, though. So it is asked for a relation, a function and an operator
// that nobody else asks for. If it answers without a scan, none has changed since it was last asked. See journal/new-names.md.

// The columns of the row of Names.
const (
	QuietColumn = iota // "t" if no relation, function or operator has changed since the backend's last such row
	StampColumn        // differs once a collation or a text search object does; empty if the row proves nothing
	TypesColumn        // the OIDs that the given names stand for, with commas between them
)

var (
	missesSQL = sum([]string{scansOf("pg_class_tblspc_relfilenode_index"), scansOf("pg_proc_proname_args_nsp_index"), scansOf("pg_operator_oprname_l_r_n_index")})
	stampSQL  = "pg_catalog.concat(" + rowsOf("pg_collation") + ", " + rowsOf("pg_ts_config") + ", " + rowsOf("pg_ts_dict") + ")"
)

func scansOf(index string) string {
	return fmt.Sprintf("pg_catalog.pg_stat_get_xact_numscans('pg_catalog.%s'::pg_catalog.regclass)", index)
}

func rowsOf(table string) string {
	return fmt.Sprintf("ARRAY(SELECT xmin FROM pg_catalog.%s WHERE oid OPERATOR(pg_catalog.>=) 16384::pg_catalog.oid)", table)
}

// Names takes whether it has a transaction to itself, and an array of names of types. The server computes the arguments of
// a call in their order, and pg_relation_size takes a lock, at which a backend hears of all committed DDL.
// It proves nothing under an old snapshot, or if the search path lets built-in types be hidden.
var Names = Statement{12, "SELECT pg_catalog.int8eq(" + missesSQL + `, CASE WHEN pg_catalog.int4eq(pg_catalog.num_nulls(
pg_catalog.pg_relation_size(1::pg_catalog.oid::pg_catalog.regclass, 'main'), pg_catalog.pg_filenode_relation(0::pg_catalog.oid, 1::pg_catalog.oid),
pg_catalog.to_regproc('pg_catalog.pgcarpool_none'), pg_catalog.to_regoper('pg_catalog.pgcarpool_none')), 4) THEN ` + missesSQL + ` END),
CASE WHEN pg_catalog.texteq(pg_catalog.current_setting('track_counts'), 'on')
AND ((SELECT $1::pg_catalog.bool) OR pg_catalog.texteq(pg_catalog.current_setting('transaction_isolation'), 'read committed'))
AND pg_catalog.array_position(pg_catalog.current_schemas(false), 'pg_catalog'::pg_catalog.name, 2) IS NULL THEN ` + stampSQL + ` END,
pg_catalog.array_to_string(ARRAY(SELECT pg_catalog.to_regtype(pg_catalog.quote_ident(pg_catalog.unnest((SELECT $2::pg_catalog.text[]))))::pg_catalog.oid), ',', '0')`}
