package primary

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestLagIsTheAgeOfWhatIsNotReplayed(t *testing.T) {
	var ts trails
	began := time.Now()
	at := func(s int) time.Time { return began.Add(time.Duration(s) * time.Second) }
	primary := func(address string, timeline, lsn uint64, now int) {
		ts.notePrimary(written{Run: Run{Place{address, "1", timeline}, address}, lsn: lsn, at: at(now)})
	}
	want := func(what string, timeline, applied uint64, now, lag int) {
		t.Helper()
		ts.noteStandby(replayed{Run: Run{Place{"s", "1", timeline}, "s"}, Replay: Replay{Received: applied, Applied: applied}, lastEnded: at(-3600), at: at(now)})
		if got := ts.lag("s", at(now)); got != time.Duration(lag)*time.Second {
			t.Errorf("%s: %v, want %d s", what, got, lag)
		}
	}
	if ts.lag("s", began) != unknownLag {
		t.Error("a standby that has not answered has a lag")
	}
	want("no primary has answered", 1, 50, 0, 3600)
	primary("a", 1, 100, 0)
	want("behind since before the node came", 1, 50, 0, 3600)
	primary("a", 1, 100, 60)
	want("an idle primary", 1, 100, 61, 0)
	primary("a", 1, 200, 62)
	primary("a", 1, 300, 70)
	want("a stream that has stopped", 1, 100, 71, 9)
	want("the same, long after the primary's end", 1, 100, 999, 937)
	primary("b", 2, 150, 1000)
	primary("a", 1, 400, 1000)
	want("yet to follow a successor", 1, 100, 1001, 939)
	want("level with that, beside the old primary", 1, 150, 1001, 0)
	want("the same, out of the primary's reach", 1, 150, 1010, 8)
}

// This model has a standby, and a primary that writes or idles, keeps a transaction open, and is cut off or replaced.
// The standby streams, stalls or is delayed, and may be left past the fork. Another is promoted for a drill, and the node is restarted.

type lagWorld struct {
	*rand.Rand
	now      time.Time
	node     *trails
	primary  Run
	log      modelLog
	open     []uint64 // a transaction, and perhaps its subtransaction
	standby  modelLog
	timeline uint64 // that the standby shows
	drill    *written

	busy, cut, stalled bool
	delay              time.Duration
	calm               time.Time // since when the standby has streamed, and the node has reached only the true primary
}

const lagTick = 250 * time.Millisecond

func (w *lagWorld) append(xid uint64, ends outcome) {
	w.log = append(slices.Clip(w.log), modelRecord{xid, ends, int(w.now.UnixMilli())})
}

// end is in the middle of a record while an open transaction has written last.
func (w *lagWorld) end() uint64 {
	if w.log[len(w.log)-1].ends == 0 {
		return w.log.end() + recordSize/2
	}
	return w.log.end()
}

func (w *lagWorld) shared() (n int) {
	for n < min(len(w.log), len(w.standby)) && w.log[n] == w.standby[n] {
		n++
	}
	return n
}

func (w *lagWorld) disturb() {
	switch w.IntN(12) {
	case 0, 1:
		w.busy = !w.busy
	case 2, 3:
		if w.open == nil {
			w.open = []uint64{w.log.next(), w.log.next() + 1}
			w.append(w.open[1], 0)
			w.append(w.log.next(), committed)
			w.append(w.open[0], 0)
			return
		}
		ends := []outcome{committed, aborted}[w.IntN(2)]
		w.append(w.open[0], ends)
		w.append(w.open[1], ends)
		w.open = nil
	case 4:
		w.cut = true
	case 5:
		w.stalled, w.delay = w.IntN(2) == 0, time.Duration(w.IntN(40))*time.Second
	case 6:
		w.node, w.calm = new(trails), w.now
	case 7:
		if w.open == nil && w.drill == nil {
			w.node.noteLoss(w.primary.Address)
			name := fmt.Sprint("primary ", w.primary.Timeline+1)
			w.primary, w.log, w.calm = Run{Place{name, "home", w.primary.Timeline + 1}, name}, w.log[:len(w.log)-w.IntN(min(len(w.log), 30))], w.now
			w.append(w.log.next(), committed)
			w.log[len(w.log)-1].time++ // so that it is unlike any on the old timeline
			w.append(w.log.next(), aborted)
		}
	case 8:
		if w.timeline == w.primary.Timeline && !w.stalled && w.delay == 0 {
			w.drill = &written{Run: Run{Place{"drill", "home", w.timeline + 1}, w.now.String()}, lsn: w.log.end() + 1}
		}
	default:
		w.node.noteLoss("drill")
		w.cut, w.stalled, w.delay, w.drill = false, false, 0, nil
	}
}

func (w *lagWorld) replicate() (streams bool) {
	if w.stalled || w.shared() < len(w.standby) {
		return false
	}
	for len(w.standby) < len(w.log) && int64(w.log[len(w.standby)].time) <= w.now.Add(-w.delay).UnixMilli()+1 {
		w.standby = w.log[:len(w.standby)+1]
	}
	if len(w.standby) == len(w.log) && w.IntN(200) == 0 {
		w.timeline = w.primary.Timeline
	}
	return w.delay == 0
}

