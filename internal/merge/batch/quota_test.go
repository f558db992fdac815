package batch

import (
	"testing"
	"time"
)

func TestOnlyALastingCrowdGivesABusyNodeAQuota(t *testing.T) {
	samples := map[rune]Waits{'x': {Running: 4, Contending: 18}, 'X': {Running: 4, Contending: 96}, '.': {Running: 4}}
	for name, c := range map[string]struct {
		readings string
		busy     float64
		want     bool
	}{
		"a brief crowd":                  {"...xxx", 2, false},
		"chance crowds":                  {"x......x......x......x......x......x", 2, false},
		"a great one":                    {"X", 2, true},
		"a lasting crowd":                {"xxxxx", 2, true},
		"the same, but of other nodes":   {"xxxxxxxxxx", 0.2, false},
		"one that returns after a lull":  {"xxxxx..........x", 2, true},
		"a small one behind a great one": {"Xxxxxxxxxxx", 0.2, false},
		"one that has gone":              {"xxxxxxxxxx..........", 2, false},
	} {
		var q Quota
		for _, reading := range c.readings {
			q.Observe(samples[reading], 1.0/16, c.busy, 200*time.Millisecond)
		}
		if got := q.Flushes() > 0; got != c.want {
			t.Errorf("%s: the quota is %v", name, q.Flushes())
		}
	}
}
