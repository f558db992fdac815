package faults

import (
	"slices"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// None of a unit's statements is acknowledged before its commit, and it is not sent again if that is in doubt.
func TestLostUnitIsNotSentAgain(t *testing.T) {
	t.Parallel()
	units := map[string]func(token string) harness.Step{
		"rows": func(token string) harness.Step {
			return harness.Extended("INSERT INTO plain (token) VALUES ($1), ($2) RETURNING id", token, token)
		},
		"statements": func(token string) harness.Step {
			one := harness.Extended(insertPlain, token)
			return slices.Concat(one[:len(one)-1], one)
		},
	}
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		eachOf(t, units, func(t *testing.T, unit func(string) harness.Step) {
			r := newRig(t, pg, harness.OutwaitLocks...)
			client := r.dial()
			harness.Eventually(t, "a merged unit", func() bool {
				r.expect(r.sendStep(client, unit), acknowledged)
				return r.proxy.Metrics(t).Inserts("merged") > 0
			})
			var carriers sync.Map
			rule, _ := faultlink.Once(func(m faultlink.Message) bool {
				if len(tokensIn(m)) > 0 {
					carriers.Store(m.Link, true)
				}
				_, carried := carriers.Load(m.Link)
				return carried && m.Is(faultlink.ToClient, 'Z')
			}, cuts["close before reply"].action)
			r.setRule(rule)
			a := r.sendStep(client, unit)
			if r.expect(a, uncertain); len(a.replies.Rows()) > 0 || len(r.stored()[a.token]) != 2 {
				t.Errorf("stored as %v, and %v", r.stored()[a.token], a)
			}
		})
	})
}
