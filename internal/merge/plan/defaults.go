package plan

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	types "github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// defaultCell returns what a row that says DEFAULT may carry in c's slot, or nil if the default is no constant.
func (b *builder) defaultCell(c *column) *value.Cell {
	if c.Generated || c.Identity != "" || c.given.Plain == nil || len(c.slots) != 1 || !c.direct && b.Table.Default(c.Column) != nil {
		return nil
	}
	return b.constantDefault(c, b.binding.Sources[c.slots[0]].Codec)
}

// constantDefault returns c's default as codec carries it, or nil if that is no constant.
func (b *builder) constantDefault(c *column, codec value.Codec) *value.Cell {
	var text []byte
	if def := b.Table.Default(c.Column); def != nil {
		constant, ok := sqltext.ConstantOf(def.Text)
		source, converts := b.convert(c, def.Constant, nil, true)
		if !ok || !converts || !keepsItsText(def.Constant) {
			return nil
		}
		text, codec.From = constant, source.Codec.From
	}
	if cell, ok := codec.Encode(text, wire.Text, new([]byte)); ok {
		return &cell
	}
	return nil
}

// keepsItsText reports whether a constant of a type is sure to. A label, or what a regtype or its like stands for, can be renamed without a change to the table.
func keepsItsText(oid uint32) bool {
	others := []uint32{
		pgtype.VarcharArrayOID, pgtype.Int2ArrayOID, pgtype.BoolArrayOID, pgtype.NumericArrayOID, pgtype.Float4ArrayOID, pgtype.Float8ArrayOID,
		pgtype.JSONArrayOID, pgtype.JSONBArrayOID, pgtype.BitOID, pgtype.VarbitOID, pgtype.TSVectorOID,
	}
	return types.Timeless(oid) || types.IsTime(oid) || slices.Contains(others, oid)
}
