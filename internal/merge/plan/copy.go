package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Copy is a binary COPY that can stand in for the statement for many rows. It stores rows in bulk,
// and so costs the server less, but returns nothing and computes nothing. It suits rows whose
// values go straight into their columns, if their clients ask for no more than the proxy knows.
type Copy struct {
	SQL     string
	Columns []CopyColumn
	// Local says that a column takes the row's time in its client's zone.
	Local bool
}

// CopyColumn takes its value from Slot, unless Known has a type.
type CopyColumn struct {
	Slot  int
	Known Known
}

// buildCopy sets the plan's Copy, if the statement suits one.
func (b *builder) buildCopy() {
	p := &b.plan
	// COPY logs a page of rows as one record, and a reader that resumes behind an LSN would skip the rest of them.
	if b.Table.Decodable && !b.SharesLSN {
		return
	}
	if p.Conflict != NoClause || p.OwnOnly || b.Table.RowSecurity || b.rulesZoned ||
		len(p.columns) == 0 || slices.ContainsFunc(p.Sequences, Sequence.Returned) {
		return
	}
	result := &Copy{}
	var names []string
	for _, c := range b.row {
		switch known, ok := c.known(); {
		case !c.base.Receives:
			return // COPY wants a binary input for every column, listed or not
		case !c.listed && (c.zoned || c.sql == "NULL" && c.Type != c.base.OID):
			return // COPY does not test the NULL of an omitted column against its domain
		case !c.listed:
			continue
		case c.direct && b.innermost(c.base.Type).Receives:
			result.Columns = append(result.Columns, CopyColumn{Slot: c.slots[0]})
		case ok:
			result.Columns, result.Local = append(result.Columns, CopyColumn{Known: known}), result.Local || c.zoned
		default:
			return
		}
		names = append(names, sqltext.QuoteIdent(c.Name))
	}
	result.SQL = fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", b.tableSQL(), strings.Join(names, ", "))
	p.Copy = result
}

// LockSQL takes the table's lock when it is bound, and need not run. An insert has that lock before it draws
// its ID, so whoever holds the table may read or move the sequence. LOCK would need a transaction block and
// more rights. The NULLs keep the planner from folding unused defaults, which may fail.
func (p *Plan) LockSQL() string {
	if p.Call {
		return "SELECT"
	}
	var nulls []string
	for range p.columns {
		nulls = append(nulls, "NULL")
	}
	return fmt.Sprintf("%s SELECT %s WHERE false", p.head(p.columns), strings.Join(nulls, ", "))
}
