package flush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const soloSchema = `CREATE SCHEMA early; CREATE TABLE log (k int); CREATE TABLE t (k int UNIQUE CHECK (k > 0));
CREATE FUNCTION twice(numeric) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END';
CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (twice(NEW.k)); RETURN NEW; END';
CREATE TRIGGER fired BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION fired()`

// soloist has a backend that has led, and has had a bad row.
type soloist struct {
	*Backend
	t     *testing.T
	form  *Form
	admin *harness.Client
	made  int
}

func newSoloist(t *testing.T, pg *harness.Postgres) *soloist {
	db := pg.NewDatabase(t, soloSchema)
	b, r := newRow(t, db, "")
	s := &soloist{Backend: b, t: t, form: r.Form, admin: db.Dial(t)}
	shape := s.form.Shape
	shape.short, shape.ample, shape.Table.runsCode, shape.Table.lasting = false, Statement{}, true, true
	shape.Plan.Code, shape.Plan.OwnOnly, shape.Plan.Slots = new(plan.Code), true, make([]plan.Slot, 1)
	s.form.own = Statement{SQL: "INSERT INTO t VALUES ($2)", Params: []uint32{pgtype.Float8OID, pgtype.Int4OID}, table: shape.Table}
	b.Flush(s.job(-1))
	return s
}

// job has a row for each key. Zero stands for a new one.
func (s *soloist) job(keys ...int) *Job {
	job := &Job{Now: time.Second, LockWait: time.Hour, Leads: true}
	for _, k := range keys {
		if k == 0 {
			s.made++
			k = s.made
		}
		job.Rows = append(job.Rows, &Row{Form: s.form, Cells: []value.Cell{{Bytes: fmt.Append(nil, k)}}})
	}
	return job
}

// follow leads, runs between, and returns how the followers have ended. It returns nil if the machine was too slow for them to be sent.
func (s *soloist) follow(between func(), keys ...int) (ends []batch.End) {
	if s.lead.pauseTill = 0; s.Flush(s.job(0)).End != batch.Committed {
		return nil
	}
	between()
	for _, result := range s.Follow(s.job(keys...)) {
		ends = append(ends, result.End)
	}
	return ends
}

func (s *soloist) awaitEnds(want []batch.End, keys ...int) {
	s.t.Helper()
	harness.Eventually(s.t, fmt.Sprintf("followers to end as %d", want), func() bool { return slices.Equal(s.follow(func() {}, keys...), want) })
}

func TestNoRowFollowsAChange(t *testing.T) {
	const failed, stored = batch.RolledBack, batch.Committed
	for name, change := range map[string]string{
		"a new body":        "CREATE OR REPLACE FUNCTION twice(numeric) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN 3 * $1; END'",
		"a better overload": "CREATE OR REPLACE FUNCTION twice(int) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN 3 * $1; END'",
		"a namesake":        "DROP TABLE IF EXISTS early.log; CREATE TABLE early.log (k int)",
		"a written table's": "ALTER TABLE log ALTER k SET DEFAULT 1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				s := newSoloist(t, pg)
				s.awaitEnds([]batch.End{stored, failed, stored}, 0, -1, 0)
				for _, keys := range [][]int{{0, 0, 0}, {-1, 0, 0}} { // the first may fail before its own test
					var ends []batch.End
					harness.Eventually(t, "rows to follow", func() bool {
						ends = s.follow(func() { s.admin.MustQuery(t, change) }, keys...)
						return ends != nil
					})
					if !slices.Equal(ends, []batch.End{failed, failed, failed}) {
						t.Errorf("rows %v have ended as %v", keys, ends)
					}
				}
			})
		})
	}
}

func TestFollowersOfATerminatedOneAreNotUncertain(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		const held = 1_000_000
		s := newSoloist(t, pg)
		s.patience.Statement, s.patience.Lock = time.Hour, 0
		s.awaitEnds([]batch.End{batch.Committed}, 0)
		s.admin.MustQuery(t, fmt.Sprintf("BEGIN; INSERT INTO t VALUES (%d)", held))
		done := make(chan []batch.End)
		go func() {
			var ends []batch.End
			for ends == nil && !s.Lost() {
				ends = s.follow(func() {}, held, 0, 0)
			}
			done <- ends
		}()
		harness.Eventually(t, "the first to wait", func() bool {
			return len(s.admin.MustQuery(t, fmt.Sprintf("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE pid = %d AND locktype = 'transactionid' AND NOT granted", s.conn.PID))) > 0
		})
		if ends := <-done; !slices.Equal(ends, slices.Repeat([]batch.End{batch.RolledBack}, 3)) {
			t.Errorf("they have ended as %v", ends)
		}
	})
}

func TestFollowersTimeEachOthersCommits(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		s := newSoloist(t, pg)
		var all []Followed
		harness.Eventually(t, "rows to follow", func() bool {
			s.lead.pauseTill = 0
			s.Flush(s.job(0))
			all = s.Follow(s.job(0, 0, -1, 0))
			return len(all) == 4 && all[3].End == batch.Committed
		})
		if all[0].Commit <= 0 || slices.ContainsFunc(all[1:], func(f Followed) bool { return f.Commit != 0 }) {
			t.Errorf("only the first is followed by a stored row, but got %+v", all)
		}
	})
}
