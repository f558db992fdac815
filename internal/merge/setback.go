package merge

import (
	"slices"

	"pgcarpool/internal/plan"
)

// A study and a flush each take several round trips, and begin again if DDL comes between them. DDL that
// never pauses, such as a job that creates partitions, would so keep out for ever a row that alone needs
// only one gap. After maxSetbacks the row is therefore replayed. A single change causes two or three.
const maxSetbacks = 8

// One setback can take maxStudies studies, of which a single change spoils one.
const maxStudies = 3

// restless is the verdict on a form whose table changed during each of maxStudies studies. Its rows are replayed.
var restless = &plan.Refusal{Reason: "its table keeps changing"}

// setBack counts an attempt that DDL has spoilt, and reports whether the row should now run alone.
func (r *row) setBack() bool {
	r.setbacks++
	return r.setbacks >= maxSetbacks
}

// setBack is row.setBack for the rows of a flush. It returns those that should be sent again.
func (f *flight) setBack(rows []*row) []*row {
	return slices.DeleteFunc(rows, func(r *row) bool {
		alone := r.setBack()
		if alone {
			f.replay([]*row{r}, Replay)
		}
		return alone
	})
}
