package merge

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func TestOnlyTheServersOwnDelayMakesFlushesFewer(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		excess, waking time.Duration
		err            error
		least, most    time.Duration
		asked          int
	}{
		"calm":            {excess: ms / 2, most: ms / 2},
		"a slow link":     {excess: 20 * ms, waking: ms / 10, most: ms / 2, asked: 39},
		"a busy server":   {excess: 20 * ms, waking: 15 * ms, least: 15 * ms, most: 20 * ms, asked: 39},
		"no right to ask": {excess: 20 * ms, err: wire.Errorf(codeNoRight, "denied"), least: 15 * ms, most: 20 * ms, asked: 1},
	} {
		var trips trips
		asked := 0
		trips.record(ms, ms)
		for range 40 {
			trips.record(ms+c.excess, ms)
			trips.locateDelay(func() (time.Duration, error) {
				asked++
				return c.waking, c.err
			})
		}
		if got := trips.serverDelay(); got < c.least || got > c.most || asked != c.asked || trips.usual() < c.excess {
			t.Errorf("%s: the server's delay is %v of %v, and it was asked %d times", name, got, trips.usual(), asked)
		}
	}
}
