package flush

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/wire"
)

// ErrStale means that a table is no longer what its plans assume.
var ErrStale = errors.New("the table has changed")

// Table is a table's facts, with the statement that checks that they still hold.
//
// The check follows a flush's inserts, when the table is locked, and precedes
// its commit, which it prevents by failing. It reads no catalog. It holds the
// literal 'now', which the server reads when it parses the statement, and the
// server parses it again whenever a relation that it names has changed. So the
// literal is a stamp: while it equals the one seen before the version was last
// compared on this backend, nothing has changed since.
type Table struct {
	facts   *catalog.Table
	version string
	check   Statement

	// For the check of a Mixed:
	asParams  [3][]byte                 // its name, relations and version
	condition string                    // a statement that fails unless Identity.Condition is true, or empty
	compared  atomic.Pointer[time.Time] // when a flush began that found it unchanged
}

// The check also makes the commit wait for the disk, clears the seed that the
// rows left, and returns what the inserts reported.
const checkSQL = `SELECT 'now'::pg_catalog.timestamptz,
  pg_catalog.current_setting(` + plan.DrawnSetting + `, true), pg_catalog.current_setting(` + plan.RejectedSetting + `, true)
WHERE %s
  AND ` + commitDurably + `
  AND pg_catalog.random() IS NOT NULL AND ARRAY[%s] IS NOT NULL`

const commitDurably = `CASE WHEN pg_catalog.current_setting('synchronous_commit') = 'off'
      THEN pg_catalog.set_config('synchronous_commit', 'on', true) IS NOT NULL ELSE true END`

// failUnless returns an expression that is true if condition is, and otherwise raises codeCheckFailed.
func failUnless(condition string) string {
	return `(CASE WHEN ` + condition + ` THEN '1'
       ELSE 'pgcarpool: the table changed or was analyzed, so this batch will be sent again' END)::pg_catalog.int4::pg_catalog.bool`
}

// codeCheckFailed is the SQLSTATE of the check's deliberate bad cast.
const codeCheckFailed = "22P02"

// Identity is all that must stay the same for plans on a table to hold.
type Identity struct {
	Name      sqltext.Name // as clients write it; another table may come to shadow it
	Version   string       // from catalog.ReadVersion
	Condition string       // SQL that must stay true, or empty
}

// NewTable returns the Table for facts.
func NewTable(id Identity, facts *catalog.Table) *Table {
	var relations []string
	for _, oid := range facts.Relations() {
		relations = append(relations, plan.Regclass(oid))
	}
	name, table := sqltext.QuoteLiteral(id.Name.String()), plan.Regclass(facts.OID)
	holds := fmt.Sprintf("pg_catalog.to_regclass(%s) = %s AND %s", name, table, cmp.Or(id.Condition, "true"))
	// A role can gain or lose BYPASSRLS without DDL.
	holds += fmt.Sprintf(" AND pg_catalog.row_security_active(%s) = %t", table, facts.RowSecurity)
	if facts.Readable {
		// A COPY stands in for RETURNING without needing this right, and a role can lose it without DDL.
		holds += fmt.Sprintf(" AND pg_catalog.has_table_privilege(%s, 'SELECT')", table)
	}
	if facts.ColumnGrants {
		holds += sameColumnRights(facts)
	}
	sql := fmt.Sprintf(checkSQL, failUnless("($1 IS NULL OR $1 = 'now') AND "+holds), strings.Join(relations, ", "))
	t := &Table{facts: facts, version: id.Version, check: Statement{SQL: sql, Params: []uint32{pgtype.TimestamptzOID}}}
	t.asParams = [3][]byte{[]byte(id.Name.String()), []byte(facts.RelationList()), []byte(id.Version)}
	if id.Condition != "" {
		t.condition = "SELECT WHERE " + failUnless(id.Condition)
	}
	return t
}

// sameColumnRights returns further terms of the check. A flush leaves out a column
// that takes DEFAULT, so it would not miss a right on that column alone.
func sameColumnRights(facts *catalog.Table) string {
	var terms strings.Builder
	for _, c := range facts.Columns {
		if c.Insertable {
			fmt.Fprintf(&terms, " AND pg_catalog.has_column_privilege(%s, '%d'::pg_catalog.int2, 'INSERT')", plan.Regclass(facts.OID), c.Number)
		}
	}
	return terms.String()
}

// Verify returns ErrStale unless t's facts hold now.
func (b *Backend) Verify(t *Table) error {
	if p := b.prepared[&t.check]; p != nil && p.stamp != nil {
		_, err := b.value(&t.check, p.stamp)
		if _, tripped := errors.AsType[*wire.Error](err); !tripped {
			return err
		}
		p.stamp = nil
	}
	_, err := b.stamped(t)
	return err
}

// stamped returns t's check with a stamp, comparing the version first if it has none.
func (b *Backend) stamped(t *Table) (*prepared, error) {
	p, err := b.prepare(&t.check)
	if err != nil || p.stamp != nil {
		return p, err
	}
	// The stamp comes first, so that a change after it fails the next check.
	stamp, err := b.value(&t.check, nil)
	if wire.HasCode(err, codeCheckFailed) {
		return nil, ErrStale
	}
	if err != nil {
		return nil, err
	}
	switch version, err := catalog.ReadVersion(b.Query, t.facts); {
	case err != nil:
		return nil, err
	case version != t.version:
		return nil, ErrStale
	case stamp == nil:
		return nil, b.lose(errors.New("the check returned no stamp"))
	}
	p.stamp, p.stood = stamp, false
	return p, nil
}
