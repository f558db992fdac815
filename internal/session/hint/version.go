package hint

import (
	_ "embed"
	"strings"

	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/upstream/backend"
)

// Scope is a set of kinds of definition. Each kind has its own version, so that a stream of temporary tables or
// functions costs only the verifying of their like.
type Scope uint8

// The kinds. DDL on the first two leaves a sign, and so does that on operators and casts.
const (
	Relations Scope = 1 << iota // with their triggers, rules, policies, defaults and checks
	Functions
	Others // types, casts, operators, event triggers, and the triggers of partitions
	All    = Relations | Functions | Others

	scopes = 3
)

func (s Scope) has(i int) bool { return s&(1<<i) != 0 }

// Signs is what one backend has shown of DDL.
type Signs struct {
	Casts  string         // the value of CastsSQL at its last test
	last   Scope          // by its last test
	latest [scopes]Moment // when it last showed each
}

// Note takes the value of SignSQL, or All if a test has been stopped and its value lost.
func (s *Signs) Note(signs Scope) {
	first := signs &^ s.last
	if s.last = signs; first&Functions != 0 { // casts and domains mostly come with a new function
		signs |= Others
	}
	for i := range scopes {
		if signs.has(i) {
			s.latest[i] = Now()
		}
	}
}

// SignSQL is an expression for the Scope in which there may have been DDL since the backend last evaluated it.
//
// All DDL tells each backend to drop cache entries, and three kinds of entry go whatever the object: that no relation has
// some file number, and the lists of the functions and of the operators of some name. If looking one up takes a scan, the entry has gone.
// Each count is compared within one statement, so it does not matter when the server zeroes them.
const SignSQL = `CASE WHEN pg_catalog.texteq(pg_catalog.current_setting('track_counts'), 'off') THEN 3 ELSE pg_catalog.int4or(pg_catalog.int4or(
CASE WHEN pg_catalog.int8ne(` + relationScans + `, CASE WHEN pg_catalog.pg_filenode_relation(0, 1) IS NULL THEN ` + relationScans + ` END) THEN 1 ELSE 0 END,
CASE WHEN pg_catalog.int8ne(` + functionScans + `, CASE WHEN pg_catalog.to_regproc('pg_catalog.pgcarpool_absent') IS NULL THEN ` + functionScans + ` END) THEN 2 ELSE 0 END),
CASE WHEN pg_catalog.int8ne(` + operatorScans + `, CASE WHEN pg_catalog.to_regoper('pg_catalog.pgcarpool_absent') IS NULL THEN ` + operatorScans + ` END) THEN 4 ELSE 0 END) END`

// RelationSignsSQL is a count that stays the same within a transaction unless the backend has heard of DDL on some relation.
// It is like SignSQL, but leaves that its sign.
const RelationSignsSQL = `CASE WHEN pg_catalog.pg_filenode_relation(0, 2) IS NULL THEN pg_catalog.pg_stat_get_xact_numscans(3455) END`

// CastsSQL is an expression that changes with each new cast, which drops no cache entry that could be looked for.
const CastsSQL = `pg_catalog.concat((SELECT pg_catalog.sum(oid::pg_catalog.int8) FROM pg_catalog.pg_cast WHERE oid OPERATOR(pg_catalog.>=) '16384'))`

const (
	relationScans = `pg_catalog.pg_stat_get_xact_numscans('pg_catalog.pg_class_tblspc_relfilenode_index'::pg_catalog.regclass)`
	functionScans = `pg_catalog.pg_stat_get_xact_numscans('pg_catalog.pg_proc_proname_args_nsp_index'::pg_catalog.regclass)`
	operatorScans = `pg_catalog.pg_stat_get_xact_numscans('pg_catalog.pg_operator_oprname_l_r_n_index'::pg_catalog.regclass)`
)

var (
	//go:embed names.sql
	namesSQL string
	//go:embed versions.sql
	versionsTemplate string
	//go:embed definitions.sql
	definitionsTemplate string

	// The look-ups find the objects of a name in the same way.
	fragments = strings.NewReplacer("{names}", namesSQL,
		"{relations}", `(SELECT oid, relkind, reltype, relhassubclass FROM pg_class
WHERE relname = k.name AND relnamespace BETWEEN k.first AND k.last AND oid >= 16384 AND relpersistence <> 't' LIMIT k.most) c`,
		"{functions}", `(SELECT xmin, * FROM pg_proc WHERE proname = k.name AND pronamespace BETWEEN k.first AND k.last AND oid >= 16384
AND pronamespace <> pg_my_temp_schema() AND NOT pg_is_other_temp_schema(pronamespace) LIMIT k.most) f`,
		"{types}", `(SELECT oid, xmin, typtype, typdefaultbin FROM pg_type
WHERE typname = k.name AND typnamespace BETWEEN k.first AND k.last AND oid >= 16384 AND typtype <> 'c' LIMIT k.most) t`)

	definitionsSQL = fragments.Replace(definitionsTemplate)
	versionsSQL    = versionsOf(All, ", ") + " ORDER BY k.n"
)

// versionsOf returns a query for each name's versions in a Scope, with a separator between them.
func versionsOf(scope Scope, separator string) string {
	var sums []string
	for i, rows := range strings.Split(versionsTemplate, ";") {
		if scope.has(i) {
			sums = append(sums, "(SELECT coalesce(sum(hashint8(oid::int8 * 65599 + xmin::text::int8 + "+backend.StartedSQL+")::int8 + 2147483649), 0) FROM ("+rows+") parts (oid, xmin))")
		}
	}
	return fragments.Replace("SELECT " + strings.Join(sums, separator) + " FROM {names}")
}

// OutdatedSQL returns a condition that is true if a Reach is out of date, given expressions for its keys and its Version.
// It must run under ShieldSQL.
func OutdatedSQL(scope Scope, keys, version string) string {
	return "(SELECT coalesce(sum(v), 0) FROM (" + strings.ReplaceAll(versionsOf(scope, " + "), "$1", keys) + ") versions (v)) <> " + version + "::int8"
}

// LateSQL returns a condition like OutdatedSQL for All. It needs no shield, and
// costs next to nothing until it is evaluated, since only then are its two queries parsed, one after the other.
func LateSQL(keys, version string) string {
	queries := "SELECT " + neutralSQL + "; SELECT WHERE " + OutdatedSQL(All, "%1$L", "%2$L")
	return "pg_catalog.textne(pg_catalog.query_to_xml(pg_catalog.format(" +
		sqltext.QuoteLiteral(queries) + ", " + keys + ", " + version + "), false, true, '')::pg_catalog.text, '')"
}
