package merge

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

func TestOrderOfStudies(t *testing.T) {
	type waiter struct {
		table  pool.Table
		wanted int32
	}
	const busy = 100 // the table of a study that does not end
	for name, c := range map[string]struct {
		waiters []waiter
		want    []int
	}{
		"the most wanted goes first":     {[]waiter{{1, 1}, {2, 1}, {3, 50}, {4, 0}, {5, 7}}, []int{2, 4, 0, 1, 3}},
		"a table's forms go together":    {[]waiter{{1, 9}, {2, 5}, {1, 0}, {1, 1}}, []int{0, 3, 2, 1}},
		"and never beside one that runs": {[]waiter{{busy, 9}, {1, 0}}, []int{1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var line studyLine
			var running []*lineUp
			for i := range studiesALogin {
				running = append(running, &lineUp{study: new(study), table: busy + pool.Table(i)})
				line.enter(running[i])
			}
			var order []int
			for i, w := range c.waiters {
				u := &lineUp{study: new(study), table: w.table}
				u.study.wanted.Store(w.wanted)
				go func() {
					d := line.enter(u)
					if d != nil {
						order = append(order, i)
					}
					line.leave(u, d)
				}()
				synctest.Wait()
			}
			line.leave(running[1], new(desk))
			if synctest.Wait(); !slices.Equal(order, c.want) {
				t.Errorf("%s: the studies had the backend in the order %v", name, order)
			}
			line.leave(running[0], nil)
		})
	}
}
