package merge

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// A form may be refused only because its rows would see a shared transaction, as under a trigger that reads now(). While it is
// busy, its rows go solo: a flight sends them one after the other, each in a transaction of its own. They share no commit, and count
// as passed. But they find a backend warm, and share its check. See journal/solo-rows.md.

const (
	// A form is busy from so many rows in busyWindow. Fewer would seldom follow each other.
	busySoloRows = 16
	// The leader's check costs as much as so many rows.
	soloRowsAFlight = 2
	// So many share a round trip. Each waits for the commits of all.
	maxFollowers = 8
	// A backlog makes no commit larger, and so does not drain itself. Once rows have waited for so many slow flushes, new ones pass through for as long.
	soloPatience = 4
)

// soloist is what a refused template has for that.
type soloist struct {
	twin     atomic.Pointer[template]
	window   instant
	rows     atomic.Int32
	busyTill instant
}

// isBusy counts a row.
func (s *soloist) isBusy(now time.Duration) bool {
	if now > s.window.load()+busyWindow {
		s.window.store(now)
		s.rows.Store(0)
	}
	if s.rows.Add(1) == busySoloRows {
		s.busyTill.store(now + apartLasts)
	}
	return now < s.busyTill.load()
}

// orSolo returns the verdict by which the current row goes solo, or else the refusal that t has. It waits for nothing.
func (c *Client) orSolo(t *template, refused *verdict) *verdict {
	e, now := c.engine, c.row.arrived
	hasDefault := func(l sqltext.Literal) bool { return l.Default != 0 }
	if !refused.refusal.OnlySharing() || c.row.unit != nil || !t.solo.isBusy(now) || c.row.blockedAt != 0 || slices.ContainsFunc(c.literals, hasDefault) {
		return refused
	}
	twin := t.solo.twin.Load()
	if twin == nil {
		twin = e.cache.template(t.key.scope, []byte(t.key.text+"\x00solo"), &e.spellings, func() form { f := t.form; f.solo = true; return f })
		t.solo.twin.Store(twin)
	}
	twin.touch(now)
	v := twin.verdict.Load()
	if (!v.usable() || v.expired(e, now)) && e.studies.affordable(now) {
		e.startStudy(twin, now)
	}
	if !v.usable() || v.shape == nil || v.shape.solo.IsPaused(now) || v.shape.table.isBlocked(now) || now < v.shape.table.soloFullTill.load() ||
		c.request.retyped(v.description) || e.soloFlights.count() >= e.mostSoloFlights() {
		return refused
	}
	c.soloFor = refused.refusal
	return v
}

// mostSoloFlights leaves backends to the rows that share a commit.
func (e *Engine) mostSoloFlights() int { return 1 + int(e.load.flights.Load())/2 }

// ration returns what counts the queue's flights. Fewer solo ones would have no larger commits, so their rows would only wait.
func (q *queue) ration() *ration {
	switch q.key.part {
	case solo:
		return &q.engine.soloFlights
	case inLine:
		return &q.engine.lineFlights
	default:
		return &q.engine.load.ration
	}
}

// countOutcome tells the metrics about a statement that has ended.
func (c *Client) countOutcome() {
	outcome := c.result.Outcome
	if c.soloFor != nil && (outcome == Committed || outcome == Refused && c.row.ranAlone || outcome == Replay || outcome == Blocked) {
		c.engine.passed.add(c.scopes.plain.Value(), c.template.form.table, c.template.form.verb, c.soloFor.Reason)
		outcome = Pass
	}
	c.engine.metrics.countInsert(outcome, c.row.ranAlone)
}

// soloGroups returns a group for each row. Those of one shape follow each other.
func (f *flight) soloGroups() (groups []batch.Group[*row]) {
	rows := slices.Clone(f.rows)
	if limit := soloPatience * f.engine.config.Limits.SlowFlush; len(rows) > 0 && f.began-f.entries[0].Arrived > limit {
		rows[0].shape.table.soloFullTill.store(f.began + limit)
	}
	slices.SortStableFunc(rows, func(a, b *row) int { return cmp.Compare(a.shape.ID(), b.shape.ID()) })
	f.usual /= time.Duration(max(1, len(rows))) // another flight holds a lock for one row's time
	for i, r := range slices.Backward(rows) {
		if (i == 0 || rows[i-1].shape != r.shape) && f.engine.mix.IsMostlySingly() {
			r.shape.solo.NoteBatch(len(rows), f.began)
		}
		groups = append(groups, batch.Group[*row]{Rows: rows[i : i+1 : i+1]})
	}
	return groups
}

// nextSolo returns the row that the flight has so many places from its next, if that may follow one of a table.
// A client's first row may not: behind a lock it could meet a plan that is older than a migration, and that is not its own.
func (f *flight) nextSolo(places int, t *table) *row {
	at := len(f.groups) - 1 - places
	if at < 0 || len(f.groups[at].Rows) != 1 || f.groups[at].Tries > 0 {
		return nil
	}
	if r := f.groups[at].Rows[0]; r.shape.table == t && r.FirstUse < r.arrived && r.timeout == 0 && !r.suspect {
		return r
	}
	return nil
}

// measureSolo is measure for one row. To its queue a whole flight is one flush.
func (f *flight) measureSolo(result *flush.Result, took time.Duration, count prometheus.Counter) {
	if result.End == batch.Committed {
		f.report.Sent++
		f.report.Took, f.report.Worked, f.report.Cold = f.report.Took+took, f.report.Worked+result.Worked, f.report.Cold || result.Prepared > 0
		count.Inc()
	}
}

// follow sends the rows that may follow the last, which was of a table.
func (f *flight) follow(t *table) {
	for f.followOnce(t) {
	}
}

func (f *flight) followOnce(t *table) (sent bool) {
	f.wake()
	var rows []*row
	for r := f.nextSolo(0, t); r != nil && len(rows) < maxFollowers; r = f.nextSolo(len(rows), t) {
		if f.dropsOut(r) {
			f.groups = slices.Delete(f.groups, len(f.groups)-1-len(rows), len(f.groups)-len(rows))
		} else {
			rows = append(rows, r)
		}
	}
	if len(rows) == 0 || f.backend.Lost() {
		return false
	}
	began := f.engine.now()
	wait, _ := f.lockWait(rows, began)
	f.job = flush.Job{Rows: f.job.Rows[:0], Now: began, LockWait: wait}
	for _, r := range rows {
		f.job.Rows = append(f.job.Rows, &r.Row)
	}
	f.inFlight = rows
	results := f.backend.Follow(&f.job)
	took := f.engine.now() - began
	f.groups = f.groups[:len(f.groups)-len(results)]
	for i := range results {
		if commit := results[i].Commit; commit > 0 && f.engine.mix.IsMostlySingly() {
			rows[i].shape.solo.NoteCommit(commit, began+took)
		}
		result, group := &results[i].Result, batch.Group[*row]{Rows: rows[i : i+1 : i+1], Tries: 1}
		if f.measureSolo(result, took/time.Duration(len(results)), f.engine.metrics.soloFollowers); result.End == batch.RolledBack && result.Cause == batch.NoFault {
			f.groups = append(f.groups, group)
		} else {
			f.recover(batch.Recover(group, result.Outcome), result)
		}
	}
	f.inFlight = nil
	return len(results) > 0
}
