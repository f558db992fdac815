package merge

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestMostWantedStudyGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line studyLine
		for range studiesALogin {
			line.enter(new(study))
		}
		var order []int
		for i, wanted := range []int32{1, 1, 50, 0, 7} {
			s := new(study)
			s.wanted.Store(wanted)
			go func() {
				line.enter(s)
				order = append(order, i)
				line.leave()
			}()
			synctest.Wait()
		}
		line.leave()
		if synctest.Wait(); !slices.Equal(order, []int{2, 4, 0, 1, 3}) {
			t.Errorf("the studies ran in the order %v", order)
		}
	})
}
