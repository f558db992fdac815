package primary

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

func TestClientsStayOnlyOnEvidence(t *testing.T) {
	const preceding, latest Moment = 7, 8
	alive, old := time.Now(), Run{Place{"a", "1", 1}, "old"}
	first, second := commitSeal{"10", "1000"}, commitSeal{"20", "2000"}
	fed := senders{all: []sender{{"slot_b", 190}}}
	follower := Sighting{Standby: true, Follows: old.Started}
	server := func(address string, timeline, lsn uint64, age time.Duration, s seals) answer {
		return answer{Report: Report{Run: Run{Place{address, "1", timeline}, "new"}, Born: alive.Add(-age), Resumed: Resumption{LSN: lsn}}, seals: s}
	}
	crashed := func(s seals) answer { return server("a", 1, 900, -time.Second, s) }
	promoted := func(lsn uint64) answer { return server("b", 2, lsn, time.Hour, seals{}) }
	rejoined := crashed(seals{})
	rejoined.vouched.LSN = 150
	for name, one := range map[string]struct {
		seen   Sighting
		next   answer
		since  Moment
		shared uint64
	}{
		"a copy that is ahead":              {next: crashed(seals{scans: scanSeal{0, sealOf("another")}}), since: always},
		"a crash with commit times":         {next: crashed(seals{commits: []commitSeal{first, second}}), since: latest},
		"a snapshot of a second before":     {next: crashed(seals{commits: []commitSeal{first}}), since: preceding},
		"a seal ahead of a lost commit":     {next: server("a", 1, 190, -time.Second, seals{commits: []commitSeal{first, second}}), since: preceding},
		"one ahead of an open transaction":  {next: server("a", 1, 190, -time.Second, seals{commits: []commitSeal{second}, snapshot: "21:21:"}), since: latest},
		"a crash, as far as a standby had":  {next: rejoined, since: preceding, shared: 150},
		"a promoted stranger":               {seen: Sighting{Standby: true}, next: promoted(900), since: always},
		"a standby":                         {follower, promoted(200), latest, 200},
		"one that lags":                     {follower, promoted(150), preceding, 150},
		"one that lacks no commit":          {Sighting{Standby: true, Follows: old.Started, Settled: 21}, promoted(150), latest, 150},
		"one that lags far":                 {follower, promoted(50), always, 50},
		"one that skips a timeline":         {follower, server("b", 3, 900, time.Hour, seals{}), always, 0},
		"one known only by the slot it has": {Sighting{Slot: "slot_b"}, promoted(200), latest, 200},
		"one with less than that slot":      {Sighting{Slot: "slot_b"}, promoted(150), always, 0},
		"one with another slot":             {Sighting{Slot: "slot_c"}, promoted(200), always, 0},
		"a newer one with that slot":        {Sighting{Standby: true, Slot: "slot_b"}, server("b", 2, 200, -time.Second, seals{}), always, 0},
	} {
		h := &history{of: old, senders: fed, milestones: []milestone{{100, 11, preceding, first, "11:11:", true}, {200, 21, latest, second, "21:21:", true}}}
		if got := h.doubtOf(Progress{Alive: alive}, one.seen, one.next); got.since != one.since || got.shared.LSN != one.shared {
			t.Errorf("%s: %+v, want moment %d and %d of the log", name, got, one.since, one.shared)
		}
	}
}

func TestClientIsEndedUnlessTheSuccessorHasAllThatItWasTold(t *testing.T) {
	const before, since Moment = 7, 8
	d := Doubt{since: since, drawsSince: since, shared: Heritage{200, 9}, commits: map[uint64]bool{10: true}}
	for name, one := range map[string]struct {
		bookmark         backend.Bookmark
		marked, unmarked Moment
		ended            bool
	}{
		"nothing":                            {},
		"a reply before the last check":      {backend.Bookmark{LSN: 900}, before, before, false},
		"a read within the shared log":       {backend.Bookmark{LSN: 200}, since, 0, false},
		"one past it":                        {backend.Bookmark{LSN: 201}, since, 0, true},
		"one that saw no commit there":       {backend.Bookmark{LSN: 201, Horizon: 9}, since, 0, false},
		"one that may have":                  {backend.Bookmark{LSN: 201, Horizon: 10}, since, 0, true},
		"one with no position":               {backend.Bookmark{}, since, 0, true},
		"a commit that it has":               {backend.Bookmark{LSN: 150, XID: 10}, since, 0, false},
		"one whose record it lacks":          {backend.Bookmark{LSN: 150, XID: 11}, since, 0, true},
		"one whose ID it may have reused":    {backend.Bookmark{LSN: 201, XID: 10}, since, 0, true},
		"an old description behind a commit": {backend.Bookmark{LSN: 150, XID: 10}, since, before, false},
		"a reply with no bookmark behind it": {backend.Bookmark{LSN: 150, XID: 10}, since, since, true},
	} {
		var told Told
		told.AsOf(since) // the next bookmark covers it
		told.UpTo(one.bookmark, one.marked)
		if told.AsOf(one.unmarked); d.Covers(&told) != one.ended || (Doubt{}).Covers(&told) {
			t.Errorf("%s: ended is %t", name, !one.ended)
		}
	}
}

func TestSealAloneKeepsNoClientThatHasDrawn(t *testing.T) {
	seal := commitSeal{"10", "1000"}
	h := &history{milestones: []milestone{{lsn: 200, snapshot: "11:11:", before: 8, seal: seal}}}
	d := h.doubtOf(Progress{}, Sighting{}, answer{Report: Report{Resumed: Resumption{LSN: 100}}, seals: seals{commits: []commitSeal{seal}, snapshot: "11:11:"}})
	var told Told
	if told.UpTo(backend.Bookmark{}, 7); d.Covers(&told) {
		t.Error("a reader is ended for what an open transaction has logged")
	}
	if told.Drew(7); !d.Covers(&told) {
		t.Error("a client stays whose value may rest on that")
	}
}

func TestOnlyAQuietServersLogMayGrowUnneeded(t *testing.T) {
	for name, one := range map[string]struct {
		first, second milestone
		needs         uint64
	}{
		"reads have logged":          {milestone{horizon: 5, quiet: true}, milestone{horizon: 5, quiet: true}, 100},
		"a writer has come and gone": {milestone{horizon: 5, quiet: true}, milestone{horizon: 6, quiet: true}, 200},
		"one is still open":          {milestone{horizon: 5}, milestone{horizon: 5}, 200},
		"it has ended":               {milestone{horizon: 5}, milestone{horizon: 5, quiet: true}, 200},
	} {
		var h history
		one.first.lsn, one.second.lsn = 100, 200
		h.pass(one.first)
		if h.pass(one.second); h.latest().lsn != one.needs {
			t.Errorf("%s: %+v", name, h.milestones)
		}
	}
}

func TestSealOutlastsThoseOfTheNextTwoRuns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := scanSeal(rapid.SliceOfN(rapid.Uint64Range(0, 1e6), 3, 3).Draw(t, "counts"))
		runs := rapid.SliceOf(rapid.StringN(1, 9, -1)).Draw(t, "runs")
		for i, run := range runs {
			index, scans := s.toSpell(run)
			s[index] += scans
			for _, recent := range runs[max(0, i-2) : i+1] {
				if !s.spells(recent) {
					t.Fatalf("%v does not spell %q after %q", s, recent, run)
				}
			}
		}
	})
}
