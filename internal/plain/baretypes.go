package plain

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// The expressions of a bare statement, and their types.

const (
	boolOID, textOID, varcharOID, timestamptzOID = pgtype.BoolOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.TimestamptzOID

	// These stand for a string and for NULL, which take their types from where they stand.
	untyped, untypedNull = pgtype.UnknownOID, 1
)

var (
	integers = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}
	numbers  = append([]uint32{pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID}, integers...)
	instants = []uint32{pgtype.DateOID, pgtype.TimestampOID, timestamptzOID}

	// Any two types of one family have built-in comparisons of their own. A varchar has none, but prefers text to whatever else it can become.
	comparedFamilies = [][]uint32{
		integers, instants, {textOID, varcharOID}, {pgtype.Float4OID, pgtype.Float8OID}, {pgtype.NumericOID}, {boolOID}, {pgtype.UUIDOID}, {pgtype.ByteaOID}, {pgtype.BPCharOID},
	}

	// Any two of one family have a built-in cast, which no other can replace.
	assignedFamilies = [][]uint32{numbers, instants, {textOID, varcharOID, pgtype.BPCharOID}, {pgtype.JSONOID, pgtype.JSONBOID}}

	// spelt are the types whose strings mean the same under all settings.
	spelt = append([]uint32{textOID, varcharOID, pgtype.BPCharOID, boolOID, pgtype.UUIDOID, pgtype.JSONOID, pgtype.JSONBOID}, numbers...)

	arrays = map[uint32]uint32{
		pgtype.Int2OID: pgtype.Int2ArrayOID, pgtype.Int4OID: pgtype.Int4ArrayOID, pgtype.Int8OID: pgtype.Int8ArrayOID,
		textOID: pgtype.TextArrayOID, varcharOID: pgtype.VarcharArrayOID, pgtype.UUIDOID: pgtype.UUIDArrayOID,
	}

	typeNames = map[string]uint32{
		"smallint": pgtype.Int2OID, "int2": pgtype.Int2OID, "int": pgtype.Int4OID, "integer": pgtype.Int4OID, "int4": pgtype.Int4OID, "bigint": pgtype.Int8OID,
		"int8": pgtype.Int8OID, "text": textOID, "varchar": varcharOID, "uuid": pgtype.UUIDOID, "bool": boolOID, "boolean": boolOID,
		"timestamptz": timestamptzOID, "date": pgtype.DateOID, "json": pgtype.JSONOID, "jsonb": pgtype.JSONBOID,
	}
)

func isInteger(t uint32) bool { return slices.Contains(integers, t) }

func isText(t uint32) bool { return t == textOID || t == untyped }

func areKin(families [][]uint32, a, b uint32) bool {
	return slices.ContainsFunc(families, func(family []uint32) bool { return slices.Contains(family, a) && slices.Contains(family, b) })
}

func isComparable(a, b uint32) bool {
	if a == untyped {
		a, b = b, a
	}
	if b == untyped && slices.Contains(spelt, a) {
		b = a
	}
	return areKin(comparedFamilies, a, b)
}

func isAssignable(from, to uint32) bool {
	return from == to || from == untypedNull || from == untyped && slices.Contains(spelt, to) || areKin(assignedFamilies, from, to)
}

// expression returns its type.
func (b *bare) expression() uint32 {
	const maxNesting = 32
	b.depth++
	defer func() { b.depth-- }()
	b.need(b.depth < maxNesting)
	t := b.predicate()
	for b.c.takeAny("and", "or") {
		b.need(t == boolOID && b.predicate() == boolOID)
	}
	return t
}

func (b *bare) predicate() uint32 {
	c, negated := &b.c, false
	for c.take("not") {
		negated = true
	}
	t := b.sum()
	switch {
	case c.take("is", "null"), c.take("is", "not", "null"):
	case c.takeAny("=", "<>", "!=", "<", "<=", ">", ">="):
		b.need(isComparable(t, b.compared()))
	case c.take("in"), c.take("not", "in"):
		b.inBrackets(func() {
			if c.is("select") {
				result := b.query()
				b.need(len(result) == 1 && result[0] != untyped && isComparable(t, result[0]))
			} else {
				b.each(func() { b.need(t != untyped && isComparable(t, b.sum())) })
			}
		})
	case c.take("between"):
		b.need(isComparable(t, b.sum()) && c.take("and") && isComparable(t, b.sum()))
	case c.takeAny("like", "ilike"):
		b.need(t == textOID && isText(b.sum()))
	default:
		b.need(!negated || t == boolOID)
		return t
	}
	return boolOID
}

