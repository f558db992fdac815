package sqltext

import (
	"bytes"
	"strings"
)

// Redact returns a text with a ? for each literal and without its comments, and then those comments.
// Whatever cannot be read counts as a literal, so a text that has been cut short shows no value either.
func Redact(sql []byte, d Dialect) (statement, comments string) {
	var out strings.Builder
	var found []string
	lexer, end := NewLexer(sql, d), 0
	for {
		t := lexer.Next()
		gap := sql[end:t.Start]
		if comment := bytes.TrimSpace(gap); len(comment) > 0 {
			found = append(found, string(comment))
		}
		if t.Kind == EOF {
			return out.String(), strings.Join(found, " ")
		}
		if len(gap) > 0 && out.Len() > 0 {
			out.WriteByte(' ')
		}
		if end = t.End; t.Kind == String || t.Kind == BitString || t.Kind == Number || t.Kind == Invalid {
			out.WriteByte('?')
		} else {
			out.Write(sql[t.Start:t.End])
		}
	}
}
