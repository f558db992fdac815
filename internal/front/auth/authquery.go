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

// meaningsSQL takes a schema or nothing, and a name. For each such object it gives the schema, whether it is out of reach, and the type of a lone argument.
const meaningsSQL = `SELECT quote_ident(nspname), (
  SELECT bool_and(pg_has_role(r, SESSION_USER, 'MEMBER') OR has_column_privilege(r, 'pg_authid', 'rolpassword', 'SELECT') OR has_table_privilege(r, 'pg_shadow', 'SELECT'))
  FROM unnest(array_replace(ARRAY[owner, nspowner], 'pg_database_owner'::regrole::oid, (SELECT datdba FROM pg_database WHERE datname = current_database()))) r), argument
FROM pg_namespace n JOIN (
  SELECT pronamespace, proowner, CASE WHEN pronargs = 1 THEN format_type(proargtypes[0], -1) END FROM pg_proc WHERE proname = $2
  UNION ALL SELECT relnamespace, relowner, NULL FROM pg_class WHERE relname = $2) objects (schema, owner, argument) ON n.oid = schema
WHERE $1::name IN ('', nspname)`

// mention is a name in the query that may be a function's or a relation's.
type mention struct {
	sqltext.Name
	start int
	sure  bool // it is no column
	param int  // the end of $1, if that is its whole list of arguments
}

func mentionsIn(query string) (mentions []mention) {
	lexer := sqltext.NewLexer([]byte(query), sqltext.Dialect{StandardStrings: true, UTF8: true})
	for token, behindFrom := lexer.Next(), false; token.Kind != sqltext.EOF; {
		m := mention{start: token.Start, sure: behindFrom}
		behindFrom = lexer.Is(token, "from") || lexer.Is(token, "join")
		name, named := lexer.Ident(token)
		for token = lexer.Next(); named && lexer.Is(token, "."); token = lexer.Next() {
			m.Schema = name
			name, named = lexer.Ident(lexer.Next())
		}
		if m.Name.Name = name; !named || m.Schema == "" && !lexer.Is(token, "(") || m.Schema == "pg_catalog" {
			continue
		}
		ahead := lexer
		call, argument := lexer.Is(token, "("), ahead.Next()
		if m.sure = m.sure || call; call && argument.Kind == sqltext.Param && ahead.Is(ahead.Next(), ")") {
			m.param = argument.End
		}
		mentions = append(mentions, m)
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
		meanings, err := l.db.QueryOwn(context.Background(), meaningsSQL, m.Schema, m.Name.Name)
		if wire.HasCode(err, "42501") { // only a superuser can withhold those catalogs
			return l.query, nil
		} else if err != nil {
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
		if len(safe) == 1 && safe[0][2] != "" && m.param != 0 {
			insert(m.param, "::"+safe[0][2])
		} else if len(safe) < len(meanings) {
			return "", fmt.Errorf("%s or its schema belongs to a role that may not read passwords and is no member of %q; move it to a schema of a superuser's",
				m.Name, l.db.Own().User)
		}
	}
	return sql.String() + l.query[copied:], nil
}
