package auth

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// The operator's query runs with the node's rights and decides who gets in. So each function and relation that it names must be
// out of other roles' reach: its owner and its schema's, who could replace it, must be able to read passwords or to act as the node anyway.

// meaningsSQL takes a schema or nothing, and a name. For each such object it gives the schema, whether it is out of reach,
// the type of a lone argument, and whether others may create in the schema. Its gap is for the database's owner.
const meaningsSQL = `SELECT quote_ident(nspname), NOT EXISTS (SELECT FROM unnest(ARRAY[owner, nspowner]) grantee, ` + outsiderSQL + `), argument,
  EXISTS (SELECT FROM aclexplode(nspacl), ` + outsiderSQL + ` AND privilege_type = 'CREATE')
FROM (SELECT %s) d (dba), pg_namespace n JOIN (
  SELECT pronamespace, proowner, CASE WHEN pronargs BETWEEN 1 AND pronargdefaults + 1 AND provariadic = 0 THEN format_type(proargtypes[0], -1) END FROM pg_proc WHERE proname = $2
  UNION ALL SELECT relnamespace, relowner, NULL FROM pg_class WHERE relname = $2) objects (schema, owner, argument) ON n.oid = schema
WHERE $1::name IN ('', nspname)`

// outsiderSQL keeps a grantee that could gain by changing the look-up. Zero is PUBLIC.
const outsiderSQL = `coalesce(nullif(grantee, ` + anyOwnerSQL + `), dba) r WHERE CASE WHEN r = 0 THEN true ELSE NOT (
  pg_has_role(r, SESSION_USER, 'MEMBER') OR has_column_privilege(r, 'pg_authid', 'rolpassword', 'SELECT') OR has_table_privilege(r, 'pg_shadow', 'SELECT')) END`

const (
	ownerSQL    = "datdba FROM pg_database WHERE datname = current_database()"
	anyOwnerSQL = "'pg_database_owner'::regrole::oid" // which is an outsider
)

func (l *liveAuthority) meanings(name sqltext.Name) (rows [][]string, err error) {
	for _, owner := range []string{ownerSQL, anyOwnerSQL} {
		if rows, err = l.db.QueryOwn(context.Background(), fmt.Sprintf(meaningsSQL, owner), name.Schema, name.Name); !wire.HasCode(err, "42501") {
			return rows, err
		}
	}
	return nil, fmt.Errorf("cannot tell who may replace %s; let %q read pg_proc, pg_class and pg_namespace: %w", name, l.db.Own().User, err)
}

// mention is a name in the query that may be a function's or a relation's.
type mention struct {
	sqltext.Name
	start int
	sure  bool // it is no column
	call  bool
	param int // the end of $1, if that is its whole list of arguments
}

func mentionsIn(query string) (mentions []mention) {
	lexer := sqltext.NewLexer([]byte(query), sqltext.Dialect{StandardStrings: true, UTF8: true})
	names := map[string]bool{} // the last part of each, which may be an alias
	for token, behindFrom := lexer.Next(), false; token.Kind != sqltext.EOF; {
		m := mention{start: token.Start, sure: behindFrom}
		behindFrom = lexer.Is(token, "from") || lexer.Is(token, "join")
		name, named := lexer.Ident(token)
		for token = lexer.Next(); named && lexer.Is(token, "."); token = lexer.Next() {
			m.Schema = name
			name, named = lexer.Ident(lexer.Next())
		}
		names[name] = true
		if m.Name.Name = name; !named || m.Schema == "" && !lexer.Is(token, "(") || m.Schema == "pg_catalog" {
			continue
		}
		ahead := lexer
		call, argument := lexer.Is(token, "("), ahead.Next()
		if m.call, m.sure = call, m.sure || call; call && argument.Kind == sqltext.Param && ahead.Is(ahead.Next(), ")") {
			m.param = argument.End
		}
		mentions = append(mentions, m)
	}
	for i, m := range mentions { // FROM can precede a column too, as in extract()
		if !m.call && names[m.Schema] && m.Schema != m.Name.Name {
			mentions[i].sure = false
		}
	}
	return mentions
}

// safeQuery returns the operator's query with each function's schema and the type of its argument, so that no namesake fits better.
func (l *liveAuthority) safeQuery() (string, error) {
	var sql strings.Builder
	copied := 0
	insert := func(at int, text string) {
		sql.WriteString(l.query[copied:at] + text)
		copied = at
	}
	for _, m := range mentionsIn(l.query) {
		meanings, err := l.meanings(m.Name)
		if err != nil {
			return "", err
		}
		if m.sure && m.Schema != "" && len(meanings) == 0 {
			return "", fmt.Errorf("%s does not exist", m.Name)
		}
		safe := slices.DeleteFunc(slices.Clone(meanings), func(row []string) bool { return row[1] != "t" })
		if m.Schema == "" {
			if len(safe) != 1 || safe[0][0] == "pg_catalog" {
				continue // the path has only what is built in
			}
			insert(m.start, safe[0][0]+".")
			meanings = slices.DeleteFunc(meanings, func(row []string) bool { return row[0] != safe[0][0] })
		}
		switch {
		case len(safe) == 1 && safe[0][2] != "" && m.param != 0:
			insert(m.param, "::"+safe[0][2])
		case len(safe) < len(meanings):
			return "", fmt.Errorf("%s or its schema belongs to a role that may not read passwords and is no member of %q; move it to a schema of a superuser's",
				m.Name, l.db.Own().User)
		case m.call && safe[0][3] == "t":
			return "", fmt.Errorf("other roles may create a namesake of %s; revoke CREATE on the schema %s from them", m.Name, safe[0][0])
		}
	}
	return sql.String() + l.query[copied:], nil
}
