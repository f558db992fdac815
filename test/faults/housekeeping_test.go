package faults

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A plain statement leaves nothing on its backend. So its session outlives a loss at any point of the check and the sweep behind it.
func TestSessionOutlivesACutBehindAPlainStatement(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg)
		r.cutEachMessage(cuts["close before reply"], 20, func(c cut, n int) (last bool) {
			// A function that the backend has never read fails the check.
			r.db.Exec(t, fmt.Sprintf("CREATE FUNCTION fresh_%d() RETURNS int LANGUAGE sql RETURN 1", n))
			sql, client := fmt.Sprintf("SELECT fresh_%d()", n), r.dial()
			defer client.Close()
			var carrier atomic.Pointer[faultlink.Link]
			var answered atomic.Bool
			rule, hit := c.at(n)
			r.setRule(func(m faultlink.Message) faultlink.Action {
				switch {
				case m.Dir == faultlink.ToServer && bytes.Contains(m.Body, []byte(sql)): // in a Query, or in a Parse if it shares plans
					carrier.Store(m.Link)
				case m.Link != carrier.Load():
				case answered.Load():
					return rule(m)
				default:
					answered.Store(m.Is(faultlink.ToClient, 'Z'))
				}
				return faultlink.Action{}
			})
			first := client.Do(harness.Query(sql))
			r.setRule(nil)
			if next := client.Do(harness.Query(sql)); first.Failed() || next.Failed() {
				t.Errorf("after a cut at message %d:\n%v\n%v", n, first, next)
			}
			return len(hit) == 0
		})
	})
}
