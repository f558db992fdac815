package flush

import (
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/merge/batch"
	"pgcarpool/internal/pg/wire"
)

// Verdict is how a row that ran alone ended. If it has committed, its Fate is Stored or Skipped.
type Verdict struct {
	End batch.End
	Err error
	// Of a rollback:
	Refusal *wire.Error // set if its client would have got just this error
	Unbound bool        // and got it for its Bind
	Waited  bool        // it failed waiting for a lock, or was stopped
	AtTable bool        // it failed before it had its table
}

// aloneSetUp gives a row's transaction what the client's own would have had, but for the wait for locks.
var aloneSetUp = Statement{
	SQL: `SELECT WHERE pg_catalog.set_config('lock_timeout', $1, true) IS NOT NULL AND pg_catalog.set_config('TimeZone', $2, true) IS NOT NULL
  AND pg_catalog.set_config('plan_cache_mode', $3, true) IS NOT NULL`,
	Params: []uint32{pgtype.TextOID, pgtype.TextOID, pgtype.TextOID},
}

// keepRest gives the next statement what the transaction has left of a timeout, in milliseconds. The server would begin it anew.
var keepRest = Statement{
	SQL: `SELECT WHERE pg_catalog.set_config('statement_timeout', GREATEST(1, $1::pg_catalog.float8 OPERATOR(pg_catalog.-) (1000 OPERATOR(pg_catalog.*)
  pg_catalog.date_part('epoch', pg_catalog.clock_timestamp() OPERATOR(pg_catalog.-) pg_catalog.now())))::pg_catalog.text, true) IS NOT NULL`,
	Params: []uint32{pgtype.TextOID},
}

// workTime is what a row that waits for a lock may take besides.
const workTime = 2 * time.Second

// RunAlone runs a row as its client's own text, in a transaction of its own. It waits for each lock for at most lockWait.
func (b *Backend) RunAlone(r *Row, lockWait, now time.Duration) Verdict {
	p, began := &b.program, time.Now()
	if r.Own.AwaitsParents {
		if err := b.awaitParents(r.Form.Shape, lockWait); endsWait(err) || b.lost {
			return Verdict{End: batch.RolledBack, Err: err, Waited: !b.lost}
		}
	}
	p.tables = append(p.tables[:0], r.table())
	if failure := b.stamp(p.tables, now); failure != nil {
		return Verdict{End: batch.RolledBack, Err: failure.err, Waited: wire.HasCode(failure.err, wire.CodeLockTimeout), AtTable: true}
	}
	if r.Own.Timeout > 0 {
		r.Own.Timeout = max(r.Own.Timeout-time.Since(began), time.Millisecond)
	}
	p.begin()
	p.alone(r, lockWait)
	ends := p.run()
	if ends[0].committed() {
		ends[0].uncertain = b.vouch(r)
	}
	return b.verdict(r, ends[0], ends[1])
}

