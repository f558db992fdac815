package classify

import (
	"regexp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// These look at a text as a whole. Each errs on the safe side, as its comment says.

// UnqualifiedNames returns each name of a text that follows no dot, once. Keywords and columns are among them.
func UnqualifiedNames(sql []byte, d sqltext.Dialect) (names []string) {
	lexer, qualified, met := sqltext.NewLexer(sql, d), false, map[string]bool{}
	for t := lexer.Next(); t.Kind != sqltext.EOF; qualified, t = lexer.Is(t, "."), lexer.Next() {
		if name, ok := lexer.Ident(t); ok && !qualified && !met[name] {
			names, met[name] = append(names, name), true
		}
	}
	return names
}

var (
	givesName      = regexp.MustCompile(`(?i)\b(create|rename|do|call)\b|\binto\s+(temp|local|global|pg_temp)`)
	givesUnspelled = regexp.MustCompile(`(?i)\b(rename|view|sequence|pg_temp)\b`)
	serialName     = regexp.MustCompile(`_seq\d*$`)
	repeats        = regexp.MustCompile(`(?i)\b(from|using)\b`)
	readsPages     = regexp.MustCompile(`(?i)\b(alter|create|truncate|setval|pg_sequences|pg_sequence_last_value)\b`)
	dropsDrawn     = regexp.MustCompile(`(?is)\b(insert|merge|copy|nextval)\b.*?;\s*(drop|rollback|abort|commit|end|alter\b[^;]*\bdrop)\b`)
	returning      = regexp.MustCompile(`(?i)\breturning\b`)
)

// MayGiveName reports whether a text may give a name to a temporary object.
func MayGiveName(sql []byte) bool { return givesName.Match(sql) }

// MayGiveUnspelledName reports whether it may do so other than by CREATE TEMP or INTO TEMP of that name, or as a serial column's.
func MayGiveUnspelledName(sql []byte) bool { return givesUnspelled.Match(sql) }

// MayBeSerials reports whether the server could give a name to the sequence of a serial or identity column.
func MayBeSerials(name string) bool { return serialName.MatchString(name) }

// MayReturn reports whether a write may have a RETURNING clause.
func MayReturn(sql []byte) bool { return returning.Match(sql) }

// MayRepeat reports whether a text may run a call many times.
func MayRepeat(sql []byte) bool { return repeats.Match(sql) }

// FirstPageRead returns the offset from which a text may read a sequence's page and draw nothing, or -1.
func FirstPageRead(sql []byte) int {
	if at := readsPages.FindIndex(sql); at != nil {
		return at[0]
	}
	return -1
}

// DropBehindDraw returns the offset at which a text may have drawn, and then dropped the sequence or undone its making.
// If it cannot, that is its length.
func DropBehindDraw(sql []byte) int {
	if at := dropsDrawn.FindIndex(sql); at != nil {
		return at[1]
	}
	return len(sql)
}

// StartsWith reports whether a text's first token is a keyword.
func StartsWith(sql []byte, d sqltext.Dialect, keyword string) bool {
	c := newCursor(sql, d)
	return c.is(keyword)
}

// listingWords are all that a query of the prepared statements' names may have, beside constants and punctuation.
var listingWords = []string{
	"select", "name", "from", "pg_catalog", "pg_prepared_statements", "where", "exists", "count", "and", "or", "not", "in", "like", "order", "by", "limit",
}

// ListsOnlyNames reports whether a text surely reads nothing of pg_prepared_statements but the names.
func ListsOnlyNames(sql []byte, d sqltext.Dialect) bool {
	named, starts := false, true
	for c, before := newCursor(sql, d), ""; c.tok.Kind != sqltext.EOF; {
		word, isWord := c.lexer.Ident(c.tok)
		switch {
		case c.is("set") && starts: // such a command reads nothing
			for !c.atEnd() {
				c.advance()
			}
			continue
		case c.take("count", "(", "*", ")"):
			continue
		case c.take("as"):
			if c.advance(); c.is("(") { // it renames the columns
				return false
			}
			continue
		case c.is("*"), isWord && !slices.Contains(listingWords, word):
			return false
		case word == "pg_prepared_statements" && before != "from": // it stands for a whole row
			return false
		case word == "pg_catalog" && c.take("pg_catalog", "."):
			continue
		}
		named, before, starts = named || word == "pg_prepared_statements", word, c.is(";")
		c.advance()
	}
	return named
}

var setsLocally = regexp.MustCompile(`^(?i)\s*set\s+local\s+(role|search_path|\w+_timeout)[\s=][\w\s=,"'$-]{1,256};?\s*$`)

// SetsLocally reports whether a text is sure to be a SET LOCAL that reads no other setting, and changes how no text is read.
func SetsLocally(sql []byte) bool { return setsLocally.Match(sql) }
