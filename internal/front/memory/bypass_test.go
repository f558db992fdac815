package memory

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestStuckMessagesHoldUpNoOtherTableOrDatabase(t *testing.T) {
	for _, c := range []struct {
		roles, tables, size, late int
		database                  string // of the bystander
	}{
		{1, 1, mib, 0, ""}, {2, 1, 100_000, 0, ""}, {100, 1, mib, 0, ""}, {1, 1, 50 * mib, 0, ""}, {1, 2, 40_000, 100, ""}, {7, 100, 40_000, 100, "other"},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBudget()
			writer := func(role int, database, table string) *client {
				w := openAs(t, b, Wait, fmt.Sprint(role))
				w.key.Database, w.table = database, table
				return w
			}
			for i := range 100 {
				writer(i%c.roles, "", "0").request(c.size)
			}
			time.Sleep(2 * checkEvery)
			for i := range c.late {
				writer(i%c.roles, "", fmt.Sprint(i%c.tables)).request(c.size)
			}
			for range 3 {
				free := writer(0, c.database, "free")
				free.request(min(c.size, mib)).want(t, true, fmt.Sprint(c))
				free.Close()
				time.Sleep(time.Minute)
			}
			if b.Held() > max(c.size, 8*mib) {
				t.Errorf("%v: %d bytes are held", c, b.Held())
			}
		})
	}
}
