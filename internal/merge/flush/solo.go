package flush

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Solo rows have a transaction each, and a table's check would cost more than the row. So of those that wait together only the
// leader has that check. The followers had arrived before it, and may count as planned then. They share a round trip, and each
// commits only if it has run what that check has covered: the backend has read no definition since, and has heard of no change to a
// function or a relation. See journal/solo-rows.md.
//
// The leader has the server zero its counts of reads, which it then does not do again for a second. So once a follower
// has read a definition or heard of a change, all behind it fail too, even if it has failed before its own test.

// lead is what lets rows follow on a backend. Any other program ends it.
type lead struct {
	table *Table    // nil if none may
	began time.Time // of the leader's program
	now   int64     // and of its transaction, by the server's clock

	pause     time.Duration // after the last failure of followersReport
	pauseTill time.Duration
}

const (
	// The server zeroes no counts for countsLast, and followers are sent for half of that.
	countsLast = 900 * time.Millisecond

	minLeadPause, maxLeadPause = 250 * time.Millisecond, time.Minute
)

// readsSQL is zero if the backend has read nothing of pg_class, pg_constraint, pg_proc, pg_type, pg_cast, pg_operator, pg_namespace, pg_authid
// and pg_database, and has sought no membership, no file, and no relation, function, type or schema by its name.
var readsSQL = func() string {
	var counts []string
	for _, oid := range []int{1259, 2606, 1255, 1247, 2605, 2617, 2615, 1260, 1262} {
		counts = append(counts, fmt.Sprintf("pg_catalog.pg_stat_get_xact_blocks_fetched('%d')", oid))
	}
	for _, oid := range []int{2695, 3455, 2663, 2691, 2704, 2684} {
		counts = append(counts, fmt.Sprintf("pg_catalog.pg_stat_get_xact_numscans('%d')", oid))
	}
	return "GREATEST(" + strings.Join(counts, ", ") + ")"
}()

// relationsAskedSQL seeks a file, unless the backend has heard of no change to a relation since it last did.
const relationsAskedSQL = "pg_catalog.pg_filenode_relation('0', '4') IS NULL"

// followersReport is all that comes behind a follower's row. It takes the backend's Loaded, and the time until which the counts last.
// A leader runs it with NULL, since its first use reads definitions too. The question about functions comes last and has
// another error, since a backend can answer it only once.
var followersReport = Statement{
	SQL: "SELECT pg_catalog.now(), pg_catalog.clock_timestamp() WHERE " + backend.DurableCondition + " AND CASE WHEN NOT " + relationsAskedSQL + " THEN NULL" +
		" WHEN $1 IS NULL THEN pg_catalog.num_nulls(pg_catalog.pg_stat_force_next_flush()) IS NOT NULL AND " + catalog.CountsScansSQL + " WHEN " +
		failUnless(catalog.CountsScansSQL+" AND pg_catalog.int8eq("+backend.LoadedSQL+", $1) AND pg_catalog.timestamptz_lt(pg_catalog.clock_timestamp(), $2)"+
			" AND pg_catalog.int84eq("+readsSQL+", 0)", "a definition may have been read, so this row will be sent again") +
		" THEN pg_catalog.int4div(1, (" + catalog.FunctionsQuietSQL + ")::pg_catalog.int4)::pg_catalog.bool END",
	Params: []uint32{pgtype.Int8OID, pgtype.TimestamptzOID},
}

// lead comes ahead of a flush's check, which must cover all that this hears of.
func (p *program) lead() {
	if p.job.Leads && p.job.Now >= p.backend.lead.pauseTill {
		p.query(&followersReport, step{role: forLead, onRow: func(p *program, _ *step) error { // none comes if the server keeps no counts
			p.backend.lead.table = p.tables[0]
			return nil
		}}, nil, nil)
	}
}

// noteLead follows a flush's end.
func (b *Backend) noteLead(end ending) {
	if b.lead.began, b.lead.now = b.program.began, b.program.clock.now; !end.committed() {
		b.lead.table = nil
	}
}

// pauseLeading follows a failure of followersReport. Each wastes IDs, and the cause may last.
func (b *Backend) pauseLeading(now time.Duration) {
	l := &b.lead
	if now < l.pauseTill {
		return
	} else if now > l.pauseTill+4*l.pause {
		l.pause = 0
	}
	l.pause = min(max(2*l.pause, minLeadPause), maxLeadPause)
	l.pauseTill = now + l.pause
}

