package plain

import (
	"regexp"
	"slices"
	"strings"
)

// datatype is what a type lets be known of its values as text.
type datatype uint8

const (
	otherType datatype = iota
	textType
	nameType
	textArrayType
	numberType
	truthType
	timeType
	uuidType
	relationType
	rowType
	recordType      // a row of any type
	polymorphicType // it may be a record, or an array of them
)

// datatypes has the built-in types that tell something, by their OIDs and by the first words of their names.
var datatypes = [...]struct {
	oids  []uint32
	names []string
}{
	textType:      {[]uint32{25, 1043}, []string{"text", "varchar"}},
	nameType:      {[]uint32{19}, []string{"name"}},
	textArrayType: {[]uint32{1009, 1015}, nil},
	numberType: {[]uint32{20, 21, 23, 26, 700, 701, 1700}, []string{
		"int", "integer", "int2", "int4", "int8", "smallint", "bigint", "oid", "numeric", "decimal", "real", "float", "float4", "float8"}},
	truthType:       {[]uint32{16}, []string{"bool", "boolean"}},
	timeType:        {[]uint32{1082, 1083, 1114, 1184, 1186, 1266}, []string{"date", "time", "timetz", "timestamp", "timestamptz", "interval"}},
	uuidType:        {[]uint32{2950}, []string{"uuid"}},
	relationType:    {[]uint32{2205}, []string{"regclass"}},
	recordType:      {[]uint32{2249}, []string{"record"}},
	polymorphicType: {[]uint32{2277, 2283, 2287, 2776, 5077, 5078, 5079}, nil},
}

func datatypeOf(oid uint32) datatype {
	for t, known := range datatypes {
		if slices.Contains(known.oids, oid) {
			return datatype(t)
		}
	}
	return otherType
}

// takeType passes the name of a type. A length may cut a text short, so it makes the type another.
func (s *scanner) takeType(c *cursor) datatype {
	c.take("pg_catalog", ".")
	t, name := otherType, strings.Join(c.takeName(), ".")
	if name == "character" && c.take("varying") {
		name = "varchar"
	} else if name == "double" && c.take("precision") {
		name = "float8"
	}
	for i, known := range datatypes {
		if slices.Contains(known.names, name) {
			t = datatype(i)
			include(&s.assumed, name)
		}
	}
	if _, modified := c.takeBrackets("(", ")"); modified && t == textType {
		t = otherType
	}
	_ = c.take("with", "time", "zone") || c.take("without", "time", "zone")
	switch array := c.take("[", "]"); {
	case c.take("%", "rowtype") && !c.is("[", "array"):
		return rowType
	case c.is("%", "[", "array"), array && t != textType:
		return otherType
	case array:
		return textArrayType
	}
	return t
}

var simpleRelation = regexp.MustCompile(`^(?:([a-z_][a-z0-9_]{0,62})\.)?([a-z_][a-z0-9_]{0,62})$`)

// hold returns what a variable of the type holds once it is given v.
func (t datatype) hold(v value) value {
	text, known := v.constant()
	switch {
	case t == recordType && v.row:
		return v
	case t == rowType, t == recordType:
		return someRow
	case t == otherType, t == polymorphicType:
		return unknown
	case v.isNull() && t == textArrayType:
		return arrayOf(v)
	case v.isNull():
		return v
	case t == textType:
		return v.scalar()
	case t == nameType && !v.array && !slices.ContainsFunc(v.alts, mayBeCut):
		return v.scalar()
	case t == textArrayType && text == "{}":
		return arrayOf(null)
	case t == textArrayType && v.array:
		return v
	case t == truthType && known && (isTrue(text) || isFalse(text)):
		return texts(map[bool]string{true: "true", false: "false"}[isTrue(text)]).orNull(v.null)
	case t == numberType, t == truthType:
		return number
	case t == timeType:
		return inert
	case t == uuidType:
		return texts(strings.Repeat(wordHole+"-", 4) + wordHole).orNull(true)
	case t == relationType && !v.array && v.items != nil:
		return texts(v.items...)
	case t == relationType:
		if match := simpleRelation.FindStringSubmatch(text); match != nil {
			return qualified(texts(match[1]), texts(match[2])).orNull(v.null)
		}
		return qualified(unknown, unknown)
	}
	return unknown
}

// mayBeCut reports whether the type name could keep less of a text than is known of it.
func mayBeCut(text string) bool { return len(text) > 63 || hasHole(text) && text != wordHole }

// qualified returns how the server may print a relation.
func qualified(schema, name value) value {
	if text, known := schema.constant(); known && text == "" {
		return quoteIdent(name)
	}
	return quoteIdent(name).or(concat(quoteIdent(schema), texts("."), quoteIdent(name)))
}

// isTrue and isFalse know the usual spellings of a truth value, and its binary form.
func isTrue(text string) bool {
	return slices.Contains([]string{"t", "true", "on", "1", "\x01"}, strings.ToLower(text))
}
func isFalse(text string) bool {
	return slices.Contains([]string{"f", "false", "off", "0", "\x00"}, strings.ToLower(text))
}

var builtinCollation = regexp.MustCompile(`^(C|POSIX|default|ucs_basic|unicode|pg_(c_utf8|unicode_fast)|[\w-]+-x-icu|(C|[a-z]{2,3}_[A-Z]{2})(\.\w+)?)$`)

// isBuiltinCollation reports whether c is at the name of one that the server brings.
func isBuiltinCollation(c cursor) bool {
	name := c.takeName()
	return len(name) == 1 && builtinCollation.MatchString(name[0]) || len(name) == 2 && name[0] == "pg_catalog"
}
