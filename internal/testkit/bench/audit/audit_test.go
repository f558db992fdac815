package audit_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// run is a finished load on direct connections, which keep every promise.
type run struct {
	t   *testing.T
	url string
	w   *workload.Workload
	log *record.Log
}

const clients, attemptsEach = 4, 200

func newRun(t *testing.T, config load.Config, vary func(*workload.Spec)) *run {
	t.Helper()
	spec := workload.Defaults()
	spec.Clients, spec.Bad, spec.ReadBack, spec.Workflows, spec.Large, spec.Uniform = clients, 0.2, 0.1, 50, 0.02, false
	vary(&spec)
	w, err := workload.New(spec)
	harness.Must(t, err)
	config.URL, config.Limit = harness.Newest(t).NewDatabase(t).URL(), attemptsEach
	harness.Must(t, w.Create(t.Context(), config.URL))
	running, err := load.Start(t.Context(), w, config)
	harness.Must(t, err)
	running.Wait()
	return &run{t: t, url: config.URL, w: w, log: running.Stop()}
}

func (r *run) audit() *audit.Report {
	r.t.Helper()
	report, err := audit.Check(r.t.Context(), r.url, r.w, r.log)
	harness.Must(r.t, err)
	return report
}

func (r *run) expectClean() *audit.Report {
	r.t.Helper()
	report := r.audit()
	if !report.Clean() || report.Attempts != clients*attemptsEach || report.Acked < report.Attempts/2 || report.Rejected == 0 || report.Uncertain+report.Refused > 0 ||
		report.Times != (audit.Times{Checked: report.Times.Checked}) {
		r.t.Fatalf("direct connections gave %v, times %+v", report, report.Times)
	}
	return report
}

// find returns a client's first attempt of a kind that had an outcome, other than its very first.
func (r *run) find(client int, kind workload.Kind, outcome record.Outcome) (*record.Attempt, record.Token) {
	r.t.Helper()
	return r.findIn(kind, outcome, client)
}

func (r *run) findIn(kind workload.Kind, outcome record.Outcome, among ...int) (*record.Attempt, record.Token) {
	r.t.Helper()
	for i := range len(among) * (attemptsEach - 1) {
		client, n := among[i%len(among)], 1+i/len(among)
		a, token := &r.log.Clients[client].Attempts[n], record.NewToken(client, n)
		if r.w.Sent(token, a).Kind == kind && a.Outcome == outcome {
			return a, token
		}
	}
	r.t.Fatalf("clients %v have no attempt of kind %d that was %v", among, kind, outcome)
	return nil, 0
}

func (r *run) acked(client int) *record.Attempt {
	a, _ := r.find(client, workload.Fresh, record.Acked)
	return a
}

// exec runs SQL in which %[1]s is the table.
func (r *run) exec(format string, args ...any) {
	r.t.Helper()
	harness.Must(r.t, workload.Exec(r.t.Context(), r.url, fmt.Sprintf(format, append([]any{r.w.Table(0)}, args...)...)))
}

func form(name string) func(*workload.Spec) { return func(s *workload.Spec) { s.Form = name } }

func TestDirectConnectionsPassInEveryFormAndFormat(t *testing.T) {
	for _, name := range []string{"returning", "plain", "nokey", "nothing", "upsert", "counter", "temporal", "partitioned", "wide"} {
		for _, mode := range []string{"prepared", "text", "simple"} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				t.Parallel()
				r := newRun(t, load.Config{Mode: mode}, func(s *workload.Spec) { s.Form, s.Contested = name, 0.1 })
				if report := r.expectClean(); report.ReadBack == 0 || report.Stored == 0 {
					t.Errorf("nothing was checked: %v", report)
				}
			})
		}
	}
}

func TestDirectConnectionsPassInEveryModeAndMix(t *testing.T) {
	for _, mode := range []string{"prepared", "text", "limit", "unnamed", "describe", "deallocate", "simple", "literal", "close", "flush", "unsynced", "jdbc", "sized"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			newRun(t, load.Config{Mode: mode}, func(s *workload.Spec) { s.Tables, s.Selects, s.Transactions = 5, 0.2, 0.3 }).expectClean()
		})
	}
	for i, rights := range []string{"writer", "insert", "insert-sequence"} {
		t.Run(rights, func(t *testing.T) {
			newRun(t, load.Config{Pipeline: 4}, func(s *workload.Spec) {
				s.Rights, s.Roles, s.Schema = rights, 3, fmt.Sprint("carpoolbench", i)
			}).expectClean()
		})
	}
	t.Run("uniform", func(t *testing.T) {
		newRun(t, load.Config{}, func(s *workload.Spec) { s.Uniform = true }).expectClean()
	})
}

func TestDirectConnectionsPassInTheAwkwardForms(t *testing.T) {
	for _, name := range workload.Forms() {
		if slices.Contains([]string{"postgis", "daily400", "daily480", "daily5000"}, name) { // as point and daily, but not quick to set up
			continue
		}
		spec := workload.Defaults()
		spec.Form = name
		w, err := workload.New(spec)
		harness.Must(t, err)
		if w.Version() > harness.Newest(t).Install.Major {
			t.Logf("form %s needs PostgreSQL %d", name, w.Version())
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun(t, load.Config{}, form(name))
			r.expectClean()
			r.expectBulk()
		})
	}
}