// mayFollow reports whether a row needs nothing of a flush but the check that the lead stands for, and is likely to read no definition.
func (b *Backend) mayFollow(r *Row) bool {
	s, own, told := r.Form.Shape, &r.Form.own, r.Own.Defaults
	return s.Table == b.lead.table && !s.short && !s.Plan.Caches && r.Form.computed <= maxReplies &&
		(told.Followed == 0 || told.Loaded >= b.loaded) && (b.prepared[own] != nil || b.prepared[b.styled[styled{own, r.Style}]] != nil)
}

// Followed is the Result of a follower.
type Followed struct {
	Result
	// Commit is the server's time from its end to the start of the next follower, if both were committed.
	Commit time.Duration

	began, ended int64 // by the server's clock
}

// Follow sends as many of job's first rows as may follow, and returns the outcome of each. They must have arrived before the leader was sent.
// One that has NoFault should go again, in a flush of its own.
func (b *Backend) Follow(job *Job) []Followed {
	p, lead, rows := &b.program, b.lead, job.Rows
	if n := slices.IndexFunc(rows, func(r *Row) bool { return !b.mayFollow(r) }); n >= 0 {
		rows = rows[:n]
	}
	if len(rows) == 0 || !b.ran.listens || b.ran.since == 0 || time.Since(lead.began) > countsLast/2 {
		return nil
	}
	p.job, p.rows, p.shapes, p.tables = job, rows, p.shapes[:0], p.tables[:0]
	p.begin()
	results := make([]Followed, len(rows))
	for place := range rows {
		p.follower(place, lead, &results[place])
	}
	ends, whole, over := slices.Clone(p.run()), true, false
	for i, end := range ends {
		if over { // the server has said that it ends here
			end = ending{failure: &failure{err: errNotReached}}
		}
		over = over || isFatal(end.uncertain) || end.failure != nil && isFatal(end.failure.err)
		b.judgeFollower(rows[i], b.outlastCancels(end), &results[i].Result)
		if whole = whole && results[i].End == batch.Committed; whole && i > 0 {
			results[i-1].Commit = time.Duration(results[i].began-results[i-1].ended) * time.Microsecond
		}
	}
	if whole {
		b.checked(lead.table)
		b.lead.table = lead.table
	} else if p.ranRows > 0 {
		b.ran.unchecked[lead.table] = struct{}{}
		b.markRunOnce(job.Now, rows...)
	}
	return results
}

var errNotReached = errors.New("the backend has ended before this row")

func isFatal(err error) bool {
	e, ok := errors.AsType[*wire.Error](err)
	return ok && e.Fatal()
}

// follower queues one's transaction.
func (p *program) follower(place int, lead lead, result *Followed) {
	r := p.rows[place]
	r.reset(Stored)
	r.age, r.place, p.shapes, p.waits, p.customPlans = 0, place, p.shapes[:0], 0, false
	p.shaped(r.Form.Shape)
	p.open()
	p.enterUsualStyle(r.Style)
	p.readyForRows()
	p.planFor(r.Form.Shape)
	p.own(&piece{first: place, end: place + 1, encoding: Own})
	p.planFor(nil)
	p.takeBookmark()
	p.awaitNotifiers()
	p.query(&followersReport, step{role: forLead, onRow: func(p *program, _ *step) error {
		if len(p.values) != 2 || len(p.values[0]) != 8 || len(p.values[1]) != 8 {
			return errMismatch
		}
		result.began, result.ended = int64(binary.BigEndian.Uint64(p.values[0])), int64(binary.BigEndian.Uint64(p.values[1]))
		result.Worked = max(0, time.Duration(result.ended-result.began)*time.Microsecond)
		return nil
	}}, binary.BigEndian.AppendUint64(nil, uint64(p.backend.loaded)), binary.BigEndian.AppendUint64(nil, uint64(lead.now+countsLast.Microseconds())))
	p.sync()
}

func (b *Backend) judgeFollower(r *Row, end ending, result *Result) {
	if result.Sent = 1; end.committed() {
		r.Bookmark, end.uncertain = b.bookmarkOf(end, true), b.vouch(r)
	}
	switch f := end.failure; {
	case end.uncertain != nil:
		result.End, result.Err = batch.Uncertain, end.uncertain
	case f == nil:
		result.End = batch.Committed
	default:
		result.End, result.Err = batch.RolledBack, f.err
		if e, refused := wire.Refusal(f.err); refused && f.step.role == forRows && inClass(e, classIntegrity, classData) {
			result.Failure = batch.Failure{Cause: batch.BadRow, End: 1, Named: true}
		} else if f.step.role == forLead {
			b.pauseLeading(b.program.job.Now)
		}
		if f.step.role == forLead && !wire.HasCode(f.err, codeCheckFailed) { // it may have heard of a function
			b.ran.since = 0
		}
	}
}
