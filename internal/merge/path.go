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

var errReadsPath = &plan.Refusal{Reason: "its meaning may depend on search_path"}

// choose is verdict under t or, if that will do, under its pathless twin.
func (c *Client) choose(t *template) (*template, *verdict, *Result) {
	if twin := t.pathless; twin != nil && twin.paths.Load() > 1 && c.scopes.schemas != nil && c.row.unit == nil {
		v, stop := c.verdict(twin)
		if v == nil || v.shape != nil && (t.form.table.Schema != "" || slices.Contains(c.scopes.schemas, v.plan.Table.Schema)) {
			t.touch(c.waiter.began)
			return twin, v, stop
		}
	}
	v, stop := c.verdict(t)
	return t, v, stop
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
		err = errReadsPath
	}
	head := strings.ToLower(f.verb.Head())
	f.sql = strings.Replace(f.sql, head, head+sqltext.QuoteIdent(schema)+".", 1)
	return f, err
}

// vetPathless returns the condition under which a plan that was made without a path holds for every path.
func vetPathless(b *flush.Backend, p *plan.Plan, f form, ask *catalog.Ask) (condition string, err error) {
	named := p.Table
	if f.table.Schema != "" {
		named = nil
	}
	condition = ask.NoNamesakes(named)
	holds, err := b.Evaluate(condition)
	if err == nil && (holds != "t" || p.ReadsPath) {
		err = errReadsPath
	}
	return condition, err
}
