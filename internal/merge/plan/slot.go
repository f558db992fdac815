package plan

import (
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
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
// row do not divide a batch. The slot's type has no length or domain, since
// an explicit cast to one would cut what an assignment refuses.
func (b *builder) directSlot(c *column, e sqltext.Expr) (slot int, ok bool, err error) {
	plain := e.Plain
	if plain == nil {
		return 0, false, nil
	}
	from, literal := b.Params[plain.Param-1], plain.Param > b.ClientParams
	restricted := b.innermost(c.base.Type).OID == pgtype.IntervalOID && c.base.modifier >= 0
	if restricted && (literal && c.base.Element == 0 || c.Type != c.base.OID) {
		return 0, false, refuse("Send the value as a parameter, into a plain interval type.",
			"column %s is a restricted interval, which reads literals in its own way", c.Name)
	}
	source, ok := b.convert(c, from, b.castTypes(plain.Casts), literal)
	if !ok {
		return 0, false, nil
	}
	source.Param = plain.Param - 1
	source.Codec.Modifier, source.Codec.NotNull = c.base.modifier, c.base.notNull || c.NotNull && b.assigner(Events(b.Insert), c.Name) == nil
	slot, err = b.addSlot(c.base.Type, source)
	return slot, true, err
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
func (b *builder) ownTypeSlot(param int) (slot int, err error) {
	slot, ok := b.ownSlots[param]
	if !ok {
		t := b.Names.Types[b.Params[param-1]]
		slot, err = b.addSlot(t, Source{Param: param - 1, Codec: value.Codec{From: t.OID, Modifier: -1}})
		b.ownSlots[param] = slot
	}
	return slot, err
}

// travels reports whether values of type t can be sent in a batch's arrays.
func (b *builder) travels(t *catalog.Type) bool {
	if t.Kind == catalog.KindDomain || !t.Usable || t.CastFromText && (t.CastFromChar || t.OID < catalog.FirstUserOID) {
		return false
	}
	inner := b.innermost(t)
	return inner.Kind != catalog.KindComposite && inner.Kind != catalog.KindPseudo
}

// addSlot adds a slot of type t.
func (b *builder) addSlot(t *catalog.Type, source Source) (int, error) {
	if !b.travels(t) {
		return 0, refuse("Send it as a built-in type, an enum, or an array of one.", "a value of type %s cannot travel in an array", t.SQL)
	}
	slot := Slot{Array: t.Array, sql: t.SQL, Type: b.valueType(t), Plain: b.isPlain(t.OID)}
	if t.CastFromText { // as geometry has. With no cast from char, the server uses the type's input, as it does for a parameter.
		slot.sql = "pg_catalog.bpchar::" + t.SQL
	}
	source.Codec.To, source.Codec.UTF8 = slot.Type, b.UTF8
	source.Codec.To.Temporal = source.Codec.To.Temporal || b.callsTimed()
	if source.Param != NoParam {
		b.used[source.Param+1] = true
	}
	b.plan.Slots = append(b.plan.Slots, slot)
	b.binding.Sources = append(b.binding.Sources, source)
	return len(b.plan.Slots) - 1, nil
}

func (b *builder) valueType(t *catalog.Type) value.Type {
	return value.Type{OID: t.OID, Length: t.Length, Element: t.Element, Labels: t.Labels, Temporal: b.temporal(t), TextOnly: !b.innermost(t).Receives}
}

// firstSlot is the parameter of the first slot in the statement for one row.
const firstSlot = 2

func slotSQL(slot int) string { return "$" + strconv.Itoa(firstSlot+slot) }

const timestamptzOID = pgtype.TimestamptzOID