func (p *program) alone(r *Row, lockWait time.Duration) {
	shape := r.Form.Shape
	r.reset(Skipped)
	planMode := r.Own.PlanMode
	if planMode == "" && hasPartitionedParent(shape.Plan.Table) {
		planMode = customPlans
	}
	p.prepare(&shape.currvals, step{}) // now, since a failure would skip that
	p.call(&aloneSetUp, milliseconds(lockWait), orLogins(r.Zone), orLogins(planMode))
	if lockWait <= p.backend.patience.waits() {
		p.limitTime()
	}
	if shape.Plan.DropsCache {
		p.call(&dropSequences)
	}
	if shape.Plan.Table.Deferred { // so that a wait for its check is known as one
		p.call(&checkAtOnce)
	}
	limit := 2*lockWait + workTime
	timed := r.Own.Timeout > 0 && r.Own.Timeout < limit
	if timed {
		p.set("statement_timeout", milliseconds(r.Own.Timeout))
	} else if lockWait > p.backend.patience.waits() || r.Own.Retried { // after a timeout it would wait in its session, out of sight
		p.set("statement_timeout", milliseconds(limit))
	}
	if shape.short { // each attempt draws again
		p.parseOnly(shape.lock.SQL) // the test locks the sequence, which an insert does only once it has the table
		p.query(&shape.ample, step{role: forCheck, table: shape.Table, testsSequences: true})
		if timed {
			p.call(&keepRest, milliseconds(r.Own.Timeout))
		}
	}
	if r.Own.SearchPath != "" {
		p.set("search_path", []byte(r.Own.SearchPath))
	}
	p.parseUnnamed(r.Own.SQL, r.Own.Params, step{role: forRows, encoding: Own, row: r, early: true, onRow: readAloneRow, onTag: readAloneTag})
	bind := *r.Own.Bind
	bind.Statement = nil
	p.out = wire.AppendExecute(bind.Append(p.out), bind.Portal, 0)
	if lockWait > p.backend.patience.waits() { // only now that its wait is over
		p.limitTime()
	}
	if r.Own.SearchPath != "" { // or the check would be parsed again
		p.set("search_path", []byte(NeutralPath))
	}
	if len(r.Sequences) > 0 {
		p.readDraws(r)
	}
	p.conclude([]*Table{shape.Table}, nil)
	p.sync()
	// An error is the client's own only if the table is still one whose inserts cannot tell this backend from the client's.
	p.check(shape.Table, nil)
	if len(r.Sequences) > 0 { // a failed insert has drawn too
		p.readDraws(r)
	}
	p.sync()
}

func readAloneRow(p *program, s *step) error {
	p.misfit = p.misfit || p.returned > 1
	s.row.Reply = wire.AppendDataRow(s.row.Reply[:0], p.values)
	return nil
}

func readAloneTag(p *program, s *step, tag []byte) {
	if string(tag) == "INSERT 0 1" {
		s.row.Fate = Stored
	} else {
		p.expectTag(tag, "INSERT 0 ", 0)
	}
}

// verdict passes an error on only if the replies that come with it, and what the row has drawn, are known too.
func (b *Backend) verdict(r *Row, end, after ending) Verdict {
	f := end.failure
	switch {
	case end.uncertain != nil:
		return Verdict{End: batch.Uncertain, Err: end.uncertain}
	case f == nil:
		return Verdict{End: batch.Committed}
	case f.step.role == forCheck:
		return Verdict{End: batch.RolledBack, Err: b.checkFailed(&f.step, f.err)}
	}
	checked := after.uncertain == nil && (after.failure == nil || after.failure.step.row == r)
	if after.failure != nil && after.failure.step.role == forCheck {
		// A timeout holds whatever has become of the table, and leaves no time to try again. What the row has drawn is not known.
		if e, refused := wire.Refusal(f.err); refused && e.Code == wire.CodeCancelled && f.step.role == forRows && f.bound && !r.table().facts.Deferred {
			r.Sequences = r.Sequences[:0]
			return Verdict{End: batch.RolledBack, Err: f.err, Refusal: e, Waited: true}
		}
		return Verdict{End: batch.RolledBack, Err: b.checkFailed(&after.failure.step, after.failure.err), AtTable: !f.bound}
	}
	v := Verdict{End: batch.RolledBack, Err: f.err}
	e, refused := wire.Refusal(f.err)
	if !refused || f.step.role != forRows && f.step.role != forLock {
		return v
	}
	v.Waited, v.AtTable = isLockWait(e) || e.Code == wire.CodeCancelled, !f.bound
	switch simple := r.Own.Simple; {
	case !checked, f.step.role == forLock:
	case !f.bound && inClass(e, classData, classIntegrity) && (simple || f.step.parses == nil):
		v.Refusal, v.Unbound, r.Sequences = e, true, r.Sequences[:0]
	case !f.bound || after.failure != nil:
	case r.table().facts.Deferred && (v.Waited || e.Code == codeForeignKey): // alone it could have come at the commit
	case v.Waited, inClass(e, classIntegrity) && e.Field(wire.FieldTable) != "": // the row was complete
		v.Refusal = e
	}
	return v
}
