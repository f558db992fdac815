package plan

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
)

// A statement over arrays takes one row at a time through its filter, its values, the insert and RETURNING. So its filter can give each row
// its client's style, provided that nothing reads one at another time: when the statement is parsed or planned, or behind its last row.
// StoresAlike covers what follows the rows. This whitelist covers the rest. See journal/one-statement-a-table.md.

// styleColumns are the columns of u with the settings to enter at a row. Each is NULL where its setting stays.
var styleColumns = []string{"zone", "dates", "intervals"}

const enterStyle = ` WHEN CASE WHEN u.zone IS NOT NULL THEN pg_catalog.set_config('TimeZone', u.zone, true) IS NULL END THEN false
  WHEN CASE WHEN u.dates IS NOT NULL THEN pg_catalog.set_config('DateStyle', u.dates, true) IS NULL END THEN false
  WHEN CASE WHEN u.intervals IS NOT NULL THEN pg_catalog.set_config('IntervalStyle', u.intervals, true) IS NULL END THEN false`

// timeFunctions are built-in ones that may read a style each time that they run, and keep nothing of it.
var timeFunctions = regexp.MustCompile(`^(date|time|timestamp|timestamptz|timezone|extract|date_part|date_trunc|to_char|date_pli|date_mii|` +
	`(date|timestamp|timestamptz)_(pl|mi)_interval)$`)

func (b *builder) followsStyle() bool {
	p := &b.plan
	if p.OwnOnly || p.with != "" || p.lookup != "" || !b.hasPlainClause(func(_ *column, sql string) bool { return sql == rowTime }) {
		return false
	}
	return !slices.ContainsFunc(b.row, func(c *column) bool {
		return b.mayReadStyle(c) && c.sql != rowTime && (c.given != nil || !b.foldsNoStyle(b.Table.Default(c.Column)))
	})
}

// foldsNoStyle reports whether each call of a default that may read a style takes the row's time, so that the planner cannot make it.
func (b *builder) foldsNoStyle(def *catalog.Expression) bool {
	isLate := func(f *catalog.Function) bool {
		return f.BuiltIn && timeFunctions.MatchString(f.Name) && !slices.Contains(def.Unclocked, f.OID)
	}
	return def != nil && !def.Intricate && !def.Lazy && b.callsOnly(def, func(f *catalog.Function) bool { return b.worksAlike(f) || isLate(f) })
}

// WrittenAtOnce returns an item of RETURNING that has a column's text as of its row. The server would write that behind the last row.
func WrittenAtOnce(column string) string {
	return fmt.Sprintf("CASE WHEN pg_catalog.int4eq(pg_catalog.num_nulls(%[1]s), 0) THEN pg_catalog.concat(%[1]s) END", column)
}
