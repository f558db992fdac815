package flush

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// term is a statement that tests one part of a table's condition. Tenants' tables have most of their terms in common, and the others
// differ only in their parameters. So a backend needs few statements for all, and a look runs each term once.
type term struct {
	sql    string
	params string // in text, each ended by a zero
}

// termsOf cuts a condition at each AND that is not within anything.
func termsOf(condition string) (terms []term) {
	var sql, params strings.Builder
	lexer := sqltext.NewLexer([]byte(condition), sqltext.Dialect{StandardStrings: true})
	for depth, copied, count := 0, 0, 0; ; {
		token := lexer.Next()
		if token.Kind == sqltext.EOF {
			token.Start, token.End = len(condition), len(condition)
		}
		switch text, before := condition[token.Start:token.End], condition[copied:token.Start]; {
		case text == "(", text == "[", text == "CASE":
			depth++
		case text == ")", text == "]", text == "END":
			depth--
		case token.Kind == sqltext.String && isPlainString(text) && takesParameter(before):
			count, copied = count+1, token.End
			fmt.Fprintf(&sql, "%s$%d", before, count)
			params.WriteString(text[1:len(text)-1] + "\x00")
		case text == "AND" && depth == 0, token.Kind == sqltext.EOF:
			if part := strings.TrimSpace(sql.String() + before); part != "" && part != "true" {
				terms = append(terms, term{"SELECT WHERE " + failUnless(part, whyChecked), params.String()})
			}
			if token.Kind == sqltext.EOF {
				return terms
			}
			sql.Reset()
			params.Reset()
			count, copied = 0, token.End
		}
	}
}

// isPlainString reports whether a literal means its own letters, under any settings.
func isPlainString(text string) bool {
	return text[0] == '\'' && !strings.ContainsAny(text[1:len(text)-1], `'\`) && sqltext.IsASCII([]byte(text))
}

// takesParameter reports whether the server finds the type of what follows some SQL.
func takesParameter(sql string) bool {
	return slices.ContainsFunc([]string{"OPERATOR(pg_catalog.=) ", "ANY (", "to_regclass(", "to_regtype("}, func(end string) bool { return strings.HasSuffix(sql, end) })
}

func (p *program) test(t term, at step) {
	bind := wire.Bind{Statement: p.add(p.backend.constant(t.sql), at)}
	for param := range strings.SplitAfterSeq(t.params, "\x00") {
		if param != "" {
			bind.Params = append(bind.Params, []byte(param[:len(param)-1]))
		}
	}
	p.out = wire.AppendExecute(bind.Append(p.out), "", 0)
}
