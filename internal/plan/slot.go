package plan

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/value"
)

// baseType is the type under a column's domains, with what they add to it.
type baseType struct {
	*catalog.Type
	modifier int32
	notNull  bool
	checks   []string
}

func (b *builder) baseOf(oid uint32, modifier int32) baseType {
	base := baseType{Type: b.Names.Types[oid], modifier: modifier}
	for base.Kind == "d" {
		base.modifier = max(base.modifier, base.Modifier)
		base.notNull = base.notNull || base.NotNull
		base.checks = append(base.checks, base.Checks...)
		base.Type = b.Names.Types[base.Base]
	}
	return base
}

// innermost returns the type under t's domains, or that of its elements.
func (b *builder) innermost(t *catalog.Type) *catalog.Type {
	if t = b.baseOf(t.OID, -1).Type; t.Element != 0 {
		return b.innermost(b.Names.Types[t.Element])
	}
	return t
}

// temporal reports whether t's input may read the word "now".
func (b *builder) temporal(t *catalog.Type) bool {
	category := b.innermost(t).Category
	return category == "D" || category == "R"
}

// directSlot carries a parameter as its column's own type, if that gives the
// same value. Then the casts, integer widths and NULLs that vary from row to
// row do not divide the shape. The slot's type has no length or domain, since
// an explicit cast to one would cut what an assignment refuses.
func (b *builder) directSlot(c *column) (bool, error) {
	plain := c.given.Plain
	if plain == nil {
		return false, nil
	}
	from, literal := b.Params[plain.Param-1], plain.Param > b.ClientParams
	if c.base.OID == pgtype.IntervalOID && c.base.modifier >= 0 && (literal || c.Type != c.base.OID) {
		return false, refuse("Send the value as a parameter, into a plain interval type.",
			"column %s is a restricted interval, which reads literals in its own way", c.Name)
	}
	source, ok := b.convert(c, from, b.castTypes(plain.Casts), literal)
	if !ok {
		return false, nil
	}
	source.Param = plain.Param - 1
	source.Codec.Modifier, source.Codec.NotNull = c.base.modifier, c.NotNull || c.base.notNull
	var err error
	c.sql, err = b.addSlot(c, c.base.Type, source)
	return true, err
}

// castTypes resolves casts. One with modifiers is 0, which is no type.
func (b *builder) castTypes(casts []sqltext.TypeName) []uint32 {
	types := make([]uint32, len(casts))
	for i, cast := range casts {
		if !cast.Modified {
			types[i] = b.Names.TypeNames[cast.SQL]
		}
	}
	return types
}

// convert says how a value of type from, under casts, becomes a value of the column.
func (b *builder) convert(c *column, from uint32, casts []uint32, literal bool) (Source, bool) {
	to := c.base.OID
	for len(casts) > 0 && casts[0] == from {
		casts = casts[1:]
	}
	switch {
	case slices.ContainsFunc(casts, func(t uint32) bool { return t != to && t != c.Type }):
		return Source{}, false
	case from == c.Type:
		return Source{Codec: value.Codec{From: to}}, true
	case value.Converts(from, to), literal && from == pgtype.NumericOID && value.IsFloat(to):
		return Source{Codec: value.Codec{From: from}}, true
	}
	textual := len(casts) > 0 && (from == pgtype.TextOID || from == pgtype.VarcharOID) && !c.base.CastFromText
	return Source{Textual: true, Codec: value.Codec{From: to}}, textual
}

// ownTypeSlot carries a parameter as the type that the server gave it.
func (b *builder) ownTypeSlot(c *column, param int) (string, error) {
	t := b.Names.Types[b.Params[param-1]]
	return b.addSlot(c, t, Source{Param: param - 1, Codec: value.Codec{From: t.OID, Modifier: -1}})
}

// addSlot adds a slot of type t, and returns the expression that reads it.
func (b *builder) addSlot(c *column, t *catalog.Type, source Source) (string, error) {
	const tsqueryOID = 3615 // its input can raise a notice
	inner := b.innermost(t)
	if t.Kind == "d" || !t.Usable || t.CastFromText || inner.Kind == "c" || inner.Kind == "p" || inner.OID == tsqueryOID {
		return "", refuse("Send it as a built-in type, an enum, or an array of one.", "a value of type %s cannot travel in an array", t.SQL)
	}
	slot := Slot{Array: t.Array, Type: value.Type{
		OID: t.OID, Length: t.Length, Element: t.Element, Labels: t.Labels, Temporal: b.temporal(t),
	}}
	source.Codec.To, source.Codec.UTF8 = slot.Type, b.UTF8

	i, param := len(b.plan.Slots), len(b.plan.Params())+1
	c.slots = append(c.slots, i)
	b.used[source.Param+1] = true
	b.plan.Slots = append(b.plan.Slots, slot)
	b.binding.Sources = append(b.binding.Sources, source)

	switch text := fmt.Sprintf("u.t%d::%s", i, t.SQL); slot.Type.Carrier() {
	case value.AsText:
		return "(" + text + ")", nil
	case value.AsBinary:
		return fmt.Sprintf("u.b%d", i), nil
	case value.AsEither:
		return fmt.Sprintf("COALESCE(u.b%d, %s)", i, text), nil
	default:
		return fmt.Sprintf("COALESCE(($%d)[u.f%d:u.l%d], %s)", param, i, i, text), nil
	}
}

// Part is one array parameter of the merged statement.
type Part uint8

// The parts that carry slots. Their values name the columns of the row source.
const (
	TextCells   Part = 't' // each row's value if it is text, else NULL
	BinaryCells Part = 'b' // each row's value if it is binary, else NULL
	Elements    Part = 'e' // the elements of all rows' binary arrays
	FirstIndex  Part = 'f' // where each row's elements start
	LastIndex   Part = 'l' // and end
)

var carrierParts = [...][]Part{
	value.AsText:   {TextCells},
	value.AsBinary: {BinaryCells},
	value.AsEither: {BinaryCells, TextCells},
	value.AsSlices: {Elements, FirstIndex, LastIndex, TextCells},
}

// Parts lists the parameters that carry the slot, in order.
func (s *Slot) Parts() []Part { return carrierParts[s.Type.Carrier()] }

// Types returns the type of a part, and of its elements.
func (s *Slot) Types(part Part) (array, element uint32) {
	switch part {
	case TextCells:
		return pgtype.TextArrayOID, pgtype.TextOID
	case BinaryCells:
		return s.Array, s.Type.OID
	case Elements:
		return s.Type.OID, s.Type.Element
	}
	return pgtype.Int4ArrayOID, pgtype.Int4OID
}