func (r *run) expectBulk() {
	r.t.Helper()
	harness.Must(r.t, r.w.Reuse(r.t.Context(), r.url))
	rate, err := load.Bulk{URL: r.url, Size: 10}.Rate(r.t.Context(), r.w, 0, time.Millisecond)
	if err != nil || rate == 0 {
		r.t.Errorf("the bulk load gave %v and %v", rate, err)
	}
}

func TestDirectConnectionsPassOnDrawnWorkloads(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRun(t, load.Config{}, func(s *workload.Spec) { s.Form, s.Seed = workload.Drawn, seed })
			r.expectClean()
			r.expectBulk()
		})
	}
}

func TestEveryKindOfDuplicateIsRefused(t *testing.T) {
	r := newRun(t, load.Config{}, form("returning"))
	var kinds []workload.Kind
	var races int
	for _, c := range r.log.Clients {
		for n, a := range c.Attempts {
			if a.Code == record.CodeOf("23505") {
				kinds = append(kinds, r.w.Sent(record.NewToken(c.ID, n), &a).Kind)
			}
			if a.Rival != 0 {
				races++
			}
		}
	}
	for _, kind := range []workload.Kind{workload.Repeat, workload.Borrowed, workload.Old} {
		if !slices.Contains(kinds, kind) || races == 0 {
			t.Errorf("%d races, and duplicates of kinds %v; want kind %d", races, kinds, kind)
		}
	}
}

func TestAuditCatchesWrongTimes(t *testing.T) {
	for name, c := range map[string]struct {
		set   string
		count func(audit.Times) int64
	}{
		"early":   {"created_at - interval '1 s'", func(t audit.Times) int64 { return t.Early }},
		"late":    {"created_at + interval '1 min'", func(t audit.Times) int64 { return t.Late }},
		"falling": {"now() - id * interval '1 us'", func(t audit.Times) int64 { return t.Falling }},
		"shared":  {"now()", func(t audit.Times) int64 { return t.Shared }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun(t, load.Config{}, form("plain"))
			if times := r.expectClean().Times; times.Checked == 0 {
				t.Errorf("nothing was checked: %+v", times)
			}
			r.exec("UPDATE %s SET created_at = " + c.set)
			if times := r.audit().Times; c.count(times) == 0 || times.Verdict() == "clean" {
				t.Errorf("got %+v", times)
			}
		})
	}
}

