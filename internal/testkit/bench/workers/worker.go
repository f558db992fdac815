package workers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// worker is one client. It has tasks of its own, so it knows what each answer must be.
type worker struct {
	id     int
	mix    Mix
	conn   *pgx.Conn
	mode   pgx.QueryExecMode
	random *rand.Rand

	from, till time.Time // the measured time

	runs      []record
	latencies []time.Duration // of the statements that ended in the measured time
	finished  int             // the tasks that did
	failure   error           // the wrong answer that stopped it
}

func newWorker(id int, mix Mix, mode pgx.QueryExecMode) *worker {
	return &worker{id: id, mix: mix, mode: mode, random: rand.New(rand.NewPCG(mix.seed, uint64(id)+1))}
}

// record is what a worker was told of a run.
type record struct {
	run
	ids      []int64 // of its events, by seq
	finished bool
}

// work runs tasks until the measured time is over. Of every stride tasks, one is its own.
func (w *worker) work(ctx context.Context, tasks, stride int) {
	own := (tasks - w.id + stride - 1) / stride
	for i := 0; w.failure == nil && time.Now().Before(w.till); i++ {
		w.runs = append(w.runs, record{run: run{task: int64(w.id + i%own*stride), n: int32(i/own + 1)}})
		r := &w.runs[i]
		if err := w.perform(ctx, r); err != nil {
			w.failure = fmt.Errorf("worker %d, task %d: %w", w.id, r.task, err)
		} else if r.finished = true; w.measures(time.Now()) {
			w.finished++
		}
	}
}

func (w *worker) measures(at time.Time) bool { return at.After(w.from) && at.Before(w.till) }

func (w *worker) perform(ctx context.Context, r *record) error {
	var n int32
	if err := w.queryValue(ctx, &n, claimSQL, r.task, w.id); err != nil || n != r.n {
		return errors.Join(fmt.Errorf("its claim gave run %d, want %d", n, r.n), err)
	}
	for range 1 + w.random.IntN(2*w.mix.appends-1) {
		if err := w.append(ctx, r); err != nil {
			return fmt.Errorf("append: %w", err)
		}
	}
	if w.random.Float64() < w.mix.reads {
		if err := w.read(ctx, r); err != nil {
			return fmt.Errorf("read: %w", err)
		}
	}
	for _, step := range []struct {
		sql, tag string
		args     []any
	}{
		{"BEGIN", "BEGIN", nil},
		{releaseSQL, "UPDATE 1", []any{r.task, w.id}},
		{outcomeSQL, "INSERT 0 1", []any{r.task, r.n, r.ids[len(r.ids)-1]}},
		{"COMMIT", "COMMIT", nil},
	} {
		began := time.Now()
		tag, err := w.conn.Exec(ctx, step.sql, w.withMode(step.args)...)
		if w.note(began); err != nil || tag.String() != step.tag {
			return errors.Join(fmt.Errorf("finish: got %q, want %q", tag, step.tag), err)
		}
	}
	return nil
}

func (w *worker) append(ctx context.Context, r *record) error {
	var id int64
	seq, workflow := len(r.ids), pgtype.UUID{Bytes: r.workflow(), Valid: true}
	if err := w.queryValue(ctx, &id, appendSQL, workflow, seq, eventType, w.mix.payloadOf(r.run, seq)); err != nil {
		return err
	}
	if r.ids = append(r.ids, id); seq > 0 && id <= r.ids[seq-1] {
		return fmt.Errorf("ID %d follows %d", id, r.ids[seq-1])
	}
	if w.random.Float64() >= badShare {
		return nil
	}
	err := w.queryValue(ctx, &id, appendSQL, workflow, seq, eventType, "{}")
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == "23505" && strings.Contains(e.Detail, fmt.Sprintf("(%v, %d)", workflow, seq)) {
		return nil
	}
	return errors.Join(errors.New("a repeated key did not get its own error"), err)
}

func (w *worker) read(ctx context.Context, r *record) error {
	type event struct {
		ID      int64
		Payload string
	}
	began := time.Now()
	rows, _ := w.conn.Query(ctx, readSQL, w.mode, pgtype.UUID{Bytes: r.workflow(), Valid: true}) // rows has the error
	got, err := pgx.CollectRows(rows, pgx.RowToStructByPos[event])
	w.note(began)
	var want []event
	for seq, id := range r.ids {
		want = append(want, event{id, w.mix.payloadOf(r.run, seq)})
	}
	if err == nil && !slices.Equal(got, want) {
		return fmt.Errorf("its %d rows are not the %d that were acknowledged", len(got), len(want))
	}
	return err
}

func (w *worker) queryValue(ctx context.Context, into any, sql string, args ...any) error {
	defer w.note(time.Now())
	return w.conn.QueryRow(ctx, sql, w.withMode(args)...).Scan(into)
}

func (w *worker) withMode(args []any) []any { return append([]any{w.mode}, args...) }

// note counts a statement that has just been answered.
func (w *worker) note(began time.Time) {
	if now := time.Now(); w.measures(now) {
		w.latencies = append(w.latencies, now.Sub(began))
	}
}
