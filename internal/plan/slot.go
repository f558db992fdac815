package plan

import (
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
	for base.Kind == catalog.KindDomain {
		base.modifier = max(base.modifier, base.Modifier)
		base.notNull = base.notNull || base.NotNull
		base.checks = append(base.checks, base.Checks...)
		base.Type = b.Names.Types[base.Base]
	}
	return base
}

// innermost returns the type under t's domains, or that of its elements.
func (b *builder) innermost(t *catalog.Type) *catalog.Type {
	base := b.baseOf(t.OID, -1).Type
	if base.Element != 0 {
		return b.innermost(b.Names.Types[base.Element])
	}
	return base
}

// temporal reports whether t's input may read the word "now".
func (b *builder) temporal(t *catalog.Type) bool {
	category := b.innermost(t).Category
	return category == catalog.CategoryDateTime || category == catalog.CategoryRange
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
	restricted := b.innermost(c.base.Type).OID == pgtype.IntervalOID && c.base.modifier >= 0
	if restricted && (literal && c.base.Element == 0 || c.Type != c.base.OID) {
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

// travels reports whether values of type t can be sent in a batch's arrays.
func (b *builder) travels(t *catalog.Type) bool {
	if t.Kind == catalog.KindDomain || !t.Usable || t.CastFromText {
		return false
	}
	inner := b.innermost(t)
	return inner.Kind != catalog.KindComposite && inner.Kind != catalog.KindPseudo
}

// addSlot adds a slot of type t, and returns the expression that reads it.
func (b *builder) addSlot(c *column, t *catalog.Type, source Source) (string, error) {
	if !b.travels(t) {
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
	return slot.read(i, param, t.SQL), nil
}
