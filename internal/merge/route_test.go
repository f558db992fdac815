package merge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTableStaysApartOnlyWhileItsOwnFlushesAreSlow(t *testing.T) {
	const slow = 30 * time.Millisecond
	for name, c := range map[string]struct {
		takes   time.Duration
		flushes int
		apart   bool
	}{
		"one quick flush":   {time.Millisecond, 1, true},
		"a few quick ones":  {time.Millisecond, quickToRejoin, false},
		"slow for a minute": {slow, int(time.Minute / slow), true},
	} {
		onModel(t, func(t *testing.T, d *database, client *Client, form *template) {
			d.fixed = slow
			for n := range 1 + c.flushes {
				client.insertNumber(1+n, 0)
				synctest.Wait()
				d.fixed = c.takes
			}
			if form.verdict.Load().shape.table.isApart(client.engine.now()) != c.apart {
				t.Errorf("%s: want apart to be %t", name, c.apart)
			}
		})
	}
}
