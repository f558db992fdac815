package plain

import (
	"bytes"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Texts that differ only in literals which the judge of late times cannot tell apart are all safe or all at risk. So they share
// one judgement, that of the text with a stand-in for each. Whatever the judge asks of a literal, standIn must keep.

// dulled returns that text, or nil if no literal has a stand-in. Those of other statements than queries may be code, and stay.
func dulled(sql []byte, d sqltext.Dialect) (dull []byte) {
	copied := 0
	c := newCursor(sql, d)
	for inQuery := c.startsQuery(); !c.done(); c.advance() {
		if c.tok.Kind == sqltext.Punct && c.is(";") {
			inQuery = c.next().startsQuery()
		} else if inQuery && isLiteral(c.tok) {
			if other := standIn(sql[c.tok.Start:c.tok.End]); other != "" {
				if dull == nil {
					dull = make([]byte, 0, len(sql))
				}
				dull, copied = append(append(dull, sql[copied:c.tok.Start]...), other...), c.tok.End
			}
		}
	}
	if dull == nil {
		return nil
	}
	return append(dull, sql[copied:]...)
}

// standIn returns "" unless a literal is a whole number, or a plain string that means nothing.
func standIn(literal []byte) string {
	const nonZero, longestNumber = "123456789", 20
	switch first, n := literal[0], len(literal); {
	case first == '\'':
		value := literal[1 : n-1]
		if bytes.ContainsAny(value, `'\`) || bytes.Contains(value, []byte(anyText)) || string(value) == "epoch" || meaningOf(value) != anyOther {
			return ""
		} else if bytes.ContainsAny(value, nonZero) {
			return "'x1'"
		}
		return "'x'"
	case first == '0', n > longestNumber, len(bytes.TrimLeft(literal, "0"+nonZero)) > 0, string(literal) == "6": // that is the precision of a time
		return ""
	case n > 3:
		return "1000"
	case n == 3, n == 2 && first >= '6':
		return "60"
	}
	return "1"
}
