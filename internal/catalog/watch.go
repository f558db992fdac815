package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Watch is a set of catalog rows, present or to come, that are not built in. Unlike Versions, it is cheap enough to
// be read by each transaction. It has only a relation's own row, and none of its parts.
type Watch map[selection][]string

// selection takes the rows whose column has one of some values.
type selection struct{ table, column, condition string }

// Add adds the rows of a catalog that have one of some values in a column.
func (w Watch) Add(table, column string, values ...string) {
	w.add(selection{table, column, ""}, values...)
}

func (w Watch) add(s selection, values ...string) {
	for _, value := range values {
		w[s] = append(w[s], `"`+elementEscaper.Replace(value)+`"`)
	}
}

var elementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// Functions adds those that a key stands for.
func (w Watch) Functions(k Key) { w.key("pg_proc", "pro", k, "") }

// FunctionsOnPath adds those of a name in the schemas of the search path.
func (w Watch) FunctionsOnPath(name string) {
	w.add(selection{"pg_proc", "proname", " AND pronamespace OPERATOR(pg_catalog.=) ANY (ARRAY(SELECT oid FROM pg_catalog.pg_namespace" +
		" WHERE nspname OPERATOR(pg_catalog.=) ANY (pg_catalog.current_schemas(true))))"}, name)
}

// Relations adds those that a key stands for.
func (w Watch) Relations(k Key) {
	w.key("pg_class", "rel", k, " AND relpersistence OPERATOR(pg_catalog.<>) 't'")
}

// Types adds those that a key stands for, but for row types.
func (w Watch) Types(k Key) { w.key("pg_type", "typ", k, " AND typtype OPERATOR(pg_catalog.<>) 'c'") }

func (w Watch) key(table, prefix string, k Key, condition string) {
	if k.Schema != "" {
		condition += fmt.Sprintf(" AND %snamespace OPERATOR(pg_catalog.=) (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname OPERATOR(pg_catalog.=) %s)", prefix, sqltext.QuoteLiteral(k.Schema))
	}
	switch k.Form {
	case Named, Everywhere:
		w.add(selection{table, prefix + "name", condition}, k.Name)
	case Numbered:
		if k.OID >= FirstUserOID {
			w.Add(table, "oid", strconv.Itoa(int(k.OID)))
		}
	default: // any name
		w.add(selection{table, "true", condition}, "true")
	}
}

// Join adds all of another.
func (w Watch) Join(other Watch) {
	for s, values := range other {
		w[s] = append(w[s], values...)
	}
}

// unversioned has what a plan holds of a catalog's row, and what can change while the row stays and the server keeps the plan.
var unversioned = map[string]string{
	"pg_class":    ofSchema("relnamespace"),
	"pg_operator": ofSchema("oprnamespace"),
	"pg_proc":     ofSchema("pronamespace") + ", pg_catalog.has_function_privilege(oid, 'EXECUTE')",
	"pg_type": ofSchema("typnamespace") + ", ARRAY(SELECT xmin FROM pg_catalog.pg_enum" +
		" WHERE enumtypid OPERATOR(pg_catalog.=) ANY (ARRAY[pg_type.oid, typelem, typbasetype]) ORDER BY oid::pg_catalog.int8)",
}

// withheld selects the built-in rows that count too. A plan does not test the right to a call that it has folded or inlined.
var withheld = map[string]string{
	"pg_operator": " OR NOT pg_catalog.has_function_privilege(oprcode::pg_catalog.oid, 'EXECUTE')",
	"pg_proc":     " OR NOT pg_catalog.has_function_privilege(oid, 'EXECUTE')",
}

// ofSchema returns items for the right to the schema in a column, and for its name.
func ofSchema(column string) string {
	return fmt.Sprintf(", pg_catalog.has_schema_privilege(%s, 'USAGE'), pg_catalog.hashtext(pg_catalog.concat(%[1]s::pg_catalog.regnamespace))", column)
}

// SQL returns expressions of which one changes whenever such a row is made, changed or dropped, its schema is renamed, or the role gains or loses its use.
func (w Watch) SQL() (expressions []string) {
	for s, values := range w {
		array := "{" + strings.Join(slices.Compact(slices.Sorted(slices.Values(values))), ",") + "}"
		expressions = append(expressions, fmt.Sprintf(
			"ARRAY(SELECT pg_catalog.concat(oid, ' ', xmin%s) FROM pg_catalog.%s WHERE %s OPERATOR(pg_catalog.=) ANY (%s)"+
				" AND (oid::pg_catalog.int8 OPERATOR(pg_catalog.>=) %d%s)%s ORDER BY oid::pg_catalog.int8)",
			unversioned[s.table], s.table, s.column, sqltext.QuoteLiteral(array), FirstUserOID, withheld[s.table], s.condition))
	}
	slices.Sort(expressions)
	return expressions
}