func (w *lagWorld) scout() {
	if w.drill != nil {
		w.drill.at = w.now
		w.node.notePrimary(*w.drill)
	}
	if !w.cut {
		open := strings.Trim(fmt.Sprint(w.open[:min(1, len(w.open))]), "[]")
		w.node.notePrimary(written{w.primary, w.end(), fmt.Sprintf("3:%d:%s", w.log.next(), open), w.log.outcomes(inProgress), w.now})
	}
}

func (w *lagWorld) check() time.Duration {
	r := replayed{Run: Run{Place{"standby", "home", w.timeline}, "standby"}, Replay: w.standby.replay(w.standby), outcomes: w.standby.outcomes(inProgress), at: w.now}
	if slices.Equal(w.standby, w.log) {
		r.Received = w.end()
	}
	for _, record := range w.standby {
		if record.ends != 0 {
			r.lastEnded = time.UnixMilli(int64(record.time))
		}
	}
	w.node.noteStandby(r)
	return w.node.lag("standby", w.now)
}

// staleness returns the age of the oldest commit that the standby lacks.
func (w *lagWorld) staleness() time.Duration {
	for _, r := range w.log[w.shared():] {
		if r.ends == committed {
			return w.now.Sub(time.UnixMilli(int64(r.time)))
		}
	}
	return 0
}

func TestStandbyIsCurrentIfAndOnlyIfThereIsEvidence(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range uint64(400) {
		w := &lagWorld{Rand: rand.New(rand.NewPCG(seed, 2)), now: time.Unix(1e9, 0), node: new(trails), primary: Run{Place{"primary", "home", 1}, "primary"}, timeline: 1}
		w.calm, w.busy = w.now, seed%2 == 0
		w.append(firstXID, committed)
		for tick := range 400 {
			if w.now = w.now.Add(lagTick); w.IntN(20) == 0 {
				w.disturb()
			}
			if w.busy && w.IntN(2) == 0 {
				w.append(w.log.next(), committed)
			}
			if !w.replicate() || w.cut || w.drill != nil {
				w.calm = w.now
			}
			if tick%int(scoutInterval/lagTick) == 0 {
				w.scout()
			}
			lag, stale, kind := w.check(), w.staleness(), ""
			switch {
			case stale-2*scoutInterval > lag:
				t.Fatalf("seed %d, tick %d: the standby is %v behind, and its lag is %v", seed, tick, stale, lag)
			case w.now.Sub(w.calm) > 3*scoutInterval && lag > scoutInterval:
				t.Fatalf("seed %d, tick %d: the standby is current, and its lag is %v", seed, tick, lag)
			case w.now.Sub(w.calm) > 3*scoutInterval && w.open != nil:
				kind = "current beside an open transaction"
			case stale < 3*scoutInterval:
			case w.standby.end() > w.end():
				kind = "stale, and past the primary"
			case w.cut:
				kind = "stale, and cut off"
			}
			counts[cmp.Or(kind, "other")]++
		}
	}
	for kind, n := range counts {
		if t.Logf("%s: %d", kind, n); n < 500 || len(counts) < 4 {
			t.Error("that is too seldom to be tested")
		}
	}
}

func TestRollbacksHideNoCommitFromTheLag(t *testing.T) {
	for _, rollbacks := range []uint64{300, 2000, 2 * mostEnded} {
		var ts trails
		began, next := time.Unix(1e9, 0), 11+rollbacks
		primary, standby := Run{Place{"a", "home", 1}, "a"}, Run{Place{"b", "home", 1}, "b"}
		w := written{Run: primary, lsn: 100, snapshot: "10:10:", outcomes: Outcomes{10, "c"}, at: began}
		stale := replayed{Run: standby, Replay: Replay{Received: 100, Applied: 100}, outcomes: w.outcomes}
		for range 30 {
			ts.notePrimary(w)
			stale.at = w.at
			ts.noteStandby(stale)
			all := "c" + strings.Repeat("a", int(rollbacks))
			w.lsn, w.snapshot, w.outcomes, w.at = 200, fmt.Sprintf("%d:%[1]d:", next), Outcomes{next, all[max(0, len(all)-1024):]}, w.at.Add(scoutInterval)
		}
		if lag := ts.lag("b", stale.at); lag < 25*scoutInterval || lag == unknownLag {
			t.Errorf("%d rollbacks: the lag is %s", rollbacks, lag)
		}
	}
}

func TestUpgradeKeepsTheLagOfTheSameRunOnly(t *testing.T) {
	now, standby := time.Unix(1e9, 0), Place{"b", "home", 1}
	for started, want := range map[string]time.Duration{"b": time.Second, "restarted": time.Hour} {
		var ts trails
		ts.inherit(Run{standby, "b 7"}, now.Add(-time.Second))
		ts.noteStandby(replayed{Run: Run{standby, started}, Replay: Replay{Received: 100, Applied: 100}, lastEnded: now.Add(-time.Hour), at: now})
		if lag := ts.lag("b", now); lag != want {
			t.Errorf("%s: the lag is %s", started, lag)
		}
	}
}
