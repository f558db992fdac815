package merge

import (
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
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

func TestStudyInALongLineReadsForTheNext(t *testing.T) {
	var line studyLine
	lineUpAt := func(n int) *lineUp {
		return &lineUp{study: new(study), table: pool.Table(n), name: sqltext.Name{Schema: strconv.Itoa(n), Name: "t"}, turn: make(chan *desk, 1)}
	}
	first, second := lineUpAt(0), lineUpAt(1)
	if names, _ := line.company(first); names != nil {
		t.Errorf("with nobody behind it, a study reads %v ahead", names)
	}
	for n := range 40 {
		line.waiting = append(line.waiting, lineUpAt(2+n))
	}
	all := slices.Clone(line.waiting)
	names, done := line.company(first)
	if line.leave(second, nil); len(names) < 2 || names[0] != first.name || len(all[len(names)-1].turn) != 1 {
		t.Errorf("the first for which nobody reads has not had its turn, behind %v", names)
	}
	done()
	if line.leave(first, nil); len(all[0].turn) != 1 {
		t.Error("the first whose table has been read has not had its turn")
	}
	if again, _ := line.company(all[0]); again != nil {
		t.Errorf("it reads %v again", again)
	}
}

// Migrations keep outdating the busy forms of its table.
func TestRareFormGetsItsStudy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line studyLine
		run := func(wanted int32) {
			u := &lineUp{study: new(study), table: 1}
			u.study.wanted.Store(wanted)
			line.enter(u)
			time.Sleep(20 * ms)
			line.leave(u, nil)
		}
		began := time.Now()
		for range 3 {
			go func() {
				for time.Since(began) < time.Minute {
					run(10)
				}
			}()
		}
		synctest.Wait()
		if run(1); time.Since(began) > 2*overdueStudy {
			t.Errorf("it has waited for %v", time.Since(began))
		}
		time.Sleep(2 * time.Minute)
	})
}
