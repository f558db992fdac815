package flush

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Reasons for a rollback that are no row's fault.
var (
	// ErrStale means that a table is no longer what its plans assume.
	ErrStale = errors.New("the table has changed")
	// ErrRecheck means that it may have changed. The next flush finds out.
	ErrRecheck = errors.New("the table's check failed")
	// ErrChanging is ErrRecheck for a stamp that has not lasted for a single flush.
	ErrChanging = errors.New("the table's check failed as soon as it was stamped")
	// ErrNearEnd means that one of the table's sequences has few values left, which a rollback must not waste.
	ErrNearEnd = errors.New("a sequence is near its end")
	// ErrUnplaced is ErrNearEnd for a sequence whose position will show only once a row has drawn from it.
	ErrUnplaced = fmt.Errorf("it is unknown whether %w", ErrNearEnd)
)

// Table is a table's facts, with the statement that checks that they still hold. It is safe for concurrent use.
//
// The check comes both ahead of a flush's inserts and behind them, when all that they
// touch is locked. It prevents the commit by failing. It seldom reads the catalog. It holds the
// literal 'now', which the server reads when it parses the statement, and the
// server parses it again whenever a relation that it names has changed. So the
// literal is a stamp: while it equals the one seen before the version was last
// compared on this backend, nothing has changed since. Only if it does not is
// the version compared again, so that ANALYZE and the like fail no flush.
type Table struct {
	facts                       *catalog.Table
	check                       Statement
	databaseCheck               string // the part of it that is the same for all tables
	reach                       reach
	lookable                    *lookable
	checkedReport               string // report with that part
	condition                   string // see Identity
	locksSQL                    string // its Parse, which is all that it gets, takes the locks of a client's
	runsCode, lasting, notifies bool

	studied        atomic.Uint64 // see NoteStudy
	retired        atomic.Bool
	epoch          atomic.Uint64 // rises when a stamp fails, so that the other backends renew theirs without failing
	verified       atomic.Int64  // when the latest check that passed began
	confirmed      atomic.Int64  // the same as a moment, and zero before the first
	ownChecksTill  atomic.Int64  // a moment
	warned         atomic.Int64  // see warnOthers
	largeTill      atomic.Int64  // soon after its last large flush
	shunTill       atomic.Int64  // a sequence has been found locked, which its functions may not need
	skipsLocksTill atomic.Int64  // see reach.go
	spoilsTill     atomic.Int64  // see noteSpoilers
	crowded        atomic.Int32  // see crowdedFlushes
}

// Identity is all that must stay the same for plans on a table to hold.
type Identity struct {
	Name      sqltext.Name // as clients write it; another table may come to shadow it. A call has none
	Condition string       // SQL that must stay true, or empty
	RunsCode  bool         // the condition covers functions that its rows run
	Lasting   bool         // and all that their plans hold
	Notifies  bool         // they may
	Reads     string       // see ReadsOf
}

// ReadsOf lists the other tables that a statement names, and so locks when it is parsed.
func ReadsOf(names []sqltext.Name) string {
	var list []string
	for _, name := range names {
		list = append(list, "EXISTS (SELECT FROM ONLY "+name.String()+")")
	}
	return strings.Join(slices.Sorted(slices.Values(list)), " AND ")
}

// Holds returns SQL that is true while the name is that of a table, and the condition holds.
func (id Identity) Holds(facts *catalog.Table) string {
	holds := cmp.Or(id.Condition, "true")
	if id.Name.Name == "" {
		return holds
	}
	return fmt.Sprintf("pg_catalog.to_regclass(%s) OPERATOR(pg_catalog.=) %s AND %s", sqltext.QuoteLiteral(id.Name.String()), plan.Regclass(facts.OID), holds)
}

// codeCheckFailed is the SQLSTATE of the check's deliberate bad cast.
const codeCheckFailed = "22P02"

const whyChecked = "the table changed or was analyzed, so this batch will be sent again"

// refutes reports whether a check's error shows that its facts do not hold. So does a name that is gone, or a right.
func refutes(err error) bool {
	e, refused := wire.Refusal(err)
	return refused && (e.Code == codeCheckFailed || inClass(e, classSchema, classSyntaxOrAccess))
}

// failUnless returns an expression that is true if condition is, and otherwise raises codeCheckFailed.
func failUnless(condition, why string) string {
	return fmt.Sprintf("(CASE WHEN %s THEN '1' ELSE 'pgcarpool: %s' END)::pg_catalog.int4::pg_catalog.bool", condition, why)
}

// Weight estimates its bytes.
func (t *Table) Weight() int {
	return t.facts.Weight() + len(t.check.SQL) + 2*len(t.checkedReport) + len(t.condition) + len(t.reach.SQL)
}

