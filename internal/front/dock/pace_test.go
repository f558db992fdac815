package dock

import (
	"testing"
	"time"
)

func TestDockRestsOnlyWhereItsClientsCanSpareTheTime(t *testing.T) {
	const us, ms = time.Microsecond, time.Millisecond
	for _, load := range []struct {
		what        string
		apart       time.Duration
		cycles      []time.Duration
		least, most time.Duration
	}{
		{"a lone client", ms, []time.Duration{ms}, 0, 0},
		{"many clients that seldom send", ms, []time.Duration{time.Second}, 0, 0},
		{"a few that send back to back", 16 * us, []time.Duration{ms}, 0, 0},
		{"those beside a crowd", 20 * us, []time.Duration{ms, time.Second}, 0, 64 * us},
		{"a crowd", 50 * us, []time.Duration{60 * ms}, longestRest, longestRest},
		{"a crowd that sends more", 10 * us, []time.Duration{20 * ms}, 110 * us, 130 * us},
	} {
		var p pace
		for i := range 20_000 {
			p.look(time.Duration(i) * load.apart)
			p.note(load.cycles[i%len(load.cycles)])
		}
		if rest := p.rest(); rest < load.least || rest > load.most {
			t.Errorf("%s: rests for %v", load.what, rest)
		}
		p.look(p.at + time.Second)
		if p.note(time.Second); p.rest() != 0 {
			t.Errorf("%s: rests for %v after a lull", load.what, p.rest())
		}
	}
}
