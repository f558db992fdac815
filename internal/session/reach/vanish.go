package reach

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// No other backend sees what a transaction defines until it commits, so no proof sees what it has undone by then.

// NoteVanishing takes a statement that has been included.
func (r *Set) NoteVanishing(sql []byte, text *classify.Summary, v *plain.Verdict, dialect sqltext.Dialect) {
	const defines, defineRunAndChange = plain.Temporary | plain.Definitions, 3
	latent := r.Kinds.Has(plain.Latent) && !r.Redefined
	if !r.Kinds.Has(defines) || r.Vanishes && !latent {
		return
	}
	r.Vanishes = r.Vanishes || text.Plannable && v.Kinds.Has(plain.Temporary|plain.Releases)
	callsDDL := latent && text.Runs && v.Kinds.Has(plain.DefinesWithin)
	r.Redefined = r.Redefined || callsDDL && text.Count == 1
	lexer, first := sqltext.NewLexer(sql, dialect), true
	for token := lexer.Next(); token.Kind != sqltext.EOF; first, token = lexer.Is(token, ";"), lexer.Next() {
		is := func(words ...string) bool {
			return slices.ContainsFunc(words, func(word string) bool { return lexer.Is(token, word) })
		}
		if first && latent && (r.SinceLatent > 0 || is("create", "alter")) {
			r.SinceLatent++
		}
		r.Vanishes = r.Vanishes || first && is("do", "rollback", "abort") || is("drop", "temp", "temporary", "pg_temp")
		r.Redefined = r.Redefined || r.SinceLatent >= defineRunAndChange && v.Kinds.Has(defines) && is("alter", "replace", "drop") ||
			r.SinceLatent > 0 && callsDDL && first && is("select", "call", "do")
	}
}