func TestAuditCatches(t *testing.T) {
	for _, c := range []struct {
		name, form string
		want       audit.Violation
		tamper     func(*run)
	}{
		{"a lost row", "returning", audit.Lost, func(r *run) { r.exec("DELETE FROM %s WHERE id = %d", r.acked(0).Value) }},
		{"a lost row with no ID", "plain", audit.Lost, func(r *run) { r.exec("DELETE FROM %[1]s WHERE id = (SELECT max(id) FROM %[1]s)") }},
		{"a blind retry", "nokey", audit.Duplicated, func(r *run) {
			r.exec("INSERT INTO %[1]s OVERRIDING SYSTEM VALUE SELECT * FROM %[1]s WHERE id = %d", r.acked(0).Value)
		}},
		{"a retry of an uncertain row", "nokey", audit.Duplicated, func(r *run) {
			a := r.acked(0)
			a.Outcome = record.Uncertain
			r.exec("INSERT INTO %[1]s OVERRIDING USER VALUE SELECT * FROM %[1]s WHERE id = %d", a.Value)
		}},
		{"swapped IDs", "returning", audit.WrongValue, func(r *run) {
			a, b := r.acked(0), r.acked(1)
			a.Value, b.Value = b.Value, a.Value
		}},
		{"a batch mate's time", "returning", audit.WrongValue, func(r *run) { r.acked(1).Time++ }},
		{"success for an old key", "plain", audit.Misdirected, func(r *run) {
			a, _ := r.find(0, workload.Old, record.Failed)
			a.Outcome = record.Acked
		}},
		{"two winners of one key", "plain", audit.Lost, func(r *run) {
			a, _ := r.findIn(workload.Borrowed, record.Failed, 0, 1, 2, 3)
			a.Outcome = record.Acked
		}},
		{"a batch mate's error", "returning", audit.Misdirected, func(r *run) { r.fail(r.acked(0), "23514") }},
		{"a batch mate's duplicate key", "nokey", audit.Misdirected, func(r *run) { r.fail(r.acked(0), "23505") }},
		{"a duplicate of nothing", "returning", audit.Misdirected, func(r *run) { r.fail(r.acked(0), "23505") }},
		{"a batch's deadlock", "returning", audit.Misdirected, func(r *run) { r.fail(r.acked(0), "40P01") }},
		{"swapped errors", "returning", audit.Misdirected, func(r *run) {
			a, _ := r.find(0, workload.BadNull, record.Failed)
			b, _ := r.find(1, workload.BadCheck, record.Failed)
			a.Code, b.Code = b.Code, a.Code
		}},
		{"success for a bad row", "plain", audit.Misdirected, func(r *run) {
			a, _ := r.find(0, workload.BadText, record.Failed)
			a.Outcome = record.Acked
		}},
		{"success for a duplicate", "plain", audit.Lost, func(r *run) {
			a, _ := r.find(0, workload.Repeat, record.Failed)
			a.Outcome = record.Acked
		}},
		{"a refused row that was stored", "returning", audit.Phantom, func(r *run) {
			a := r.acked(0)
			a.Outcome, a.Code = record.Failed, record.CodeOf("57014")
		}},
		{"a row that nobody sent", "returning", audit.Phantom, func(r *run) {
			r.exec("INSERT INTO %s (workflow_id, seq, event_type, payload) VALUES (gen_random_uuid(), 0, '', '{}')")
		}},
		{"another row's column", "returning", audit.Corrupted, func(r *run) {
			r.exec("UPDATE %s SET event_type = 'other' WHERE id = %d", r.acked(0).Value)
		}},
		{"broken order", "returning", audit.OutOfOrder, func(r *run) {
			a := r.acked(0)
			r.exec("UPDATE %s SET id = DEFAULT WHERE id = %d", a.Value)
			a.Value = 0 // the ID is now wrong too, which another case covers
		}},
		{"an ID drawn before its row was sent", "returning", audit.OutOfOrder, func(r *run) {
			for i := range r.log.Clients[0].Attempts {
				r.log.Clients[0].Attempts[i].Sent += time.Minute
				r.log.Clients[0].Attempts[i].Done += time.Minute
			}
		}},
		{"a row that its client cannot see", "returning", audit.Unseen, func(r *run) { r.acked(0).Flags |= record.Unseen }},
		{"a false count of 0", "nothing", audit.Lost, func(r *run) {
			a := r.acked(0)
			r.exec("DELETE FROM %s WHERE id = %d", a.Value)
			a.Outcome = record.Skipped
		}},
		{"a false count of 1", "nothing", audit.Lost, func(r *run) {
			a, _ := r.find(0, workload.Repeat, record.Skipped)
			a.Outcome = record.Acked
		}},
		{"a lost update", "upsert", audit.Lost, func(r *run) {
			_, token := r.find(0, workload.Repeat, record.Acked)
			for r.w.Row(token, 0).Kind != workload.Fresh {
				token--
			}
			row := r.w.Row(token, 0)
			harness.Must(r.t, workload.Exec(r.t.Context(), r.url, string(r.w.AppendSQL(nil, &row, true))))
		}},
		{"a lost addition", "counter", audit.Lost, func(r *run) { r.exec("UPDATE %s SET hits = hits - 1 WHERE hits > 20") }},
		{"a doubled addition", "counter", audit.Duplicated, func(r *run) { r.exec("UPDATE %s SET hits = hits + 1 WHERE hits > 20") }},
		{"a missing record", "returning", audit.Unrecorded, func(r *run) { r.log.Clients = r.log.Clients[1:] }},
		{"another's count", "counter", audit.WrongValue, func(r *run) { r.acked(0).Value++ }},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := newRun(t, load.Config{}, func(s *workload.Spec) { s.Form, s.Uniform = c.form, c.form == "upsert" || c.form == "nothing" })
			r.expectClean()
			c.tamper(r)
			if report := r.audit(); report.Violations[c.want] == 0 {
				t.Errorf("want %q, got %v", c.want, report)
			}
		})
	}
}

// fail makes it as if an acknowledged row had been rolled back with an error.
func (r *run) fail(a *record.Attempt, code string) {
	r.exec("DELETE FROM %s WHERE id = %d", a.Value)
	a.Outcome, a.Code = record.Failed, record.CodeOf(code)
}

func TestAnUncertainRowMayBeStoredOrNot(t *testing.T) {
	r := newRun(t, load.Config{}, form("nokey"))
	kept, gone := r.acked(0), r.acked(1)
	r.exec("DELETE FROM %s WHERE id = %d", gone.Value)
	kept.Outcome, gone.Outcome = record.Uncertain, record.Uncertain
	if report := r.audit(); !report.Clean() || report.Uncertain != 2 || report.UncertainStored != 1 {
		t.Error(report)
	}
}

func TestPacedBulkSendsEachBatchThatIsDue(t *testing.T) {
	t.Parallel()
	r := newRun(t, load.Config{}, form("plain"))
	harness.Must(t, r.w.Reuse(t.Context(), r.url))
	const size, each = 10, 3 // a writer's batches are 10 ms apart
	waits, err := load.Bulk{URL: r.url, Size: size}.Pace(t.Context(), r.w, float64(100*size*r.w.Clients), 0, each*10*time.Millisecond-time.Microsecond)
	if err != nil || len(waits) != each*r.w.Clients {
		t.Errorf("%d writers sent %d batches, and ended with %v", r.w.Clients, len(waits), err)
	}
}
