package primary

import (
	"testing"
	"time"
)

func TestLagIsTheAgeOfWhatIsNotReplayed(t *testing.T) {
	var log trail
	began, first, second := time.Now(), Place{System: "1", Timeline: 1}, Place{System: "1", Timeline: 2}
	at := func(s int) time.Time { return began.Add(time.Duration(s) * time.Second) }
	want := func(what string, replayed uint64, now, lag int) {
		t.Helper()
		if got := log.lag(Place{System: "1"}, replay{replayed, time.Hour}, at(now)); got != time.Duration(lag)*time.Second {
			t.Errorf("%s: %v, want %d s", what, got, lag)
		}
	}
	want("no primary has answered", 50, 0, 0)
	log.note(first, 100, at(0))
	want("behind since before the node came", 50, 0, 3600)
	log.note(first, 100, at(60))
	want("an idle primary", 100, 60, 0)
	log.note(first, 200, at(62))
	log.note(first, 300, at(70))
	want("a stream that has stopped", 100, 71, 9)
	want("the same, long after the primary's end", 100, 999, 10)
	log.note(second, 150, at(1000))
	log.note(first, 400, at(1000))
	want("past a successor with a shorter log, beside the old primary", 150, 1001, 0)
	want("yet to follow that successor", 100, 1001, 1)
}
