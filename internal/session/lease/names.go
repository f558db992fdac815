package lease

// A backend forgets that a file belongs to no relation when any relation changes. So it is asked for one that nobody else
// asks for. If it answers without a scan, none has changed since it was last asked. See journal/new-names.md.

const missesSQL = "pg_catalog.pg_stat_get_xact_numscans('pg_catalog.pg_class_tblspc_relfilenode_index'::pg_catalog.regclass)"

// hearSQL takes a lock, at which a backend hears of committed DDL. It is NULL.
const hearSQL = "pg_catalog.pg_relation_size(1::pg_catalog.oid::pg_catalog.regclass, 'main')"

// Names gives true if no relation has changed since the backend last ran it, and then its Reads of all but relations.
// The server computes the arguments of a call in their order.
var Names = Statement{12, "SELECT pg_catalog.int8eq(" + missesSQL + `, CASE WHEN pg_catalog.int4eq(pg_catalog.num_nulls(
` + hearSQL + `, pg_catalog.pg_filenode_relation(0::pg_catalog.oid, 1::pg_catalog.oid)), 2)
THEN ` + missesSQL + " END) AND pg_catalog.texteq(pg_catalog.current_setting('track_counts'), 'on'), " + othersSQL}