// compared returns the type of a comparison's right side, or of its elements.
func (b *bare) compared() (t uint32) {
	if !b.c.take("any") {
		return b.sum()
	}
	b.inBrackets(func() { t = b.sum() })
	for element, array := range arrays {
		if array == t {
			return element
		}
	}
	return 0
}

// sum needs no precedence, since all its terms must be alike. Of integers, only the family of the result matters.
func (b *bare) sum() uint32 {
	t := b.term()
	for b.c.takeAny("+", "-", "*") {
		other := b.term()
		b.need(isInteger(t) && isInteger(other) || t == other && slices.Contains(numbers, t))
	}
	return t
}

func (b *bare) term() uint32 {
	c, t := &b.c, b.primary()
	for c.take("::") {
		to := typeNames[c.word()]
		if c.advance(); c.take("[", "]") {
			to = arrays[to]
		}
		b.need(to != 0 && isAssignable(t, to))
		t = to
	}
	return t
}

func (b *bare) primary() (t uint32) {
	c := &b.c
	if c.is("-") && c.next().tok.Kind == sqltext.Number {
		c.advance()
	}
	switch text := string(c.text()); {
	case c.tok.Kind == sqltext.Number && strings.Trim(text, "0123456789") == "" && len(text) <= 18:
		t = pgtype.Int4OID
	case c.tok.Kind == sqltext.Number && strings.Contains(text, "."):
		t = pgtype.NumericOID
	case c.tok.Kind == sqltext.String && text[0] == '\'':
		t = untyped
	case c.tok.Kind == sqltext.Param:
		if in := inputAt(c.upTo(c.next())); in.kind == paramInput && in.n < len(b.params) && b.params[in.n] != untyped {
			t = b.params[in.n]
		}
	case c.is("null"):
		t = untypedNull
	case c.is("true", "false"):
		t = boolOID
	case c.is("current_timestamp"):
		t = timestamptzOID
	case c.is("current_date"):
		t = pgtype.DateOID
	case c.is("("):
		b.inBrackets(func() { t = b.expression() })
		return t
	case c.atName() && c.next().is("("):
		return b.call()
	case c.atName() && !sqltext.IsReserved(c.word()):
		return b.column(c.takeName())
	}
	b.need(t != 0)
	c.advance()
	return t
}

// column fails for a name that is no column's, since that may be a call.
func (b *bare) column(parts []string) (t uint32) {
	name, qualifier := parts[len(parts)-1], parts[:len(parts)-1]
	if len(qualifier) > 0 {
		if s := b.find(qualifier[len(qualifier)-1]); s != nil {
			t, _ = s.typeOf(name)
		}
		b.need(t != 0 && len(qualifier) <= 2)
		return t
	}
	for _, s := range b.tables { // not all of them may be visible here, so all must agree
		if own, has := s.typeOf(name); has {
			b.need(own != 0 && (t == 0 || t == own))
			t = own
		}
	}
	b.need(t != 0 && b.find(name) == nil)
	return t
}

// call knows the functions that match exactly. A string prefers text, so no overload can win it.
func (b *bare) call() uint32 {
	c, name := &b.c, b.c.word()
	c.advance()
	var args []uint32
	b.inBrackets(func() {
		switch {
		case name == "exists":
			b.query()
		case !c.is(")") && (name != "count" || !c.take("*")):
			b.each(func() { args = append(args, b.expression()) })
		}
	})
	switch n := len(args); {
	case n == 0 && name == "exists":
		return boolOID
	case n == 0 && name == "count":
		return pgtype.Int8OID
	case n == 0 && name == "now":
		return timestamptzOID
	case n == 0 && name == "gen_random_uuid":
		return pgtype.UUIDOID
	case n == 0:
	case name == "set_config" && n == 3 && isText(args[0]) && isText(args[1]) && args[2] == boolOID,
		name == "current_setting" && isText(args[0]) && (n == 1 || n == 2 && args[1] == boolOID),
		(name == "lower" || name == "upper") && n == 1 && args[0] == textOID:
		return textOID
	case (name == "min" || name == "max") && n == 1 && (slices.Contains(numbers, args[0]) || slices.Contains(instants, args[0])),
		name == "coalesce" && n == 2 && args[0] != untyped && (args[0] == args[1] || areKin([][]uint32{integers}, args[0], args[1])):
		return args[0]
	case name == "sum" && n == 1 && slices.Contains(numbers, args[0]):
		return pgtype.RecordOID // no rule takes that, and its true type depends on the width of an integer
	}
	b.need(false)
	return 0
}
