package classify

import (
	"bytes"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// HasContainer reports whether a text has a literal that could be an array, a row or a range.
func HasContainer(sql []byte, dialect sqltext.Dialect) bool {
	lexer := sqltext.NewLexer(sql, dialect)
	for token := lexer.Next(); token.Kind != sqltext.EOF; token = lexer.Next() {
		if text, known := lexer.AppendString(nil, token); token.Kind == sqltext.String && (!known || bytes.ContainsAny(text, "{([")) {
			return true
		}
	}
	return false
}
