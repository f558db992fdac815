package status

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

func TestSlowestAreKeptForAWhileAndAStallCostsFewCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, copies := &NewMetrics(nil, 0).Slow, 0
		for second := range 2 * slowShown {
			for took := time.Millisecond; took <= time.Duration(1+second%2*4000)*time.Millisecond; took += time.Millisecond {
				if slow.isRecord(took) {
					slow.note(took, ClientInfo{Merging: Text{sql: fmt.Appendf(nil, "INSERT INTO t%d VALUES (7)", second%2)}})
					copies++
				}
			}
			slow.EndSecond()
			time.Sleep(time.Second)
		}
		if copies > 100*slowShown {
			t.Errorf("%d copies for %d stalls", copies, slowShown)
		}
		slowest := slow.Slowest()
		if last := slowest[len(slowest)-1]; len(slowest) != slowShown || last.Took < 3500*time.Millisecond || last.Statement != "INSERT INTO t1 VALUES (?)" || last.Client.Merging.sql != nil {
			t.Errorf("the last of %d is %+v", len(slowest), last)
		}
		if time.Sleep(slowKept); len(slow.Slowest()) > 0 {
			t.Error("old requests are still shown")
		}
	})
}

// BenchmarkShowing is all that a merged request pays to be shown. BenchmarkMeasuring/merged is a part of that.
func BenchmarkShowing(b *testing.B) {
	m, sql := NewMetrics(nil, 0), []byte("INSERT INTO t VALUES ($1)")
	b.RunParallel(func(pb *testing.PB) {
		s := new(Status)
		for pb.Next() {
			s.BeginMerging(sql, sqltext.Dialect{}, false)
			m.EndMerging(s, false, true, func() ClientInfo { return s.Fill(ClientInfo{}) })
			m.CountRequest(s, "shop", "app", true)
			s.SetState(Idle, false)
		}
	})
}
