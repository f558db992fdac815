package primary

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestClientsStayOnlyOnEvidence(t *testing.T) {
	const preceding, latest Moment = 7, 8
	alive, old := time.Now(), Run{Place{"a", "1", 1}, "old"}
	first, second := commitSeal{"10", "1000"}, commitSeal{"20", "2000"}
	b, c := sender{"1", "b", "slot_b", 190}, sender{"2", "c", "slot_c", 190}
	follower := Sighting{Standby: true, Follows: old.Started, Slot: b.slot}
	server := func(address string, timeline, lsn uint64, age time.Duration, s seals) answer {
		return answer{Report: Report{Run: Run{Place{address, "1", timeline}, "new"}, Born: alive.Add(-age), Resumed: Resumption{Position: Position{LSN: lsn}}}, seals: s}
	}
	crashed := func(s seals) answer { return server("a", 1, 900, -time.Second, s) }
	promoted := func(lsn uint64) answer { return server("b", 2, lsn, time.Hour, seals{}) }
	for name, one := range map[string]struct {
		senders
		seen Sighting
		next answer
		want Moment
	}{
		"a clean restart":                   {next: crashed(seals{scans: scanSeal{0, sealValues + sealOf(old.Started)}}), want: 0},
		"a copy that is ahead":              {next: crashed(seals{scans: scanSeal{0, sealOf("another")}}), want: always},
		"a crash with commit times":         {next: crashed(seals{commits: []commitSeal{first, second}}), want: latest},
		"a snapshot of a second before":     {next: crashed(seals{commits: []commitSeal{first}}), want: preceding},
		"a promoted stranger":               {seen: Sighting{Standby: true}, next: promoted(900), want: always},
		"an asynchronous standby":           {senders{"", []sender{b}}, follower, promoted(200), latest},
		"one that lags":                     {senders{"", []sender{b}}, follower, promoted(150), preceding},
		"the named one of two":              {senders{`"B"`, []sender{b, c}}, follower, promoted(200), 0},
		"the other of two":                  {senders{"c", []sender{b, c}}, follower, promoted(200), latest},
		"either of two":                     {senders{"ANY 1 (b, c)", []sender{b, c}}, follower, promoted(200), latest},
		"both of two":                       {senders{"2 (b, c)", []sender{b, c}}, follower, promoted(200), 0},
		"the only one that has come":        {senders{"*", []sender{b}}, follower, promoted(200), latest},
		"one of two, if the other is away":  {senders{"b, c", []sender{b}}, follower, promoted(200), latest},
		"a namesake of the synchronous":     {senders{"b", []sender{{"1", "b", "", 0}}}, follower, promoted(200), latest},
		"a cascade from it":                 {senders{"c", []sender{c}}, follower, promoted(200), latest},
		"one that has just been named":      {senders{"b", []sender{b}}, follower, promoted(195), preceding},
		"one that has restarted since":      {senders{"b", []sender{b}}, follower, server("b", 2, 200, -time.Second, seals{}), latest},
		"one that skips a timeline":         {senders{"b", []sender{b}}, follower, server("b", 3, 900, time.Hour, seals{}), always},
		"one known only by the slot it has": {senders{"b", []sender{b}}, Sighting{Slot: b.slot}, promoted(200), 0},
	} {
		h := &history{of: old, senders: one.all, preceding: milestone{100, preceding, first}, latest: milestone{200, latest, second}}
		h.quorum = h.quorum.follow(one.senders, 0, 200)
		if got := h.lostSince(Progress{Alive: alive}, one.seen, one.next, 0).all; got != one.want && (got != never || one.want != 0) {
			t.Errorf("%s: clients are ended from moment %d, want %d", name, got, one.want)
		}
		if got := h.lostSince(Progress{Alive: alive}, one.seen, one.next, 1); (got.all == 0 || got.all == never) && one.all != nil {
			t.Errorf("%s: clients stay, though a commit has gone by another setting", name)
		}
	}
}

func TestSuccessorOfAQuorumNeedsAllThatTheOthersHad(t *testing.T) {
	all := []sender{{"1", "a", "a", 100}, {"2", "b", "b", 100}, {"3", "c", "c", 100}}
	for name, one := range map[string]struct {
		setting  string
		readings []reading
		want     Moment
	}{
		"the other has no more":             {"ANY 1 (a, b)", []reading{{"b", 200, 9}}, 9},
		"it has more":                       {"ANY 1 (a, b)", []reading{{"b", 201, 9}}, 0},
		"it has since got more":             {"a, b", []reading{{"b", 200, 8}, {"b", 300, 9}}, 8},
		"one of two others is silent":       {"ANY 1 (a, b, c)", []reading{{"b", 200, 9}}, 0},
		"both have answered":                {"ANY 1 (a, b, c)", []reading{{"b", 200, 9}, {"c", 150, 7}}, 7},
		"one may be, if a commit needs two": {"ANY 2 (a, b, c)", []reading{{"b", 200, 9}}, 9},
		"a named one has never come":        {"ANY 1 (a, b, d)", []reading{{"b", 200, 9}}, 0},
		"the successor is no member":        {"b", []reading{{"b", 200, 9}}, 0},
	} {
		if got := (quorum{}).follow(senders{one.setting, all}, 0, 100).coveredUntil("a", 200, one.readings); got != one.want {
			t.Errorf("%s: %d, want %d", name, got, one.want)
		}
	}
}

func TestQuorumBeginsAgainWhenItChanges(t *testing.T) {
	b := sender{"1", "b", "slot_b", 100}
	q := quorum{}.follow(senders{"b", []sender{b}}, 0, 100).follow(senders{"b", []sender{b}}, 0, 200)
	if !q.waitsFor(b.slot, 100) {
		t.Error("the same quorum has begun again")
	}
	if b.pid = "2"; q.follow(senders{"b", []sender{b}}, 0, 300).waitsFor(b.slot, 200) {
		t.Error("another may have had the commits while the standby was away")
	}
}

func TestSealOutlastsTheNextRunsOwn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, last := scanSeal{rapid.Uint64Range(0, 1e6).Draw(t, "a"), rapid.Uint64Range(0, 1e6).Draw(t, "b")}, ""
		for _, run := range rapid.SliceOf(rapid.StringN(1, 9, -1)).Draw(t, "runs") {
			index, scans := s.toSpell(run)
			if s[index] += scans; !s.spells(run) || last != "" && !s.spells(last) {
				t.Fatalf("%v does not spell both %q and %q", s, last, run)
			}
			last = run
		}
	})
}
