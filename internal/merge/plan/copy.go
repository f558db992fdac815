package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/value"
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
	// UUID is the call that makes the value of the column that takes one, if there is such a column.
	UUID string
	// Twins pairs each slot that SET assigns with the one that the row inserts there. Alone, the server tests
	// the first even if there is no conflict. So a row can be copied only if the two are equal.
	Twins [][2]int
	// Condition must be true if rows are to be copied that have KnownIfCopied, or of a plan that UpdatesPartitions.
	Condition string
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
	if p.OwnOnly || len(b.triggers()) > 0 || b.Table.RowSecurity || len(p.columns) == 0 || slices.ContainsFunc(p.Sequences, Sequence.Returned) {
		return
	}
	result := &Copy{Condition: value.EchoesSQL}
	var names []string
	for _, c := range b.row {
		switch known, ok := b.known(c); {
		case !c.base.Receives:
			return // COPY wants a binary input for every column, listed or not
		case c == b.uuidColumn():
			result.Columns, result.UUID = append(result.Columns, CopyColumn{Known: known}), c.sql
		case !c.listed && c.sql == "NULL" && c.Type != c.base.OID:
			return // COPY does not test the NULL of an omitted column against its domain
		case !c.listed:
			continue
		case c.direct && b.innermost(c.base.Type).Receives:
			result.Columns = append(result.Columns, CopyColumn{Slot: c.slots[0]})
		case ok:
			result.Columns, result.Local = append(result.Columns, CopyColumn{Known: known}), result.Local || known.Type == pgtype.TimestampOID
		default:
			return
		}
		names = append(names, sqltext.QuoteIdent(c.Name))
	}
	result.SQL = fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", b.tableSQL(), strings.Join(names, ", "))
	if p.Conflict == NoClause || b.copiesNewKeys(result) {
		p.Copy = result
	}
}

// copiesNewKeys completes a Copy for the rows that meet no conflict, and reports whether they can do without their clause.
func (b *builder) copiesNewKeys(result *Copy) bool {
	p := &b.plan
	tested, witnesses := map[int]bool{}, slices.Clone(p.witnesses)
	for _, c := range b.row {
		if !c.direct {
			continue
		}
		if tested[c.slots[0]] = true; c.twin != 0 {
			tested[c.twin], result.Twins = true, append(result.Twins, [2]int{c.twin, c.slots[0]})
			witnesses = slices.DeleteFunc(witnesses, func(w string) bool { return w == c.assigned(slotSQL(c.twin)) })
		}
	}
	for i := range p.Slots {
		if !tested[i] && p.Slots[i].Type.Carrier() != value.AsBinary { // such cells are always valid
			return false
		}
	}
	probes := probeConditions(b.keyProbes(), AllKeys)
	if b.Insert.Conflict == nil || len(witnesses) > 0 || len(probes) == 0 || len(p.Keys) == 0 || p.LooseKeys || p.OncePerKey {
		return false
	}
	p.conditions[GuardKeys] = strings.Join(probes, " AND ")
	if p.UpdatesPartitions() { // a published partition without a replica identity refuses the clause, but only once a row comes to it
		result.Condition += " AND NOT EXISTS (SELECT FROM pg_catalog.pg_publication WHERE pubupdate)"
	}
	return true
}

// UpdatesPartitions reports whether the plan is an upsert on a partitioned table.
func (p *Plan) UpdatesPartitions() bool { return p.Conflict == DoUpdate && p.Table.Partitioned }

// ClauseSQL is LockSQL with the conflict clause. It stores nothing, but needs what that needs: rights, an index
// to match its target, and a replica identity. It takes OwnParams, whose values do not matter.
func (p *Plan) ClauseSQL() string { return p.LockSQL() + " " + p.conflict }

// LockSQL takes the table's lock when it is bound, and need not run. An insert has that lock before it draws
// its ID, so whoever holds the table may read or move the sequence. LOCK would need a transaction block and
// more rights. The NULLs keep the planner from folding unused defaults, which may fail.
func (p *Plan) LockSQL() string {
	switch p.Verb { // each has its own, since planning runs the code of that verb's policies
	case sqltext.Calls:
		return "SELECT"
	case sqltext.Deletes:
		return "DELETE FROM ONLY " + p.target + " WHERE false"
	case sqltext.Updates:
		c := p.assigned[0]
		if c.sql != "DEFAULT" {
			c.sql = c.name
		}
		return fmt.Sprintf("UPDATE ONLY %s SET %s = %s WHERE false", p.target, c.name, c.sql)
	case sqltext.Inserts:
	}
	var nulls []string
	for range p.columns {
		nulls = append(nulls, "NULL")
	}
	return fmt.Sprintf("%s SELECT %s WHERE false", p.head(p.columns), strings.Join(nulls, ", "))
}
