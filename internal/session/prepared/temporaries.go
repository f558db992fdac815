package prepared

import (
	"maps"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// The server analyses a statement anew when its session gets a temporary schema, but not for any later temporary object.
// So a statement goes on with a permanent table that such an object has come to hide, and a new copy of it would not.

// Temporaries is what a client's temporary schema holds, from one statement that may change that to the next.
// It is nil while the client has no such schema.
type Temporaries struct {
	read   bool            // from the server. Until then it may have a schema, and more names
	schema bool            // there is one
	hides  map[string]bool // by each name, whether a permanent relation or type on the path has it too
}

// NoTemporaries is an empty temporary schema.
var NoTemporaries = &Temporaries{read: true, schema: true}

// NewTemporaries returns what follows a statement that makes objects of these names, and perhaps others.
func NewTemporaries(names []string) *Temporaries {
	t := &Temporaries{schema: true, hides: map[string]bool{}}
	for _, name := range names {
		t.hides[name] = false
	}
	return t
}

// Unread reports whether the server has yet to be asked.
func (t *Temporaries) Unread() bool { return t != nil && !t.read }

// HasSchema reports whether there may be a temporary schema.
func (t *Temporaries) HasSchema() bool { return t != nil && t.schema }

// Take takes the rows of TemporariesSQL. hadSchema says that the client has had one on another backend.
func (t *Temporaries) Take(rows [][]string, hadSchema bool) {
	t.read, t.schema, t.hides = true, hadSchema || len(rows) > 0, map[string]bool{}
	for _, row := range rows {
		t.hides[row[0]] = row[1] == "t"
	}
}

// Lacks returns those of some names that it is not known to have.
func (t *Temporaries) Lacks(names []string) []string {
	if t == nil {
		return names
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, has := t.hides[name]
		return has
	})
}

// HidesAny reports whether one of its objects has the name of a permanent one.
func (t *Temporaries) HidesAny() bool {
	if t != nil {
		for _, hides := range t.hides {
			if hides {
				return true
			}
		}
	}
	return false
}

// Hidden returns the first of some names that stands for a permanent object with then, and for a temporary one with t.
func (t *Temporaries) Hidden(names []string, then *Temporaries) string {
	names = then.Lacks(names)
	if i := slices.IndexFunc(names, func(name string) bool { return t.hides[name] }); i >= 0 {
		return names[i]
	}
	return ""
}

// Before returns what is known where the rest of a Query begins. t follows that Query, and earlier precedes it.
func (t *Temporaries) Before(rest []byte, earlier *Temporaries) *Temporaries {
	if !t.Unread() {
		return t
	}
	at := NewTemporaries(nil)
	if earlier != nil {
		maps.Copy(at.hides, earlier.hides)
	}
	if !classify.MayGiveName(rest) {
		maps.Copy(at.hides, t.hides)
	}
	return at
}

// permanentSQL is true if a permanent relation or type on the search path is called name.
const permanentSQL = `EXISTS (SELECT FROM pg_catalog.unnest(pg_catalog.current_schemas(true)) path (schema), pg_catalog.format('%I.%I', schema, name) q (whole)
WHERE NOT pg_catalog.starts_with(schema, 'pg_temp_') AND (pg_catalog.to_regclass(whole) IS NOT NULL OR pg_catalog.to_regtype(whole) IS NOT NULL))`

// TemporariesSQL has a row for the temporary schema, and one for each of its objects.
const TemporariesSQL = `SELECT '', false WHERE pg_catalog.oidne(pg_catalog.pg_my_temp_schema(), 0::pg_catalog.oid) UNION ALL
SELECT name, ` + permanentSQL + ` FROM (SELECT (pg_catalog.parse_ident(o.name))[1] FROM pg_catalog.pg_depend, pg_catalog.pg_identify_object(classid, objid, 0) o
WHERE refobjid OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema() AND o.name IS NOT NULL
AND refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_namespace'::pg_catalog.regclass::pg_catalog.oid) objects (name)`

// PermanentSQL returns a query of those names that a permanent relation or type has.
func PermanentSQL(names []string) string {
	return "SELECT name FROM pg_catalog.unnest(" + sqltext.TextArray(names) + ") names (name) WHERE " + permanentSQL
}
