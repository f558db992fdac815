package session

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// No other backend sees what a transaction defines until it commits, so no proof sees what it has undone by then.

// noteVanishing takes a statement that has been accounted for.
func (s *session) noteVanishing(st *prepared.Statement, v *plain.Verdict) {
	const defines, defineRunAndChange = plain.Temporary | plain.Definitions, 3
	r := &s.link.reach
	if !r.Kinds.Has(defines) {
		return
	}
	r.vanishes = r.vanishes || st.Summary.Plannable && v.Kinds.Has(plain.Temporary|plain.Releases) ||
		hasWords(st.SQL, s.dialect, []string{"do", "rollback", "abort"}, []string{"drop", "temp", "temporary", "pg_temp"})
	if r.Kinds.Has(plain.Latent) && !r.redefined {
		r.sinceLatent += st.Summary.Count
		r.redefined = v.Kinds.Has(plain.DefinesWithin) ||
			r.sinceLatent >= defineRunAndChange && v.Kinds.Has(defines) && hasWords(st.SQL, s.dialect, nil, []string{"alter", "replace", "drop"})
	}
}

// hasWords reports whether a statement of a text begins with one of some words, or has one of the others.
func hasWords(sql []byte, dialect sqltext.Dialect, leading, others []string) bool {
	lexer, first := sqltext.NewLexer(sql, dialect), true
	for token := lexer.Next(); token.Kind != sqltext.EOF; first, token = lexer.Is(token, ";"), lexer.Next() {
		is := func(word string) bool { return lexer.Is(token, word) }
		if first && slices.ContainsFunc(leading, is) || slices.ContainsFunc(others, is) {
			return true
		}
	}
	return false
}
