package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// FirstUserOID is the lowest OID of an object that is not built in.
const FirstUserOID = 16384

// Digest is SQL expressions, each of which may also be a list of several.
type Digest []string

// Condition returns one that holds while they keep their present values.
func (d Digest) Condition(s Server) (string, error) {
	var terms []string
	for _, part := range d {
		terms = append(terms, "pg_catalog.concat("+part+")")
	}
	text, err := s.Evaluate("pg_catalog.to_json(ARRAY[" + strings.Join(terms, ", ") + "])")
	if err != nil {
		return "", err
	}
	var values []string
	err = decode([]byte(text), &values)
	for i, value := range values {
		terms[i] += " OPERATOR(pg_catalog.=) " + sqltext.QuoteLiteral(value)
	}
	return strings.Join(terms, " AND "), err
}

// Digest returns one that changes when any domain, function
// or operator that n depends on does, when one gains an overload that its name could mean, or when a name
// comes to mean another type, sequence, constraint, schema, enum value or search configuration.
// Such DDL neither locks nor invalidates a table. It is empty if there are none.
func (n *Names) Digest(ask *Ask) Digest {
	watch := catalog.Watch{}
	var domains, enums []string
	for _, t := range n.Types {
		if t.Kind == KindDomain {
			domains = append(domains, strconv.Itoa(int(t.OID)))
		}
		if t.Labels != nil && ask.Strings {
			enums = append(enums, strconv.Itoa(int(t.OID)))
		}
	}
	functions, schemas := n.watchFunctions(watch, ask)
	watch.Add("pg_type", "oid", domains...)
	watch.Add("pg_constraint", "contypid", domains...)
	watch.Add("pg_enum", "enumtypid", enums...)
	watch.Add("pg_operator", "oprname", ask.Operators...)
	parts := watch.SQL()
	if ask.Strings && slices.ContainsFunc(functions, func(name string) bool { return strings.HasSuffix(name, "to_tsvector") }) {
		parts = append(parts, "ARRAY(SELECT xmin FROM pg_catalog.pg_ts_config ORDER BY oid::pg_catalog.int8)")
	}
	for _, name := range ask.Sequences {
		parts = append(parts, fmt.Sprintf("ARRAY(SELECT pg_catalog.concat(seqrelid, ' ', xmin) FROM pg_catalog.pg_sequence WHERE seqrelid OPERATOR(pg_catalog.=) pg_catalog.to_regclass(%s))",
			sqltext.QuoteLiteral(name)))
	}
	for _, c := range ask.Qualified {
		own := fmt.Sprintf("(SELECT oid FROM pg_catalog.pg_attrdef WHERE adrelid OPERATOR(pg_catalog.=) '%d' AND adnum OPERATOR(pg_catalog.=) '%d')", ask.Table, c.Number)
		parts = append(parts, namesIn("pg_attrdef", own), namesIn("pg_type", fmt.Sprintf("'%d'", c.Type)))
	}
	if ask.Constraint != "" { // renaming its index renames it too
		parts = append(parts, fmt.Sprintf("ARRAY(SELECT pg_catalog.concat(oid, ' ', xmin) FROM pg_catalog.pg_constraint WHERE conrelid OPERATOR(pg_catalog.=) '%d' AND contypid OPERATOR(pg_catalog.=) '0' AND conname OPERATOR(pg_catalog.=) %s)",
			ask.Table, sqltext.QuoteLiteral(ask.Constraint)))
	}
	// The server tests the right to use a schema only when it parses a statement, and a role can lose that without DDL.
	for _, name := range slices.Compact(slices.Sorted(slices.Values(schemas))) {
		if name != "pg_catalog" {
			parts = append(parts, fmt.Sprintf("ARRAY(SELECT oid FROM pg_catalog.pg_namespace WHERE nspname OPERATOR(pg_catalog.=) %s AND pg_catalog.has_schema_privilege(oid, 'USAGE'))",
				sqltext.QuoteLiteral(name)))
		}
	}
	for _, name := range ask.TypeNames {
		if n.TypeNames[name] >= FirstUserOID {
			parts = append(parts, fmt.Sprintf("pg_catalog.to_regtype(%s)::pg_catalog.oid", sqltext.QuoteLiteral(name)))
		}
	}
	return parts
}

// watchFunctions returns the names of those that a statement may spell, and the schemas that it does.
func (n *Names) watchFunctions(watch catalog.Watch, ask *Ask) (functions, schemas []string) {
	for _, f := range n.Functions {
		switch {
		case !f.BuiltIn && (f.Asked == "" || f.Types[0] == triggerOID): // no statement spells it
			watch.Functions(catalog.ByOID(f.OID))
		case !f.BuiltIn || f.Effect() != Clock && slices.Contains(ask.Spelled, f.Asked):
			functions = append(functions, f.Name)
			if watch.FunctionsOnPath(f.Name); f.Stored && !f.BuiltIn {
				watch.Functions(catalog.ByName(f.Schema, f.Name))
			}
		}
	}
	for _, f := range ask.Functions {
		functions = append(functions, f.Name)
		if f.Schema != "" {
			schemas = append(schemas, f.Schema)
			watch.Functions(catalog.ByName(f.Schema, f.Name))
		} else {
			watch.FunctionsOnPath(f.Name)
		}
	}
	return functions, schemas
}

// namesIn returns an expression that changes with the full name of anything on which a row of a catalog depends.
func namesIn(table, oid string) string {
	return fmt.Sprintf("ARRAY(SELECT pg_catalog.hashtext((pg_catalog.pg_identify_object(refclassid, refobjid, 0)).identity) FROM pg_catalog.pg_depend"+
		" WHERE classid OPERATOR(pg_catalog.=) 'pg_catalog.%s'::pg_catalog.regclass AND objid OPERATOR(pg_catalog.=) %s ORDER BY 1)", table, oid)
}
