package primary

import (
	"testing"
	"time"
)

func TestOnlyLostCommitsAreARewind(t *testing.T) {
	seen, flushed, leased := Commit{Position: Position{1, 100}, After: 60, Horizon: 10}, Commit{Position: Position{Timeline: 1}, After: 80, Horizon: 10}, Commit{Position: Position{1, 100}}
	several, many := seen, seen
	several.Beside, many.Whole = "7", true
	for name, c := range map[string]struct {
		commit   Commit
		timeline uint64
		resumed  Resumption
		outcomes Outcomes
		want     bool
	}{
		"a restart":                            {seen, 1, Resumption{100, 10, true}, Outcomes{}, false},
		"a restore":                            {seen, 1, Resumption{500, 5, true}, Outcomes{}, true},
		"lost log without a transaction":       {seen, 2, Resumption{90, 10, false}, Outcomes{}, false},
		"an old checkpoint":                    {seen, 2, Resumption{100, 5, false}, Outcomes{}, false},
		"a server that does not tell":          {seen, 0, Resumption{}, Outcomes{}, false},
		"one that withholds outcomes":          {seen, 2, Resumption{90, 5, false}, Outcomes{}, true},
		"later commits wait for a standby":     {seen, 2, Resumption{90, 5, false}, Outcomes{11, "ca"}, false},
		"a standby that lags busy writers":     {seen, 2, Resumption{90, 10, false}, Outcomes{11, "ac"}, true},
		"a log that has grown on a third line": {seen, 3, Resumption{900, 5, false}, Outcomes{9, "c"}, true},
		"an earlier ID that committed later":   {several, 2, Resumption{90, 10, false}, Outcomes{10, "acc"}, true},
		"one that it has":                      {several, 2, Resumption{90, 10, false}, Outcomes{10, "cac"}, false},
		"one that it does not recall":          {several, 2, Resumption{90, 10, false}, Outcomes{10, "cc"}, true},
		"more commits than were listed":        {many, 2, Resumption{90, 10, false}, Outcomes{10, "c"}, true},
		"a flush":                              {flushed, 2, Resumption{90, 5, false}, Outcomes{10, "c"}, false},
		"one without its commit":               {flushed, 2, Resumption{90, 5, false}, Outcomes{10, "a"}, true},
		"one whose ID is another's":            {flushed, 2, Resumption{70, 12, false}, Outcomes{10, "c"}, true},
		"a copy that has got past it":          {flushed, 1, Resumption{900, 12, true}, Outcomes{12, "acc"}, true},
		"a lease":                              {leased, 2, Resumption{90, 5, false}, Outcomes{}, true},
		"one whose log was not on the disk":    {leased, 1, Resumption{90, 5, false}, Outcomes{}, false},
	} {
		if got := (Report{Run: Run{Place: Place{Timeline: c.timeline}}, Resumed: c.resumed, Outcomes: c.outcomes}).lacks(c.commit); got != c.want {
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
			rs = rs.with(r)
		}
		if _, got := rs.within(recovered, born); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
