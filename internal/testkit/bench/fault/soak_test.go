package fault

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
)

func TestALeakIsToldFromAPeak(t *testing.T) {
	for name, holding := range map[string]func(float64) probe.Holdings{
		"heap":        func(n float64) probe.Holdings { return probe.Holdings{HeapMB: n} },
		"resident":    func(n float64) probe.Holdings { return probe.Holdings{ResidentMB: 5 * n} },
		"goroutines":  func(n float64) probe.Holdings { return probe.Holdings{Goroutines: n} },
		"descriptors": func(n float64) probe.Holdings { return probe.Holdings{Descriptors: n} },
	} {
		var leak, peaks []probe.Holdings
		for round := range 9 {
			leak, peaks = append(leak, holding(float64(20+round))), append(peaks, holding(float64(20+round%3*round*50)))
		}
		if err := checkFlat(leak); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("a leak of %s gave %v", name, err)
		}
		if err := checkFlat(peaks); err != nil {
			t.Errorf("peaks of %s gave %v", name, err)
		}
	}
}
