package sqltext

import (
	"bytes"
	"strings"
)

// Qualify takes an expression as the server prints it when only pg_catalog is on its path, and names that schema wherever
// it is meant. It reports false for syntax that looks a name up and has no place for a schema.
//
// The server brackets each operator with its operands, so precedence does not matter. It prints keywords in capitals, and no name.
func Qualify(printed string) (sql string, ok bool) {
	const builtIn = "pg_catalog."
	ok = true
	sql = replace(printed, func(c *cursor) (string, bool) {
		text, ahead := string(c.text()), c.peek()
		switch {
		case c.tok.Kind == Invalid, text == "NULLIF", text == "DISTINCT", text == "SELECT", text == "XMLSERIALIZE", text == "CASE" && !ahead.is("when"):
			ok = false
		case c.tok.Kind == String && ahead.accept("::") && bytes.HasPrefix(ahead.text(), []byte("reg")): // it is a name
			ok = ok && strings.Contains(text, ".")
		case text == "OPERATOR":
			c.skipPast(")")
		case c.tok.Kind == Operator && text != "=>":
			c.next()
			return "OPERATOR(" + builtIn + text + ")", true
		case c.accept("."):
			c.next()
		case text == "::", text == "RETURNING", text == "COLLATE":
			bare := ahead.atBareType()
			for c.next(); c.atPrintedName() || c.isAny(".", "("); {
				if c.is("(") {
					c.skipPast(")")
				} else {
					c.next()
				}
			}
			return text + " " + builtIn + printed[ahead.tok.Start:max(ahead.tok.Start, c.prevEnd)], bare
		case c.atPrintedName() && ahead.is("("):
			c.next()
			return builtIn + text, true
		}
		return "", false
	})
	return sql, ok
}

// QualifyType is Qualify for the name of a type.
func QualifyType(printed string) string {
	if c := newCursor([]byte(printed), Dialect{StandardStrings: true, UTF8: true}); c.atBareType() {
		return "pg_catalog." + printed
	}
	return printed
}

func (c *cursor) atPrintedName() bool {
	return c.tok.Kind == QuotedIdent || c.tok.Kind == Word && bytes.Equal(c.text(), bytes.ToLower(c.text()))
}

// atBareType reports whether the type's name that begins here is looked for in the path. One that the grammar knows is not.
func (c *cursor) atBareType() bool {
	ahead := c.peek()
	return !ahead.is(".") && !c.is("double") && (c.class() != columnOnly || c.is("json"))
}

func (c *cursor) skipPast(text string) {
	for c.tok.Kind != EOF && !c.accept(text) {
		c.next()
	}
}
