package plan

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// Known is a new row's column whose value the proxy knows. Unless it has an Echo, it is the ID that was
// drawn for the row if Type is an integer, the UUID that was if Type is that, and otherwise the row's time.
type Known struct {
	Type      uint32
	Precision int32 // of a time; negative for all digits
	Echo      *Echo
}

// Echo is a column that holds one of the row's cells, or a constant.
type Echo struct {
	value.Column
	Slot     int // negative for the constant
	Constant value.Cell
}

// known reports whether a new row's column takes its ID, its time or a UUID that can be drawn first.
func (b *builder) known(c *column) (Known, bool) {
	return Known{Type: c.Type, Precision: c.Modifier}, c.drawn && value.IsInteger(c.Type) || c.listed && c.isRowTime(c.sql) || c == b.uuidColumn()
}

// uuidColumn returns the first column that is left to a built-in maker of UUIDs, or nil.
func (b *builder) uuidColumn() *column {
	for _, c := range b.row {
		def := b.Table.Default(c.Column)
		if c.given == nil && c.Type == pgtype.UUIDOID && c.Insertable && def != nil && len(def.Calls) == 1 && def.Calls[0] < catalog.FirstUserOID &&
			slices.Contains([]string{"gen_random_uuid()", "uuidv4()", "uuidv7()"}, def.Text) {
			return c
		}
	}
	return nil
}

// echo reports whether a new row's column holds a value that the proxy has.
func (b *builder) echo(c *column) (Known, bool) {
	e := &Echo{Column: value.Column{Type: b.valueType(c.base.Type), Modifier: c.base.modifier}, Slot: -1}
	switch {
	case c.direct:
		e.Slot = c.slots[0]
	case c.listed || c.Generated || c.Identity != "":
		return Known{}, false
	default:
		cell := b.constantDefault(c, value.Codec{To: e.Type, UTF8: b.UTF8})
		if cell == nil {
			return Known{}, false
		}
		e.Constant = *cell
	}
	return Known{Type: c.base.OID, Echo: e}, true
}

// noteKnown lists the client's columns if the proxy knows them all, and the role may read them.
func (b *builder) noteKnown() {
	// Before 16, a partition can generate a column that its table does not.
	generates := func(e catalog.Expression) bool { return strings.HasSuffix(e.Place, "of a partition") }
	if !b.Table.Readable || b.plan.Keyed() || slices.ContainsFunc(b.Table.Expressions, generates) {
		return
	}
	var all []Known
	ifCopied := b.plan.Conflict == DoUpdate
	for _, c := range b.returnedColumns() {
		known, ok := b.known(c)
		if !ok {
			known, ok = b.echo(c)
		} else if c.timed {
			ok = b.ISODates
		}
		if !ok || c.changed {
			return
		}
		all, ifCopied = append(all, known), ifCopied || known.Echo != nil || known.Type == pgtype.UUIDOID
	}
	if ifCopied {
		b.binding.KnownIfCopied = all
	} else {
		b.binding.Known = all
	}
}

// returnedColumns returns the new row's columns that RETURNING names, if it does no more.
func (b *builder) returnedColumns() (columns []*column) {
	for _, e := range b.Insert.Returning {
		switch {
		case e.Column == nil || e.Column.Table == "old": // a new row's old values are NULL
			return nil
		case e.Column.Name == "*":
			columns = append(columns, b.row...)
		case b.columns[e.Column.Name] != nil:
			columns = append(columns, b.columns[e.Column.Name])
		default:
			return nil
		}
	}
	return columns
}
