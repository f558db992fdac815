package primary

import (
	"testing"
	"time"
)

func TestOnlyLostCommitsAreARewind(t *testing.T) {
	type check struct {
		Position
		quiet bool
	}
	for name, c := range map[string]struct {
		checks  []check
		resumed Position
		want    bool
	}{
		"a restart":                        {[]check{{Position{100, 10}, true}}, Position{100, 10}, false},
		"a restore":                        {[]check{{Position{100, 10}, true}}, Position{50, 5}, true},
		"lost log without a transaction":   {[]check{{Position{100, 10}, true}}, Position{90, 10}, false},
		"an old checkpoint":                {[]check{{Position{100, 10}, true}}, Position{100, 5}, false},
		"a server that does not tell":      {[]check{{Position{100, 10}, true}}, Position{}, false},
		"commits that wait for a standby":  {[]check{{Position{100, 10}, false}, {Position{200, 15}, false}, {Position{300, 15}, false}}, Position{150, 5}, false},
		"a standby that lags busy writers": {[]check{{Position{100, 10}, false}, {Position{200, 15}, false}, {Position{300, 20}, false}}, Position{150, 5}, true},
	} {
		var h history
		var kept Position
		for _, one := range c.checks {
			h.advance(&kept, one.Position, one.quiet)
		}
		if got := (Resumption{Position: c.resumed}).lacks(kept); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}

func TestStandbysReceiptFromTheNextRunHidesNoEarlierOne(t *testing.T) {
	const recovered = 100
	born := time.Now()
	before, after := born.Add(-time.Second), born.Add(time.Second)
	for name, c := range map[string]struct {
		taken []receipt
		want  bool
	}{
		"none":                               {nil, false},
		"one in the outage, one too late":    {[]receipt{{"", 0, 100, before}, {"", 0, 120, after}}, true},
		"one in the recovery, one too late":  {[]receipt{{"", 0, 100, after}, {"", 0, 120, after}}, true},
		"only one that is too late":          {[]receipt{{"", 0, 120, after}}, false},
		"the old run went on past the first": {[]receipt{{"", 0, 90, before}, {"", 0, 110, before}, {"", 0, 110, after}}, false},
	} {
		var rs receipts
		for _, r := range c.taken {
			rs = rs.with(r, mostReceipts)
		}
		if _, got := rs.within(recovered, born); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
