package merge

import (
	"slices"
	"testing"
	"time"

	"pgcarpool/internal/plan"
)

func TestStripesDivideOnlyLargeBatchesAndKeepAKeyTogether(t *testing.T) {
	s := &shape{plan: &plan.Plan{Keyed: true, Key: []int{0, 1}}, stripes: make([]line, stripeCount)}
	linesAt := func(now time.Duration) (lines []*line) {
		for _, r := range numberedRows(100) {
			r.arrived = now
			lines = append(lines, s.lineFor(r))
		}
		return lines
	}
	undivided := slices.Repeat([]*line{&s.line}, 100)

	s.noteHotKeys(&flight{line: &s.line, rows: numberedRows(minStripedRows - 1)}, 1)
	if !slices.Equal(linesAt(2), undivided) {
		t.Error("a small batch divided the shape")
	}
	s.noteHotKeys(&flight{line: &s.line, rows: numberedRows(minStripedRows)}, 1)
	divided := linesAt(2)
	for i := range s.stripes {
		if !slices.Contains(divided, &s.stripes[i]) {
			t.Errorf("no key went to stripe %d", i)
		}
	}
	s.noteHotKeys(&flight{line: &s.stripes[0], rows: numberedRows(minStripedRows / stripeCount)}, hotKeysLast)
	if !slices.Equal(linesAt(2*hotKeysLast-1), divided) {
		t.Error("keys changed their lines while the stripes were busy")
	}
	if !slices.Equal(linesAt(2*hotKeysLast), undivided) {
		t.Error("the shape stayed divided")
	}
}
