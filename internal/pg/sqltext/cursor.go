package sqltext

import "slices"

// cursor is a lexer that stands on a token. Copy it to look ahead.
type cursor struct {
	lex     Lexer
	tok     Token
	prevEnd int // where the token before tok ended
}

func newCursor(sql []byte, d Dialect) cursor {
	c := cursor{lex: NewLexer(sql, d)}
	c.next()
	return c
}

func (c *cursor) next() {
	c.prevEnd = c.tok.End
	c.tok = c.lex.Next()
}

func (c *cursor) text() []byte { return c.lex.Text(c.tok) }

func (c *cursor) is(text string) bool { return c.lex.Is(c.tok, text) }

// isByte is a quicker is for punctuation and operators of one character.
func (c *cursor) isByte(b byte) bool {
	return c.tok.End-c.tok.Start == 1 && c.lex.sql[c.tok.Start] == b
}

func (c *cursor) isName() bool { return c.tok.Kind == Word || c.tok.Kind == QuotedIdent }

func (c *cursor) isAny(texts ...string) bool { return slices.ContainsFunc(texts, c.is) }

// accept passes the given tokens if all of them come next, in order.
func (c *cursor) accept(texts ...string) bool {
	end, ok := c.lex.Accept(&c.tok, texts...)
	if ok {
		c.prevEnd = end
	}
	return ok
}

// acceptAny passes one token if it is among texts.
func (c *cursor) acceptAny(texts ...string) bool {
	if !c.isAny(texts...) {
		return false
	}
	c.next()
	return true
}

// peek returns a cursor on the next token.
func (c *cursor) peek() cursor {
	ahead := *c
	ahead.next()
	return ahead
}

func (c *cursor) skipToEnd() {
	c.lex.pos = len(c.lex.sql)
	c.next()
}

// nesting returns how the token changes the depth of brackets.
func (c *cursor) nesting() int {
	switch {
	case c.isByte('('), c.isByte('['):
		return 1
	case c.isByte(')'), c.isByte(']'):
		return -1
	}
	return 0
}

// paramNumber returns that of the parameter under the cursor, or zero if it is out of range.
func (c *cursor) paramNumber() int {
	digits := c.text()[1:]
	if n, count := leadingDigits(digits, 10, len("65535")); n <= maxParams && count == len(digits) {
		return int(n)
	}
	return 0
}