// NewTable returns the Table for facts that were read at the given time.
func NewTable(id Identity, facts *catalog.Table, read time.Duration) *Table {
	t := &Table{facts: facts, runsCode: id.RunsCode, lasting: id.Lasting, notifies: id.Notifies, condition: cmp.Or(id.Condition, "true")}
	t.verified.Store(int64(read))
	// Each search_path gets its own statement, which the server would otherwise plan again at each change of it.
	database := fmt.Sprintf("%s -- %x", failUnless(facts.SameCasts()+" AND "+facts.SameDecoding()+" AND "+facts.SameDefaults(), whyChecked), xxhash.Sum64String(facts.Context()))
	t.databaseCheck, t.checkedReport = "SELECT WHERE "+database, report.SQL+" AND "+database
	t.lookable, t.reach = newLookable(id, t), newReach(t)
	var relations []string
	for _, oid := range facts.Relations() {
		relations = append(relations, plan.Regclass(oid))
	}
	if id.Name.Name != "" {
		t.locksSQL = "DELETE FROM ONLY " + sqltext.Name{Schema: facts.Schema, Name: facts.Name}.String() + " WHERE " + cmp.Or(id.Reads, "false")
	}
	table, holds := plan.Regclass(facts.OID), id.Holds(facts)
	// Older servers keep a schema in the search path after the role has lost it with a group.
	holds += fmt.Sprintf(" AND pg_catalog.has_schema_privilege(%s, 'USAGE')", sqltext.QuoteLiteral(facts.Schema))
	// A role can gain or lose BYPASSRLS without DDL.
	holds += fmt.Sprintf(" AND pg_catalog.row_security_active(%s) OPERATOR(pg_catalog.=) %t", table, facts.RowSecurity)
	if facts.Readable {
		// The proxy stands in for RETURNING without needing this right, and a role can lose it without DDL.
		holds += fmt.Sprintf(" AND pg_catalog.has_table_privilege(%s, 'SELECT')", table)
	}
	if facts.ColumnGrants {
		holds += sameColumnRights(facts)
	}
	sql := fmt.Sprintf("SELECT 'now'::pg_catalog.timestamptz WHERE %s AND (true OR ARRAY[%s] IS NULL)",
		failUnless("CASE WHEN $1 IS NULL OR $1 OPERATOR(pg_catalog.=) 'now' THEN true ELSE "+sameVersion(facts)+" END AND "+holds, whyChecked),
		strings.Join(relations, ", "))
	t.check = Statement{SQL: sql, Params: []uint32{pgtype.TimestamptzOID}, light: len(relations) < 16, table: t}
	return t
}

// The version of a table with more relations would take too long to read while a flush holds its rows.
const maxRelationsInFlush = 200

