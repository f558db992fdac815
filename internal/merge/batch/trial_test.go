package batch

import (
	"testing"
	"time"
)

func TestTrialPausesRowsThatGainNothing(t *testing.T) {
	const quick, slow = 40 * time.Microsecond, time.Millisecond
	for _, load := range []struct {
		what    string
		rows    []int
		commits []time.Duration
		pauses  bool
	}{
		{"a crowd", []int{60}, []time.Duration{quick}, false},
		{"a crowd in waves, on a busy server", []int{60, 1, 2}, []time.Duration{quick, slow, slow}, false},
		{"slow commits", []int{60}, []time.Duration{slow}, true},
		{"slow commits, of which a few ride with others", []int{60}, []time.Duration{slow, slow, slow, slow, slow, quick}, true},
		{"a few clients", []int{1, 3, 7}, []time.Duration{quick}, true},
	} {
		var trial Trial
		for i := range 100 {
			trial.NoteBatch(load.rows[i%len(load.rows)], time.Hour)
			trial.NoteCommit(load.commits[i%len(load.commits)], time.Hour)
		}
		if trial.IsPaused(time.Hour) != load.pauses {
			t.Errorf("%s: want paused to be %t", load.what, load.pauses)
		}
	}
}

func TestTrialsGrowRareWhileTheyFail(t *testing.T) {
	var trial Trial
	now := time.Hour
	fail := func(want time.Duration) {
		t.Helper()
		for range 100 { // those still in flight count for nothing
			trial.NoteBatch(1, now)
		}
		if now += want; !trial.IsPaused(now-1) || trial.IsPaused(now) {
			t.Fatalf("the pause is not %v", want)
		}
	}
	for _, seconds := range []int{1, 2, 4, 8, 16, 32, 60, 60} {
		fail(time.Duration(seconds) * time.Second)
	}
	now += 2 * time.Minute
	fail(time.Second)
}

func TestMixFollowsTheLatestRows(t *testing.T) {
	var mix Mix
	for _, load := range []struct{ singly, shared int }{{3, 0}, {10, 55}, {40, 10}, {0, 300}} {
		for range 200 {
			mix.Note(load.singly, true)
			mix.Note(load.shared, false)
		}
		if mix.IsMostlySingly() != (load.singly > load.shared) {
			t.Errorf("%+v is taken for the opposite", load)
		}
	}
}
