package sqltext

// typeSyntax is what can be told about a type from how it is written.
type typeSyntax struct {
	modified bool // has modifiers, interval fields, or the hidden length 1 of char and bit
	fields   bool // may be an interval that is restricted to some fields
	array    bool
}

// skipType passes a type name. If it reports false, the cursor is somewhere within it.
func (c *cursor) skipType() (t typeSyntax, ok bool) {
	switch {
	case c.accept("double", "precision"):
		ok = true
	case c.class() == columnOnly:
		t, ok = c.skipKeywordType()
	case c.isTypeOrFuncName():
		t, ok = c.skipNamedType()
	}
	if !ok {
		return t, false
	}
	t.array = c.isByte('[') || c.is("array")
	if c.accept("array") {
		return t, !c.accept("[") || c.acceptInteger() && c.accept("]")
	}
	for ok && c.accept("[") {
		c.acceptInteger()
		ok = c.accept("]")
	}
	return t, ok
}

// skipNamedType passes a type that the server looks up by name.
func (c *cursor) skipNamedType() (t typeSyntax, ok bool) {
	last := *c
	c.next()
	if c.accept(".") {
		last = *c
		if !c.isName() {
			return t, false
		}
		c.next()
	}
	t.modified, ok = c.skipModifiers(2)
	// Here interval's modifier is a mask of fields, where after the keyword it is a precision.
	t.fields = t.modified && (last.is("interval") || last.tok.Kind == QuotedIdent && !isPlainQuoted(last.text()))
	return t, ok
}

// isPlainQuoted reports whether a quoted identifier is certainly not interval.
func isPlainQuoted(text []byte) bool { return text[0] == '"' && string(text) != `"interval"` }

// skipKeywordType passes a type that SQL spells with keywords.
func (c *cursor) skipKeywordType() (t typeSyntax, ok bool) {
	switch {
	case c.acceptAny("int", "integer", "bigint", "smallint", "real", "boolean", "json"):
		ok = true
	case c.accept("float"):
		ok = !c.accept("(") || c.acceptFloatBits() && c.accept(")")
	case c.accept("varchar"):
		t.modified, ok = c.skipModifiers(1)
	case c.acceptAny("numeric", "decimal", "dec"):
		t.modified, ok = c.skipModifiers(2)
	case c.acceptAny("timestamp", "time"):
		t.modified, ok = c.skipModifiers(1)
		_ = c.accept("with", "time", "zone") || c.accept("without", "time", "zone")
	case c.acceptAny("character", "char", "nchar", "bit"), c.accept("national", "character"), c.accept("national", "char"):
		varying := c.accept("varying")
		t.modified, ok = c.skipModifiers(1)
		t.modified = t.modified || !varying
	case c.accept("interval"):
		t.fields = c.isIntervalField()
		if t.fields {
			t.modified = true
			return t, c.skipIntervalFields()
		}
		t.modified, ok = c.skipModifiers(1)
	}
	return t, ok
}

func (c *cursor) isIntervalField() bool {
	return c.isAny("year", "month", "day", "hour", "minute", "second")
}

// intervalRanges lists the fields that may be joined by TO.
var intervalRanges = [][2]string{
	{"year", "month"}, {"day", "hour"}, {"day", "minute"}, {"day", "second"},
	{"hour", "minute"}, {"hour", "second"}, {"minute", "second"},
}

func (c *cursor) skipIntervalFields() bool {
	last := ""
	for _, r := range intervalRanges {
		if last == "" && c.accept(r[0], "to", r[1]) {
			last = r[1]
		}
	}
	seconds := last == "second" || last == "" && c.is("second")
	if last == "" {
		c.next()
	}
	if !seconds {
		return true
	}
	_, ok := c.skipModifiers(1)
	return ok
}

// skipModifiers passes up to limit integers in parentheses, if there are any.
func (c *cursor) skipModifiers(limit int) (found, ok bool) {
	if !c.accept("(") {
		return false, true
	}
	for n := 1; c.acceptInteger(); n++ {
		if n == limit || !c.accept(",") {
			return true, c.accept(")")
		}
	}
	return true, false
}

// acceptFloatBits passes the number in float(p), which is no modifier: it picks real or double precision.
func (c *cursor) acceptFloatBits() bool {
	bits, n := leadingDigits(c.text(), 10, 2)
	return n == len(c.text()) && 1 <= bits && bits <= 53 && c.acceptInteger()
}

// acceptInteger passes a number that the server's grammar takes for an integer.
func (c *cursor) acceptInteger() bool {
	if c.tok.Kind != Number || numberType(c.text(), false) != oidInt4 {
		return false
	}
	c.next()
	return true
}

// skipSimpleType passes a built-in scalar type for which type 'x' means exactly 'x'::type.
// That rules out char and bit, which have a length only in a cast.
func (c *cursor) skipSimpleType() bool {
	if c.acceptAny("timestamp", "time") {
		_ = c.accept("with", "time", "zone") || c.accept("without", "time", "zone")
		return true
	}
	return c.accept("double", "precision") || c.acceptAny(
		"uuid", "timestamptz", "date", "timetz", "interval", "text", "varchar", "bytea", "json", "jsonb", "bool",
		"boolean", "smallint", "int", "integer", "bigint", "int2", "int4", "int8", "numeric", "decimal", "real",
		"float", "float4", "float8", "inet", "cidr", "macaddr")
}
