package memory

import (
	"slices"
	"testing"
)

func TestOnlyALastingEbbCollects(t *testing.T) {
	for name, c := range map[string]struct{ megabytes, at []int }{
		"a peak":        {[]int{10, 400, 10, 10, 10, 10, 10, 10, 10}, []int{4}},
		"two steps":     {[]int{400, 180, 180, 180, 180, 1, 1, 1}, []int{3, 7}},
		"lulls":         {[]int{400, 10, 10, 400, 10, 10, 400}, nil},
		"a slight fall": {[]int{900, 700, 700, 700, 700}, nil},
		"a small node":  {[]int{30, 0, 0, 0, 0}, nil},
	} {
		var water tide
		var at []int
		for i, need := range c.megabytes {
			if water.ebbed(need << 20) {
				at = append(at, i)
			}
		}
		if !slices.Equal(at, c.at) {
			t.Errorf("%s: collected at %v, want %v", name, at, c.at)
		}
	}
}
