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

// Copy is a binary COPY that can stand in for the merged statement. It stores rows in bulk, and so
// costs the server less, but returns nothing and computes nothing. It suits
// rows that go straight into their columns, for clients that ask for no more
// than the ID that was drawn for them.
type Copy struct {
	SQL    string
	Slots  []int  // the source of each column
	IDType uint32 // of the column that takes the drawn ID
	// Lock takes the table's lock when it is bound, and need not run. An insert has that lock before it draws
	// its ID, so whoever holds the table may read or move the sequence. It is empty if no ID is drawn first.
	Lock string
}

var bareColumn = regexp.MustCompile(`^("?\w+"? ?\. ?)?"?\w+"?( (?i:as) "?\w+"?)?$`)

// buildCopy sets the plan's Copy, if the statement suits one. It refuses nothing.
func (b *builder) buildCopy() error {
	if b.Insert.Conflict != nil || b.plan.Required != 0 || b.Table.RowSecurity || slices.ContainsFunc(b.plan.Sequences, Sequence.Returned) {
		return nil
	}
	result := &Copy{}
	var names []string
	for _, c := range b.row {
		switch {
		case !c.listed && c.sql == "NULL" && c.Type != c.base.OID:
			return nil // COPY does not test the NULL of an omitted column against its domain
		case !c.listed:
			continue
		case c.direct:
			result.Slots = append(result.Slots, c.slots[0])
		case c.sql == drawnColumn && value.IsInteger(c.Type):
			result.Slots, result.IDType = append(result.Slots, DrawnSlot), c.Type
		default:
			return nil
		}
		names = append(names, sqltext.QuoteIdent(c.Name))
	}
	for _, e := range b.Insert.Returning {
		if !b.isDrawnID(e) || !b.Table.Readable {
			return nil
		}
	}
	if len(names) == 0 {
		return nil
	}
	target := fmt.Sprintf("%s (%s)", b.tableSQL(), strings.Join(names, ", "))
	result.SQL = fmt.Sprintf("COPY %s FROM STDIN (FORMAT binary)", target)
	if result.IDType != 0 {
		// LOCK would need a transaction block and more rights. The NULLs keep the planner from folding unused defaults, which may fail.
		result.Lock = fmt.Sprintf("INSERT INTO %s OVERRIDING SYSTEM VALUE SELECT NULL%s WHERE false", target, strings.Repeat(", NULL", len(names)-1))
	}
	b.plan.Copy = result
	return nil
}

// isDrawnID reports whether an item of RETURNING is just the column that takes the drawn ID.
func (b *builder) isDrawnID(e sqltext.Expr) bool {
	if len(e.Columns) != 1 || !bareColumn.MatchString(e.SQL(nil)) {
		return false
	}
	ref := e.Columns[0]
	c := b.columns[ref.Name]
	return c != nil && c.sql == drawnColumn && ref.Table != "old" // a new row's old values are NULL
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
		if tests == "true" {
			return "", nil
		}
		id = "0::pg_catalog.int8"
	}
	reads = make([]bool, len(p.Slots))
	for i := range reads {
		reads[i] = regexp.MustCompile(fmt.Sprintf(`\bu\.[tb]%d\b`, i)).MatchString(tests)
	}
	return fmt.Sprintf("SELECT u.o, %s, %s FROM (%s) AS u", id, tests, p.sourceSQL), reads
}
