package plan

import (
	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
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
		if !ok || !converts || def.Constant >= catalog.FirstUserOID { // a label can be renamed without a change to the table
			return nil
		}
		text, codec.From = constant, source.Codec.From
	}
	if cell, ok := codec.Encode(text, wire.Text, new([]byte)); ok {
		return &cell
	}
	return nil
}
