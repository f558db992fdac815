package flush

import (
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/catalog"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/value"
	"pgcarpool/internal/wire"
)

// Mixed is a batch of rows for different tables. Each goes as its client's own
// statement, so the server checks the role's rights, every reply has one owner, and
// a failure names its row. They share one transaction, and end as any flush does.
//
// That is exact only for forms that could merge, so one statement before the Sync
// compares the version of every table, which is locked by then. Table's own
// check would cost more to prepare on each backend than a few rows could repay.
type Mixed struct {
	Items    []Item
	Watch    *Watch        // of their database
	LockWait time.Duration // as in Job
}

// Item is one client's part in a Mixed.
type Item struct {
	Form    *Form
	Row     *Row // only written to
	Params  []value.Cell
	Formats wire.Formats // of the client's columns
	// ParseOnly asks only whether the server accepts the form, and its table is unchanged.
	ParseOnly bool
}

// Form is a statement that can go in a Mixed, for any role that finds its table's version unchanged.
type Form struct {
	table     *Table
	plan      *plan.Plan
	statement Statement
	columns   int // that its clients ask for
}

// NewForm returns the Form of sql, which the server has described and p is the plan of.
func NewForm(t *Table, p *plan.Plan, sql string, d *Description) *Form {
	own := Statement{SQL: p.Own(sql, len(d.Fields) > 0), Params: d.Params, light: true}
	return &Form{table: t, plan: p, statement: own, columns: len(d.Fields)}
}

// ErrLocked means that a Mixed could not lock its suspect's table.
var ErrLocked = errors.New("the table is locked")

var (
	// checkTables takes each table's name, relations and version, and how many of the first a Watch covers.
	checkTables = Statement{
		SQL: `SELECT WHERE ` + failUnless(`NOT EXISTS (
  SELECT FROM (SELECT pg_catalog.unnest($1) AS name, pg_catalog.unnest($2)::pg_catalog.oid[] AS r, pg_catalog.unnest($3) AS version,
                      pg_catalog.generate_series(1, $4) AS covered OFFSET 0) AS t
  WHERE pg_catalog.to_regclass(name) IS DISTINCT FROM r[1]
     OR CASE WHEN covered IS NOT NULL AND (SELECT pg_catalog.current_setting(`+watchedSetting+`, true) = 'true')
        THEN NOT pg_catalog.starts_with(version, `+catalog.VersionStartOfR+`) ELSE version <> `+catalog.VersionOfR+` END)`) + ` AND ` + commitDurably,
		Params: []uint32{pgtype.TextArrayOID, pgtype.TextArrayOID, pgtype.TextArrayOID, pgtype.Int4OID},
	}
	// Otherwise a later row could supply the parent that an earlier one lacks. Outside a block, SET would draw a warning.
	checkAtOnce   = Statement{SQL: "DO 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; END'"}
	dropSequences = Statement{SQL: "DISCARD SEQUENCES"}
)

// FlushMixed runs m. The Suspect of a failure is an index into m.Items.
func (b *Backend) FlushMixed(m *Mixed) Outcome {
	var tables []*Table
	for i := range m.Items {
		if t := m.Items[i].Form.table; !slices.Contains(tables, t) {
			tables = append(tables, t)
		}
	}
	began := time.Now()
	covered, retired := b.watcher.cover(m.Watch, tables, began)
	p := b.newPipeline()
	b.out = b.appendClose(b.out, retired)
	if m.LockWait != 0 {
		p.call(&setLockWait, strconv.AppendInt(nil, m.LockWait.Milliseconds(), 10))
	}
	if slices.ContainsFunc(m.Items, func(it Item) bool { return it.Form.plan.DropsCache && !it.ParseOnly }) {
		p.call(&dropSequences)
	}
	if slices.ContainsFunc(m.Items, func(it Item) bool { return it.Form.table.facts.Deferred && !it.ParseOnly }) {
		p.call(&checkAtOnce)
	}
	for i := range m.Items {
		p.insert(&m.Items[i], i)
	}
	if w := &b.watcher; w.statement != nil && began.After(w.restsTill) {
		p.call(w.statement, w.stamp)
		p.steps[len(p.steps)-1].stamps = true
	} else {
		covered = 0
	}
	p.check(tables, covered)

	sent, err := p.run()
	switch {
	case err == nil && p.atCommit() && !p.misfit:
		for _, t := range tables {
			t.compared.Store(&began)
		}
		return Committed{}
	case err == nil:
		return Uncertain{b.lose(errMismatch)}
	}
	outcome, refused := b.judge(err, sent, p.atCommit())
	if outcome != nil {
		return outcome
	}
	return p.blame(refused)
}

// Holds is Verify by the check of a Mixed.
func (b *Backend) Holds(t *Table) error {
	p := b.newPipeline()
	p.check([]*Table{t}, 0)
	_, err := p.run()
	if wire.HasCode(err, codeCheckFailed) {
		return ErrStale
	}
	return err
}

// check queues the statements that fail unless the tables' facts hold.
func (p *pipeline) check(tables []*Table, covered int) {
	var conditions []string
	for _, t := range tables {
		if t.condition != "" && !slices.Contains(conditions, t.condition) {
			conditions = append(conditions, t.condition)
			p.call(p.backend.constant(t.condition))
		}
	}
	var params [4][]byte
	for i := range p.arrays {
		array, mark := value.BeginArray(p.arrays[i][:0], pgtype.TextOID)
		for _, t := range tables {
			array = wire.AppendValue(array, t.asParams[i])
		}
		p.arrays[i] = value.EndArray(array, mark, len(tables))
		params[i] = p.arrays[i][4:] // without its length
	}
	params[3] = binary.BigEndian.AppendUint32(nil, uint32(covered))
	p.call(&checkTables, params[:]...)
}

// blame explains a pipeline that has rolled back.
func (p *pipeline) blame(e *wire.Error) RolledBack {
	failed := RolledBack{Failure: batch.Failure{Cause: batch.BadRow, Suspect: batch.NoSuspect}, Err: e}
	if !p.atCommit() {
		failed.Suspect = p.steps[p.next].index
	}
	switch {
	case inClass(e, classTransactionState, classResources, classSystem, classInternal):
		failed.Cause = batch.Broken
	case e.Code != wire.CodeLockTimeout && e.Code != codeDeadlock:
	case failed.Suspect == batch.NoSuspect:
		failed.Cause = batch.Busy
	case p.bound:
		failed.Cause = batch.BlockedRow
	default: // Parse and Bind lock the table, and nothing else
		failed.Cause, failed.Err = batch.BlockedRow, ErrLocked
	}
	return failed
}

// MayBeStale reports whether DDL could be the cause of a Mixed's error.
func MayBeStale(err error) bool {
	e, ok := errors.AsType[*wire.Error](err)
	return ok && e.Code != wire.CodeLockTimeout && !inClass(e, classIntegrity)
}
