package merge

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Clients may each have a search_path of their own, and yet insert into one table. Once a form has come with two
// paths, it is therefore studied in a scope that has none. That verdict serves every client whose path has the
// table's schema, for as long as no other schema has a namesake of anything that the statement names.
//
// Where each tenant has a table of that name, the form is studied in that scope with the first schema of its client's path.
// Nothing can hide a table there, so all tenants share their flushes as if they had written its schema out.

var (
	errReadsPath = &plan.Refusal{Reason: "its meaning may depend on search_path"}
	errNamesakes = &plan.Refusal{Reason: errReadsPath.Reason}
)

// choose is verdict under t or, if that will do, under a pathless twin.
func (c *Client) choose(t *template) (*template, *verdict, *Result) {
	if twin := t.pathless; twin != nil && twin.paths.Load() > 1 && c.scopes.schemas != nil && (c.row.unit == nil || !c.row.unit.keepPath) {
		v, stop := c.verdict(twin)
		if v != nil && v.refusal == errNamesakes && c.mayBeTenants(t) {
			twin = t.tenants.Load()
			if v, stop = c.verdict(twin); v != nil && v.refusal == errReadsPath {
				t.pathless.pathBoundTill.store(v.born + lifetime)
			}
		}
		if v == nil || v.shape != nil && (t.form.table.Schema != "" || slices.Contains(c.scopes.schemas, v.plan.Table.Schema)) {
			t.touch(c.waiter.began)
			return twin, v, stop
		}
	}
	v, stop := c.verdict(t)
	return t, v, stop
}

// mayBeTenants reports whether t has a twin for the first schema of its path, and makes that if it is worth a study.
func (c *Client) mayBeTenants(t *template) bool {
	if t.tenants.Load() == nil && c.scopes.tenant != "" && !isReserved(t.form.table.Name) && c.waiter.began >= t.pathless.pathBoundTill.load() {
		f := t.form.in(c.scopes.tenant)
		key := []byte(f.sql + strings.TrimPrefix(t.key.text, t.form.sql))
		t.tenants.Store(c.engine.cache.template(t.pathless.key.scope, key, &c.engine.spellings, func() form { return f }))
	}
	return t.tenants.Load() != nil
}

// isReserved reports whether a name could be that of a system's schema, or of a relation in pg_catalog.
func isReserved(name string) bool { return strings.HasPrefix(name, "pg_") }

// firstSchema returns the schema that a search_path has next after pg_catalog, or nothing if that is not certain.
func firstSchema(path string) string {
	for item := range strings.SplitSeq(path, ",") {
		if own := parsePath(item); len(own) == 1 && !isReserved(own[0]) {
			return own[0]
		} else if !slices.Equal(own, []string{flush.NeutralPath}) {
			break
		}
	}
	return ""
}

// parsePath returns the schemas of a search_path, or nil if it is unusual or puts any before pg_catalog.
func parsePath(path string) (schemas []string) {
	for item := range strings.SplitSeq(path, ",") {
		lexer := sqltext.NewLexer([]byte(item), sqltext.Dialect{StandardStrings: true})
		token := lexer.Next()
		name, ok := lexer.Ident(token)
		if strings.TrimSpace(item) == "$user" {
			continue
		}
		// A setting has no comments or escapes, and outside ASCII its case depends on the server's locale.
		plain := item[token.Start:token.End] == strings.TrimSpace(item) && !strings.ContainsFunc(item, func(c rune) bool { return c > '~' || c == '&' })
		if !ok || !plain || name == flush.NeutralPath && item != strings.SplitN(path, ",", 2)[0] {
			return nil
		}
		if name != "$user" && name != "pg_temp" {
			schemas = append(schemas, name)
		}
	}
	return schemas
}

// qualified returns f with the schema of the only table that it can mean.
func qualified(b *flush.Backend, f form) (form, error) {
	if f.verb == sqltext.Calls || strings.HasPrefix(f.sql, "with") {
		return f, errReadsPath
	} else if f.table.Schema != "" {
		return f, nil
	}
	schema, err := catalog.OnlySchemaWith(b.Query, f.table.Name)
	if schema == "" && err == nil {
		err = errNamesakes
	}
	own := f.in(schema)
	own.table = f.table
	return own, err
}

// in returns f with a schema for its table.
func (f form) in(schema string) form {
	head := strings.ToLower(f.verb.Head())
	f.sql, f.table.Schema = strings.Replace(f.sql, head, head+sqltext.QuoteIdent(schema)+".", 1), schema
	return f
}

// vetPathless returns the condition under which a plan that was made without a path holds for every path.
func vetPathless(b *flush.Backend, p *plan.Plan, f form, ask *catalog.Ask) (condition string, err error) {
	named := p.Table
	if f.table.Schema != "" {
		named = nil
	}
	condition = ask.NoNamesakes(named)
	holds := "t"
	if condition != "true" {
		holds, err = b.Evaluate(condition)
	}
	if err == nil && (holds != "t" || p.ReadsPath) {
		err = errReadsPath
	}
	return condition, err
}
