package merge

import (
	"log/slog"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

func TestWaryWaitBlocksNoRow(t *testing.T) {
	s := &shape{Shape: &flush.Shape{Plan: new(plan.Plan)}}
	f := &flight{engine: &Engine{log: slog.New(slog.DiscardHandler)}, queue: new(queue)}
	group := batch.Group[*row]{Rows: []*row{{shape: s}, {shape: s}}, Care: batch.Careful}
	for _, r := range group.Rows {
		r.Form = &flush.Form{Shape: s.Shape}
	}
	result := flush.Result{Wary: true, Outcome: batch.Outcome{End: batch.RolledBack, Failure: batch.Failure{Cause: batch.BlockedRow, End: 1, Named: true}}}
	f.recover(batch.Recover(group, result.Outcome), &result)
	if len(f.answered) > 0 || len(f.groups) != 2 || len(f.groups[0].Rows) != 1 || f.groups[0].Rows[0] != group.Rows[0] {
		t.Errorf("the row should go again by itself, after its mate: %+v", f.groups)
	}
}