// sameVersion returns a condition that is true if facts still hold. Its query is parsed only when it is evaluated,
// and so costs the usual check nothing. It needs a snapshot that is later than the stamp.
func sameVersion(facts *catalog.Table) string {
	if !facts.RunsQueries || len(facts.Relations()) > maxRelationsInFlush {
		return "false"
	}
	query := fmt.Sprintf("SELECT WHERE pg_catalog.current_setting('transaction_isolation') OPERATOR(pg_catalog.=) 'read committed' AND (%s) OPERATOR(pg_catalog.=) %s",
		strings.Replace(catalog.VersionSQL, "$1", sqltext.QuoteLiteral(facts.RelationList()), 1), sqltext.QuoteLiteral(facts.Version))
	return fmt.Sprintf("pg_catalog.textne(pg_catalog.query_to_xml(%s, false, true, '')::pg_catalog.text, '')", sqltext.QuoteLiteral(query))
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

// Verified returns when the latest check that passed began.
func (t *Table) Verified() time.Duration { return time.Duration(t.verified.Load()) }

// noteHeld follows a check of t that has passed.
func (p *program) noteHeld(t *Table, now time.Duration) {
	t.verified.Store(max(int64(now), t.verified.Load()))
	t.confirmed.Store(int64(momentOf(p.began)))
}

// OID is the table's.
func (t *Table) OID() uint32 { return t.facts.OID }

// Retire says that the table has changed, so that backends may let go of its statements.
func (t *Table) Retire() { t.retired.Store(true) }

// A table is crowded after a run of so many flushes that each had several rows. No client can then tell a gap from the others' IDs.
const crowdedFlushes = 32

// noteCommit records a flush of so many rows, on any tables.
func (t *Table) noteCommit(rows int, began time.Duration) {
	if rows >= minCrowdedTripRows {
		t.largeTill.Store(int64(began + claimingLasts))
	}
	switch crowded := t.crowded.Load(); {
	case rows > 1:
		t.crowded.Store(min(crowded+1, 4*crowdedFlushes))
	case int64(began) > t.largeTill.Load(): // a crowd has stragglers too
		t.crowded.Store(crowded / 2)
	}
}

func (t *Table) isCrowded() bool { return t.crowded.Load() >= crowdedFlushes }

// noStamp equals no stamp, so a check that is given it must compare the version.
var noStamp = make([]byte, 8)

// check queues the check of a table, which should have a stamp on this backend.
func (p *program) check(t *Table, onRow func(*program, *step) error) {
	p.checkDatabase(t)
	stamp := noStamp
	if there := p.backend.prepared[&t.check]; there != nil && there.stamp != nil {
		stamp = there.stamp
	}
	p.query(&t.check, step{role: forCheck, table: t, onRow: onRow}, stamp)
}

// checkDatabase must precede a table's own check. It costs as much as that, so tables that are checked together share it.
func (p *program) checkDatabase(t *Table) {
	if p.databaseCheck != t.databaseCheck {
		p.databaseCheck = t.databaseCheck
		p.query(p.backend.constant(t.databaseCheck), step{role: forCheck, table: t})
	}
}

// readStamp keeps the stamp of a check that has passed, which is new if it had to compare the version.
// Only a transaction's last check may do so: 'now' is the transaction's start, so a later change would give the same stamp.
func readStamp(p *program, s *step) error {
	if len(p.values) != 1 || len(p.values[0]) != 8 {
		return errMismatch
	}
	if there := p.backend.prepared[&s.table.check]; !slices.Equal(there.stamp, p.values[0]) {
		copy(there.stamp, p.values[0])
		s.table.warnOthers(there)
	}
	p.backend.checked(s.table)
	return nil
}

// warnInterval bounds the cost of warnings that are needless, as when one backend has dropped its plans.
const warnInterval = time.Second

// warnOthers follows a check that had to compare the version, and so to plan that query, for some milliseconds.
// The other backends have it prepared for stamp.
func (t *Table) warnOthers(own *prepared) {
	if now, last := t.verified.Load(), t.warned.Load(); (last == 0 || now > last+int64(warnInterval)) && t.epoch.CompareAndSwap(own.epoch, own.epoch+1) {
		t.warned.Store(now)
		own.epoch++
	}
}

// stamp compares the version of each table that has no stamp on this backend, in a transaction of its own.
func (b *Backend) stamp(tables []*Table, now time.Duration) *failure {
	type finding struct {
		table          *Table
		epoch          uint64
		stamp, version []byte
	}
	var findings []*finding
	p := &b.program
	for _, t := range tables {
		b.use(&t.check) // so that it is not the next to be evicted
	}
	for _, t := range tables {
		f := finding{table: t, epoch: t.epoch.Load()}
		if there := b.use(&t.check); there != nil && there.stamp != nil && there.epoch == f.epoch && there.discards == b.discards {
			continue
		}
		if findings = append(findings, new(f)); len(findings) == 1 {
			b.sweep = true // a new table is likely an old one's successor
			p.begin()
			if p.call(&readCommitted); b.patient != nil {
				p.allowWaits()
			} else {
				p.set("statement_timeout", []byte("0"))
			}
		}
		// The stamp comes first, so that a change after it fails the next check.
		into, s := findings[len(findings)-1], step{role: forCheck, table: t}
		p.checkDatabase(t)
		p.query(&t.check, keepValue(s, &into.stamp), nil)
		p.query(b.constant(catalog.VersionSQL, pgtype.TextOID), keepValue(s, &into.version), []byte(t.facts.RelationList()))
	}
	if findings == nil {
		return nil
	}
	if failure := p.runHarmless(); failure != nil {
		if failure.step.role == forCheck && refutes(failure.err) {
			failure.err = ErrStale
		}
		return failure
	}
	var stale []*Table
	for _, f := range findings {
		if string(f.version) != f.table.facts.Version || !b.mayCompare(f.table) || f.stamp == nil {
			stale = append(stale, f.table)
			continue
		}
		there := b.prepared[&f.table.check]
		there.stamp, there.epoch, there.discards, there.stood = f.stamp, f.epoch, b.discards, false
		p.noteHeld(f.table, now)
	}
	if stale != nil {
		return &failure{err: ErrStale, step: step{role: forCheck, table: stale[0]}, stale: stale}
	}
	return nil
}

// checkFailed explains the failure of a table's check.
func (b *Backend) checkFailed(at *step, err error) error {
	switch {
	case at.testsSequences && wire.HasCode(err, codeUnplaced):
		return ErrUnplaced
	case !refutes(err), at.testsSequences && !wire.HasCode(err, codeCheckFailed):
		return err
	case at.testsSequences:
		return ErrNearEnd
	}
	t := at.table
	t.epoch.Add(1)
	b.distrustPlans(t)
	if there := b.prepared[&t.check]; there != nil && !there.stood {
		return ErrChanging
	}
	return ErrRecheck
}
