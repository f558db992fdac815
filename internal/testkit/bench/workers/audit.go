package workers

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Audit counts the answers that were wrong, or that the tables contradict, by kind.
type Audit struct {
	counts   map[string]int
	examples map[string]string
}

// The kinds of violation.
const (
	wrongAnswer = "wrong answer"
	lost        = "lost"
	phantom     = "phantom or duplicated"
	corrupted   = "corrupted"
)

func (a *Audit) note(kind, format string, args ...any) {
	if a.counts == nil {
		a.counts, a.examples = map[string]int{}, map[string]string{}
	}
	if a.counts[kind]++; a.counts[kind] == 1 {
		a.examples[kind] = fmt.Sprintf(format, args...)
	}
}

// Clean reports whether nothing was wrong.
func (a *Audit) Clean() bool { return len(a.counts) == 0 }

func (a *Audit) String() string {
	if a.Clean() {
		return "clean"
	}
	var found []string
	for _, kind := range slices.Sorted(maps.Keys(a.counts)) {
		found = append(found, fmt.Sprintf("%d %s (%s)", a.counts[kind], kind, strings.ReplaceAll(a.examples[kind], "\n", ": ")))
	}
	return strings.Join(found, "; ")
}

// audit compares the tables with what the workers were told. A run that failed may have stored its last statement.
func audit(ctx context.Context, conn *pgx.Conn, mix Mix, workers []*worker) (*Audit, error) {
	a := new(Audit)
	var runs []*record
	for _, w := range workers {
		if w.failure != nil {
			a.note(wrongAnswer, "%v", w.failure)
		}
		for i := range w.runs {
			runs = append(runs, &w.runs[i])
		}
	}
	if err := a.checkHistory(ctx, conn, mix, runs); err != nil {
		return nil, err
	}
	if err := a.checkOutcomes(ctx, conn, runs); err != nil {
		return nil, err
	}
	return a, a.checkTasks(ctx, conn, runs)
}

func (a *Audit) checkHistory(ctx context.Context, conn *pgx.Conn, mix Mix, runs []*record) error {
	byWorkflow, stored := map[[16]byte]*record{}, map[*record]int{}
	for _, r := range runs {
		byWorkflow[r.workflow()] = r
	}
	var (
		id            int64
		workflow      [16]byte
		seq           int
		kind, payload string
	)
	rows, _ := conn.Query(ctx, "SELECT id, workflow_id, seq, event_type, payload::text FROM history") // rows has the error
	_, err := pgx.ForEachRow(rows, []any{&id, &workflow, &seq, &kind, &payload}, func() error {
		switch r := byWorkflow[workflow]; {
		case r != nil && seq < len(r.ids):
			if stored[r]++; id != r.ids[seq] || kind != eventType || payload != mix.payloadOf(r.run, seq) {
				a.note(corrupted, "event %d, which was acknowledged as %d", id, r.ids[seq])
			}
		case r == nil || r.finished || seq > len(r.ids):
			a.note(phantom, "event %d", id)
		}
		return nil
	})
	for _, r := range runs {
		if stored[r] < len(r.ids) {
			a.note(lost, "events of task %d", r.task)
		}
	}
	return err
}

func (a *Audit) checkOutcomes(ctx context.Context, conn *pgx.Conn, runs []*record) error {
	unseen := map[run]*record{}
	for _, r := range runs {
		unseen[r.run] = r
	}
	var (
		key  run
		last int64
	)
	rows, _ := conn.Query(ctx, "SELECT task, run, last_event FROM outcome") // rows has the error
	_, err := pgx.ForEachRow(rows, []any{&key.task, &key.n, &last}, func() error {
		switch r := unseen[key]; {
		case r == nil || len(r.ids) == 0:
			a.note(phantom, "an outcome of task %d", key.task)
		case last != r.ids[len(r.ids)-1]:
			a.note(corrupted, "an outcome of task %d", key.task)
		}
		delete(unseen, key)
		return nil
	})
	for _, r := range unseen {
		if r.finished {
			a.note(lost, "an outcome of task %d", r.task)
		}
	}
	return err
}

func (a *Audit) checkTasks(ctx context.Context, conn *pgx.Conn, runs []*record) error {
	latest := map[int64]*record{}
	for _, r := range runs {
		latest[r.task] = r
	}
	var (
		got   run
		ready bool
	)
	rows, _ := conn.Query(ctx, "SELECT id, runs, state = 'ready' AND worker IS NULL FROM task") // rows has the error
	_, err := pgx.ForEachRow(rows, []any{&got.task, &got.n, &ready}, func() error {
		r := latest[got.task]
		if r == nil {
			r = &record{run: run{task: got.task}, finished: true}
		}
		if r.finished && (got != r.run || !ready) {
			a.note(corrupted, "task %d after %d runs", r.task, r.n)
		}
		return nil
	})
	return err
}
