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
	r := &s.link.work.reach
	latent := r.Kinds.Has(plain.Latent) && !r.redefined
	if !r.Kinds.Has(defines) || r.vanishes && !latent {
		return
	}
	r.vanishes = r.vanishes || st.Summary.Plannable && v.Kinds.Has(plain.Temporary|plain.Releases)
	callsDDL := latent && st.Summary.Runs && v.Kinds.Has(plain.DefinesWithin)
	r.redefined = r.redefined || callsDDL && st.Summary.Count == 1
	lexer, first := sqltext.NewLexer(st.SQL, s.env.dialect), true
	for token := lexer.Next(); token.Kind != sqltext.EOF; first, token = lexer.Is(token, ";"), lexer.Next() {
		is := func(words ...string) bool {
			return slices.ContainsFunc(words, func(word string) bool { return lexer.Is(token, word) })
		}
		if first && latent && (r.sinceLatent > 0 || is("create", "alter")) {
			r.sinceLatent++
		}
		r.vanishes = r.vanishes || first && is("do", "rollback", "abort") || is("drop", "temp", "temporary", "pg_temp")
		r.redefined = r.redefined || r.sinceLatent >= defineRunAndChange && v.Kinds.Has(defines) && is("alter", "replace", "drop") ||
			r.sinceLatent > 0 && callsDDL && first && is("select", "call", "do")
	}
}
