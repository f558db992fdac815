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
