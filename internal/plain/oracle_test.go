//go:build cgo

package plain

import (
	"encoding/json"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	pgquery "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// The scan of a query must have each relation, function and type that PostgreSQL's own parser finds in it.
func FuzzNames(f *testing.F) {
	for _, sql := range samples(f) {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, sql string) { compareNames(t, sql) })
}

func compareNames(t *testing.T, sql string) (compared bool) {
	uses, parses := parsedUses(sql)
	if found := scan(sql); parses && found.why == "" {
		for key, u := range uses {
			if has := found.uses()[key]; has&u != u {
				t.Errorf("%q: %v has the uses %b, not %b", sql, key, has, u)
			}
		}
	}
	return len(uses) > 0
}

// parsedUses returns what the parser finds in a text, if that is one query.
func parsedUses(sql string) (uses map[catalog.Key]use, parses bool) {
	if len(sql) > 4000 || strings.ContainsRune(sql, 0) || hasHole(sql) || !utf8.ValidString(sql) {
		return nil, false
	}
	text, err := pgquery.ParseToJSON(sql)
	var tree any
	if err != nil || json.Unmarshal([]byte(text), &tree) != nil {
		return nil, false
	}
	c := newCursor([]byte(sql), standard)
	if !c.startsQuery() && !c.is("call", "explain", "declare", "truncate") || c.hasAny(";", "create", "refresh") {
		return nil, true
	}
	uses = map[catalog.Key]use{}
	demand := func(names []string, u use) {
		if key := keyOf(names); key.Schema != "pg_catalog" {
			uses[key] |= u
		}
	}
	var visit func(label string, node any)
	visit = func(label string, node any) {
		if list, ok := node.([]any); ok {
			for _, item := range list {
				visit(label, item)
			}
		}
		object, _ := node.(map[string]any)
		written := map[string]use{"InsertStmt": insert | fill, "UpdateStmt": update, "DeleteStmt": remove, "MergeStmt": insert | update | remove}
		switch {
		case label == "lockingClause", label == "intoClause", label == "into", object == nil:
			return
		case label == "RangeVar":
			demand(relationName(object), read)
		case written[label] != 0:
			demand(relationName(object["relation"]), written[label])
		case label == "FuncCall", label == "funccall":
			demand(nameParts(object["funcname"]), invoke)
		case (label == "typeName" || label == "TypeName") && object["typmods"] != nil: // no row type takes those
			demand(nameParts(object["names"]), coerce)
		case label == "typeName", label == "TypeName":
			demand(nameParts(object["names"]), typed)
		case label == "ColumnRef", label == "A_Indirection":
			names := slices.Concat([]string{""}, nameParts(object["indirection"]))
			if label == "ColumnRef" {
				names = nameParts(object["fields"])
			}
			if len(names) > 1 && names[len(names)-1] != "" {
				demand(names[len(names)-1:], field)
			}
		}
		for name, child := range object {
			visit(name, child)
		}
	}
	visit("", tree)
	return uses, true
}

func relationName(node any) []string {
	object, _ := node.(map[string]any)
	schema, _ := object["schemaname"].(string)
	name, _ := object["relname"].(string)
	return []string{schema, name}
}

// nameParts returns "" for a part that is no name.
func nameParts(node any) (parts []string) {
	list, _ := node.([]any)
	for _, item := range list {
		text, _ := item.(map[string]any)["String"].(map[string]any)
		part, _ := text["sval"].(string)
		parts = append(parts, part)
	}
	return parts
}

// Whatever fills the holes of a template that is accepted, the text does nothing that the template does not.
func FuzzTemplate(f *testing.F) {
	for _, template := range []string{
		"SELECT %I, %L FROM q.%1$I t WHERE t.%1$I = %3$s", "INSERT INTO %I (%1$I) VALUES (%L) ON CONFLICT (%1$I) DO UPDATE SET %1$I = '%3$s'",
		"WITH w AS (DELETE FROM %I RETURNING *) SELECT (%1$I IS NULL), $1.%1$I, ($1).%1$I", "SET LOCAL ROLE %I; SET LOCAL a.b = %L",
		"CREATE TABLE %I PARTITION OF t_%3$s FOR VALUES IN (%2$L)", "TRUNCATE %I; COPY %1$I FROM STDIN", "MERGE INTO %I USING %1$I ON true WHEN MATCHED THEN %1$I",
		"DECLARE %I CURSOR FOR TABLE %1$I", "SELECT NULL::%I, 1 AS %1$I",
	} {
		for _, name := range []string{"set", "delete", "update", "temp", "setseed", `a"; SET x`} {
			f.Add(template, name, `'\; --`, int8(-1))
		}
	}
	f.Fuzz(func(t *testing.T, template, name, text string, n int8) {
		compareFilled(t, template, name, text, n)
	})
}

// Each token of each sample query becomes a hole in turn, and is then filled with words that mean something.
func TestHolesInQueries(t *testing.T) {
	if accepted := punchHoles(t, samples(t)); accepted < 100 {
		t.Errorf("only %d templates are accepted", accepted)
	}
}

func punchHoles(t *testing.T, queries []string) (accepted int) {
	for _, sql := range queries {
		sql = strings.ReplaceAll(sql, "%", "+")
		if uses, _ := parsedUses(sql); len(uses) == 0 {
			continue
		}
		for c := newCursor([]byte(sql), standard); !c.done(); c.advance() {
			for _, hole := range []string{"%1$I", "%2$L", "%3$s"} {
				template := sql[:c.tok.Start] + hole + sql[c.tok.End:]
				if hole != "%1$I" && !isLiteral(c.tok) || !compareFilled(t, template, "setseed", `'\`, -1) {
					continue
				}
				accepted++
				for _, name := range []string{"update", "delete", "insert", "merge", "set", "temp", "values", "operator", "nothing"} {
					compareFilled(t, template, name, "", 1)
				}
			}
		}
	}
	return accepted
}

// compareFilled reports whether the template is accepted.
func compareFilled(t *testing.T, template, name, text string, n int8) bool {
	if hasHole(template+name+text) || name == "" || len(name) > 60 {
		return false
	}
	general := newScanner(standard, fromBody)
	general.execute(format(texts(template), []value{unknown, unknown, {alts: number.alts}}), []bool{true})
	filled, known := format(texts(template), []value{texts(name), texts(text), texts(strconv.Itoa(int(n)))}).constant()
	if general.why != "" || !known {
		return false
	}
	uses, parses := parsedUses(filled)
	if !parses {
		return true
	}
	if own := scan(filled); own.why == "" && own.Kinds&listed&^general.Kinds != 0 {
		t.Errorf("%q adds the kinds %b", filled, own.Kinds&listed&^general.Kinds)
	}
	covers := general.uses()
	for key, u := range uses {
		if u &= invoke | read | write; !isCovered(covers, key, u) {
			t.Errorf("%q adds the use %b of %v to %q", filled, u, key, template)
		}
	}
	return true
}

func isCovered(uses map[catalog.Key]use, key catalog.Key, u use) bool {
	for other, does := range uses {
		fits, _ := path.Match(strings.NewReplacer("%", "*", "_", "?").Replace(other.Name), strings.ReplaceAll(key.Name, "/", "_"))
		if (other.Name == key.Name || other.Form == catalog.Like && fits) && (other.Schema == "" || other.Schema == key.Schema) {
			u &^= does
		}
	}
	return u == 0
}
