package backend

import "testing"

func TestOnlyLostCommitsAreARewind(t *testing.T) {
	type check struct {
		position
		quiet bool
	}
	for name, c := range map[string]struct {
		checks  []check
		resumed position
		want    bool
	}{
		"a restart":                        {[]check{{position{100, 10}, true}}, position{100, 10}, false},
		"a restore":                        {[]check{{position{100, 10}, true}}, position{50, 5}, true},
		"lost log without a transaction":   {[]check{{position{100, 10}, true}}, position{90, 10}, false},
		"an old checkpoint":                {[]check{{position{100, 10}, true}}, position{100, 5}, false},
		"a server that does not tell":      {[]check{{position{100, 10}, true}}, position{}, false},
		"commits that wait for a standby":  {[]check{{position{100, 10}, false}, {position{200, 15}, false}, {position{300, 15}, false}}, position{150, 5}, false},
		"a standby that lags busy writers": {[]check{{position{100, 10}, false}, {position{200, 15}, false}, {position{300, 20}, false}}, position{150, 5}, true},
	} {
		h := history{of: Appointment{Started: "earlier"}}
		for _, one := range c.checks {
			h.advance(one.position, one.quiet)
		}
		if got := h.resume(&Conn{Process: Process{resumed: resumption{position: c.resumed}}}, false); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
