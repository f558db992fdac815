package plan

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/value"
)

// DrawnSlot stands in Copy.Slots for the ID that was drawn for the row.
const DrawnSlot = -1

// Copy is a plan's second form, a binary COPY. It stores rows in bulk, and so
// costs the server less, but returns nothing and computes nothing. It suits
// rows that go straight into their columns, for clients that ask for no more
// than the ID that was drawn for them.
type Copy struct {
	SQL    string
	Slots  []int  // the source of each column
	IDType uint32 // of the column that takes the drawn ID
}

var bareColumn = regexp.MustCompile(`^("?\w+"? ?\. ?)?"?\w+"?( (?i:as) "?\w+"?)?$`)

func (b *builder) buildCopy() error {
	if b.Insert.Conflict != nil || b.plan.Required != 0 || b.Table.RowSecurity || slices.ContainsFunc(b.plan.Sequences, Sequence.Returned) {
		return nil
	}
	form := &Copy{}
	var names []string
	for _, tableColumn := range b.Table.Columns {
		switch c := b.columns[tableColumn.Name]; {
		case !c.listed:
			continue
		case c.direct:
			form.Slots = append(form.Slots, c.slots[0])
		case c.sql == drawnColumn && value.IsInteger(c.Type):
			form.Slots, form.IDType = append(form.Slots, DrawnSlot), c.Type
		default:
			return nil
		}
		names = append(names, sqltext.QuoteIdent(tableColumn.Name))
	}
	for _, e := range b.Insert.Returning {
		if len(e.Columns) != 1 || !bareColumn.MatchString(e.SQL(nil)) {
			return nil
		}
		if c := b.columns[e.Columns[0].Name]; c == nil || c.sql != drawnColumn || !b.Table.Readable {
			return nil
		}
	}
	if len(names) > 0 {
		form.SQL = fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", b.tableSQL(), strings.Join(names, ", "))
		b.plan.Copy = form
	}
	return nil
}

// Prelude returns the query that comes before a COPY, or nothing if none is
// needed. It takes the merged statement's parameters, of which only the slots
// marked in reads matter. For each row it returns the ordinal, the drawn ID or
// zero, and whether the guards let the row in.
func (p *Plan) Prelude(guards Guards) (sql string, reads []bool) {
	tests := "true"
	if conditions := p.conditionsOf(guards); len(conditions) > 0 {
		tests = "(" + strings.Join(conditions, ") IS TRUE AND (") + ") IS TRUE"
	}
	id := drawnColumn
	if p.Copy.IDType == 0 {
		if id = "0::pg_catalog.int8"; tests == "true" {
			return "", nil
		}
	}
	reads = make([]bool, len(p.Slots))
	for i := range reads {
		reads[i] = regexp.MustCompile(fmt.Sprintf(`\bu\.[tb]%d\b`, i)).MatchString(tests)
	}
	return fmt.Sprintf("SELECT u.o, %s, %s FROM (%s) AS u", id, tests, p.rows), reads
}
