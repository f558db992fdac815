package plan

import (
	"fmt"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// Part is one array parameter of the statement for many rows.
type Part uint8

// The parts that carry slots. Their values name the columns of the row source.
const (
	TextCells   Part = 't' // each row's value if it is text, else NULL
	BinaryCells Part = 'b' // each row's value if it is binary, else NULL
	Elements    Part = 'e' // the elements of all rows' binary arrays
	FirstIndex  Part = 'f' // where each row's elements start
	LastIndex   Part = 'l' // and end
)

// column names the part of slot i in the row source.
func (p Part) column(i int) string { return fmt.Sprintf("%c%d", p, i) }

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

// read returns the expression for a row's value in the slot, given that for its cell in each part.
func (s *Slot) read(cell func(Part) string) string {
	switch text := func() string { return cell(TextCells) + "::" + s.sql }; s.Type.Carrier() {
	case value.AsText:
		return "(" + text() + ")"
	case value.AsBinary:
		return cell(BinaryCells)
	case value.AsEither:
		return fmt.Sprintf("COALESCE(%s, %s)", cell(BinaryCells), text())
	default:
		return fmt.Sprintf("COALESCE(%s[%s:%s], %s)", cell(Elements), cell(FirstIndex), cell(LastIndex), text())
	}
}
