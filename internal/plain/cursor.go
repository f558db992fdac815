package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// cursor is a stretch of tokens and the first of them. Copy it to look ahead.
type cursor struct {
	lexer    sqltext.Lexer
	tok      sqltext.Token
	limit    int  // where the stretch ends
	literals int  // strings and numbers ahead of tok
	invalid  bool // it has passed what does not lex
}

func newCursor(sql []byte, d sqltext.Dialect) cursor {
	c := cursor{lexer: sqltext.NewLexer(sql, d), limit: len(sql)}
	c.tok = c.lexer.Next()
	c.settle()
	return c
}

func isLiteral(t sqltext.Token) bool { return t.Kind == sqltext.String || t.Kind == sqltext.Number }

func (c *cursor) advance() {
	if c.done() {
		return
	}
	if isLiteral(c.tok) {
		c.literals++
	}
	c.invalid, c.tok = c.invalid || c.tok.Kind == sqltext.Invalid, c.lexer.Next()
	c.settle()
}

func (c *cursor) settle() {
	if c.tok.Start >= c.limit {
		c.tok = sqltext.Token{Kind: sqltext.EOF, Start: c.limit, End: c.limit}
	} else if c.tok.Kind == sqltext.Word && string(c.text()) == numberHole {
		c.tok.Kind = sqltext.Number
	}
}

// span returns the bytes that are left of a stretch.
func (c *cursor) span() int { return c.limit - c.tok.Start }

func (c *cursor) done() bool { return c.tok.Kind == sqltext.EOF }

func (c *cursor) text() []byte { return c.lexer.Text(c.tok) }

// is reports whether the token is one of the given keywords, operators or punctuation.
func (c *cursor) is(texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return c.lexer.Is(c.tok, text) })
}

// take passes the given tokens if they all come next.
func (c *cursor) take(texts ...string) bool {
	if !c.is(texts[0]) {
		return false
	}
	ahead := *c
	for _, text := range texts {
		if !ahead.is(text) {
			return false
		}
		ahead.advance()
	}
	*c = ahead
	return true
}

// takeAny passes one of the given tokens.
func (c *cursor) takeAny(texts ...string) bool {
	found := c.is(texts...)
	if found {
		c.advance()
	}
	return found
}

func (c cursor) next() *cursor {
	c.advance()
	return &c
}

func (c *cursor) atName() bool {
	return c.tok.Kind == sqltext.Word || c.tok.Kind == sqltext.QuotedIdent
}

// word returns the token in lower case if it is a bare word, or else "".
func (c *cursor) word() string {
	if c.tok.Kind != sqltext.Word {
		return ""
	}
	word, _ := c.lexer.Ident(c.tok)
	return word
}

// maxItems bounds the parts of a name or a list. It is above the server's limits on columns and arguments.
const maxItems = 2048

// takeName passes a name and returns its parts. A part whose escapes cannot be read is not known.
func (c *cursor) takeName() (parts []string) {
	for c.atName() {
		part, ok := c.lexer.Ident(c.tok)
		if !ok {
			part = anyText
		}
		parts = append(parts, part)
		if c.advance(); !c.is(".") || !c.next().atName() || len(parts) == maxItems {
			break
		}
		c.advance()
	}
	return parts
}

// has reports whether the given tokens come anywhere in a row.
func (c cursor) has(texts ...string) bool {
	for ; !c.done(); c.advance() {
		if c.take(texts...) {
			return true
		}
	}
	return false
}

// hasAny reports whether one of the given tokens comes anywhere.
func (c cursor) hasAny(texts ...string) bool {
	for ; !c.done(); c.advance() {
		if c.is(texts...) {
			return true
		}
	}
	return false
}

// hasVariable reports whether there is a parameter, or a name that is neither a call nor a cast's type.
func (c cursor) hasVariable() bool {
	for cast := false; !c.done(); c.advance() {
		if c.tok.Kind == sqltext.Param || c.atName() && !cast && !sqltext.IsReserved(c.word()) && !c.next().is("(") {
			return true
		}
		cast = c.is("::", "as")
	}
	return false
}

// upTo returns c's tokens ahead of end.
func (c cursor) upTo(end *cursor) cursor {
	c.limit = min(c.limit, end.tok.Start)
	c.settle()
	return c
}

// takeUntil passes and returns all up to a semicolon, an unmatched bracket, or one of stops outside brackets.
func (c *cursor) takeUntil(stops ...string) cursor { return c.takeNested(false, stops) }

// takeOperand is takeUntil for which CASE and END are brackets too.
func (c *cursor) takeOperand(stops ...string) cursor { return c.takeNested(true, stops) }

func (c *cursor) takeNested(cases bool, stops []string) cursor {
	start := *c
	for depth, dotted := 0, false; !c.done() && !c.is(";"); c.advance() {
		keyword := !dotted || c.tok.Kind != sqltext.Word
		if dotted = c.is("."); !keyword {
			continue
		}
		closes := c.is(")", "]") || cases && c.is("end")
		if depth == 0 && (closes || c.is(stops...)) {
			break
		}
		if closes {
			depth--
		} else if c.is("(", "[") || cases && c.is("case") {
			depth++
		}
	}
	return start.upTo(c)
}

// takeStatement passes and returns all up to a semicolon, and passes that too.
func (c *cursor) takeStatement() cursor {
	start := *c
	for !c.done() && !c.is(";") {
		c.advance()
	}
	statement := start.upTo(c)
	c.advance()
	return statement
}

// takeBrackets passes a pair of brackets and returns what is inside.
func (c *cursor) takeBrackets(open, closing string) (inside cursor, ok bool) {
	if !c.take(open) {
		return inside, false
	}
	inside = c.takeUntil()
	return inside, c.take(closing)
}

// split cuts c at a separator. It reports false if c's brackets do not match, or it has too many parts.
func (c cursor) split(separator string) (parts []cursor, ok bool) {
	for more := !c.done(); more && len(parts) < maxItems; more = c.take(separator) {
		parts = append(parts, c.takeOperand(separator))
	}
	return parts, c.done()
}
