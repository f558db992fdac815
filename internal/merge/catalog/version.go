package catalog

import (
	"fmt"
	"strconv"
	"strings"
)

// ContextSQL is an expression for what a role's own rights and defaults can change about a table's facts and a statement's names.
const ContextSQL = `pg_catalog.concat_ws(' ', pg_catalog.current_schemas(true), pg_catalog.current_setting('default_transaction_isolation'),
  pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('backslash_quote'))`

// VersionStartOfR is an expression for the start of VersionOfR: the part that can differ between roles, or change without DDL.
const VersionStartOfR = `pg_catalog.concat((SELECT ` + ContextSQL + `), pg_catalog.row_security_active(r[1]))`

// indexMatters is true for a row of pg_index that can refuse a row, or run an expression or code that is not built in.
const indexMatters = `indisunique OR indisexclusion OR indexprs IS NOT NULL OR indpred IS NOT NULL
  OR '16384' OPERATOR(pg_catalog.<=) ANY (indclass::pg_catalog.oid[])`

// VersionOfR is an expression for the version of the table whose RelationList is r.
// Any change to a catalog row gives it a new xmin. ANALYZE and VACUUM give none. A server that has lost commits gives their IDs again; see Table.Recoveries.
const VersionOfR = `pg_catalog.concat(` + VersionStartOfR + `, pg_catalog.encode(pg_catalog.sha256(pg_catalog.textsend(pg_catalog.concat(
  ARRAY(SELECT xmin FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) ANY (r) ORDER BY oid),
  ARRAY(SELECT xmin FROM pg_catalog.pg_attribute WHERE attrelid OPERATOR(pg_catalog.=) ANY (r) AND attnum OPERATOR(pg_catalog.>) 0 ORDER BY attrelid, attnum),
  ARRAY(SELECT xmin FROM pg_catalog.pg_attrdef WHERE adrelid OPERATOR(pg_catalog.=) ANY (r) ORDER BY adrelid, adnum),
  ARRAY(SELECT xmin FROM pg_catalog.pg_constraint WHERE conrelid OPERATOR(pg_catalog.=) ANY (r) ORDER BY conrelid, contypid, conname),
  ARRAY(SELECT xmin FROM pg_catalog.pg_index WHERE indrelid OPERATOR(pg_catalog.=) ANY (r) AND (` + indexMatters + `) ORDER BY indrelid, indexrelid),
  ARRAY(SELECT xmin FROM pg_catalog.pg_statistic_ext WHERE stxrelid OPERATOR(pg_catalog.=) ANY (r) AND stxexprs IS NOT NULL ORDER BY oid),
  ARRAY(SELECT xmin FROM pg_catalog.pg_trigger WHERE tgrelid OPERATOR(pg_catalog.=) ANY (r) ORDER BY tgrelid, tgname),
  ARRAY(SELECT xmin FROM pg_catalog.pg_policy WHERE polrelid OPERATOR(pg_catalog.=) ANY (r) ORDER BY polrelid, polname),
  ARRAY(SELECT xmin FROM pg_catalog.pg_rewrite WHERE ev_class OPERATOR(pg_catalog.=) ANY (r) ORDER BY ev_class, rulename),
  ARRAY(SELECT xmin FROM pg_catalog.pg_inherits
    WHERE inhparent OPERATOR(pg_catalog.=) ANY (ARRAY(SELECT oid FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) ANY (r)
      AND (relkind OPERATOR(pg_catalog.=) 'p' OR oid OPERATOR(pg_catalog.=) r[1]))) ORDER BY inhparent, inhrelid),
  ARRAY(SELECT xmin FROM pg_catalog.pg_namespace WHERE oid OPERATOR(pg_catalog.=) (
    SELECT relnamespace FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) r[1]))))), 'hex'))`

// VersionSQL takes a table's RelationList, and returns its version.
const VersionSQL = `SELECT ` + VersionOfR + `
FROM (SELECT $1::pg_catalog.oid[] AS r OFFSET 0) AS relations`

// ReadVersion returns a text that changes whenever DDL changes t's facts. It
// costs a new backend a fraction of what ReadTable does, and takes no lock.
func ReadVersion(query Query, t *Table) (string, error) {
	text, err := query("SELECT "+asClient(VersionSQL), t.RelationList())
	if err != nil {
		return "", fmt.Errorf("reading the version of table %s: %w", t.QualifiedName(), err)
	}
	return string(text), nil
}

// RelationList returns the text of an array of t and its Relations.
func (t *Table) RelationList() string { return t.listWith(t.Relations()) }

// MemberList returns that of t and its Members.
func (t *Table) MemberList() string { return t.listWith(t.Members) }

func (t *Table) listWith(others []uint32) string {
	oids := []string{strconv.Itoa(int(t.OID))}
	for _, oid := range others {
		oids = append(oids, strconv.Itoa(int(oid)))
	}
	return "{" + strings.Join(oids, ",") + "}"
}
