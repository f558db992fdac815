package upgrade

import (
	"math/rand/v2"
	"testing"
)

// Each process fills its share at once, and gives room up slowly.
func TestSharesStayWithinTheLimitAndFollowDemand(t *testing.T) {
	const limit, least, name = 40, 4, "backends"
	random := rand.New(rand.NewPCG(1, 1))
	stakes, holds := []*stake{{}}, []int{limit}
	for range 4 {
		stakes, holds = append(stakes, new(stake)), append(holds, 0)
		for busy := range stakes {
			for range 2000 {
				i := random.IntN(len(stakes))
				claim := Claim{Limit: limit, Holds: holds[i], Least: least}
				if i == busy {
					claim.Demand = 100
				}
				holds[i] = max(stakes[i].claim(Claims{name: claim}, stakes)[name].Granted, holds[i]-random.IntN(2))
				if holds[i] < least { // it has not started
					holds[i] = 0
				}
				var sum int
				for _, n := range holds {
					sum += n
				}
				if sum > limit {
					t.Fatalf("they hold %v", holds)
				}
			}
			if want := limit - least*(len(stakes)-1); holds[busy] != want {
				t.Errorf("they hold %v while only number %d is busy, which should have %d", holds, busy, want)
			}
		}
	}
}

func TestNewProcessGetsNothingThatAnIdleOneNeeds(t *testing.T) {
	stakes := []*stake{{}, {}}
	stakes[0].claim(Claims{"backends": {Holds: 1, Least: 4}}, stakes)
	if got := stakes[1].claim(Claims{"backends": {Limit: 7, Least: 4}}, stakes)["backends"].Granted; got != 3 {
		t.Errorf("it got %d of 7", got)
	}
}
