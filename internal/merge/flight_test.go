package merge

import (
	"log/slog"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
)

func TestWaryWaitBlocksNoRow(t *testing.T) {
	f := &flight{engine: &Engine{log: slog.New(slog.DiscardHandler)}, queue: new(queue)}
	group := batch.Group[*row]{Rows: []*row{{}, {}}, Care: batch.Careful}
	result := flush.Result{Wary: true, Outcome: batch.Outcome{End: batch.RolledBack, Failure: batch.Failure{Cause: batch.BlockedRow, End: 1, Named: true}}}
	f.recover(batch.Recover(group, result.Outcome), &result)
	if len(f.answered) > 0 || len(f.groups) != 2 || len(f.groups[0].Rows) != 1 || f.groups[0].Rows[0] != group.Rows[0] {
		t.Errorf("the row should go again by itself, after its mate: %+v", f.groups)
	}
}
