package flush

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

func TestTheCheaperGuardForKeysComesBack(t *testing.T) {
	s := &GuardState{exist: plan.GuardKeys | plan.GuardUnique}
	s.suspend(plan.GuardKeys, 0)
	s.turnOn(plan.GuardUnique, 0)
	for range 2 * guardRows / 100 { // the first guard that is on catches each duplicate
		s.rows.Add(100)
		on := s.On()
		s.Judge(on&-on, true, suspension)
	}
	if s.On() != plan.GuardKeys {
		t.Errorf("guards %b are on", s.On())
	}
}

func TestAGuardLearnsToOutlastTheGapsBetweenBadRows(t *testing.T) {
	s := GuardState{exist: plan.GuardChecks}
	rollbacks := 0
	for range 100 {
		if s.rows.Add(3 * guardRows); !s.IsOn(plan.GuardChecks) {
			rollbacks++
		}
		s.Judge(plan.GuardChecks, true, 0)
	}
	if rollbacks != 3 {
		t.Errorf("%d bad rows met no guard, want 3", rollbacks)
	}
	if s.rows.Add(guardRows << maxRelapses); s.IsOn(plan.GuardChecks) {
		t.Error("the guard stays on without bad rows")
	}
}

func TestStragglersLeaveATableCrowded(t *testing.T) {
	var table Table
	for range crowdedFlushes {
		for _, rows := range []int{200, 1, 1, 1} {
			table.noteCommit(rows, 1)
		}
	}
	if !table.isCrowded() {
		t.Error("it is not crowded")
	}
	if table.noteCommit(1, 2*claimingLasts); table.isCrowded() {
		t.Error("it is still crowded for a lone client")
	}
}

func TestACopyThatDoesNotPayIsTriedEverMoreRarely(t *testing.T) {
	var k newKeys
	for want := int64(guardRows); want <= 32*guardRows; want *= 2 {
		if !k.earn(2*minCredit) || k.pause() != want {
			t.Fatalf("it pauses for %d rows, want %d", k.pause(), want)
		}
	}
	if k.earn(2 * maxCredit); !k.earn(-2*maxCredit) || k.pause() != guardRows {
		t.Errorf("after a time in which it paid, it pauses for %d rows", k.pause())
	}
}

func TestOnlySlipsThatKeepComingAreNotExcused(t *testing.T) {
	var s GuardState
	for range 10 {
		s.rows.Add(maxSlips * slipRows)
		for range maxSlips {
			if !s.excusesSlip() {
				t.Fatal("a few slips together are not excused")
			}
		}
	}
	if s.rows.Add(slipRows / 2); s.excusesSlip() {
		t.Error("yet another is excused")
	}
}
