package status

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestSeriesAreBoundedAndMakeWayOnceUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTraffic(promauto.With(nil))
		stays := tr.join("shop", "not UTF-8: \xe9", 2)
		tr.leave(tr.join("shop", "leaves", 2))
		if tr.join("shop", "early", 2) != tr.other {
			t.Error("a series was dropped before it could be read")
		}
		time.Sleep(seriesGrace + time.Second)
		if tr.join("shop", "late", 2) == tr.other || tr.join("shop", "later", 2) != tr.other || tr.join("shop", "not UTF-8: \xe9", 2) != stays {
			t.Error("the unused series, and only that, should have made way")
		}
		if n := testutil.CollectAndCount(tr.seconds) + testutil.CollectAndCount(tr.transactions); n != 6 {
			t.Errorf("%d series, want three of each metric", n)
		}
	})
}

// BenchmarkMeasuring is all that is added to a request, for sessions that share one series.
func BenchmarkMeasuring(b *testing.B) {
	m := NewMetrics(nil, 0)
	for name, steps := range map[string][]State{"merged": {Merging}, "passed": {Waiting, Active, Active, Active}} {
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				s := new(Status)
				for pb.Next() {
					for _, state := range steps {
						s.SetState(state, false)
					}
					m.CountRequest(s, "shop", "app", true)
					s.SetState(Idle, false)
				}
			})
		})
	}
}
