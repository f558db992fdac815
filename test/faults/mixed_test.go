package faults

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"pgcarpool/internal/testkit/faultlink"
	"pgcarpool/test/harness"
)

// sendMixed starts a row for each of two tables, which leave in one flush on a new backend.
func (r *rig) sendMixed() []*attempt {
	console, first, second := r.console(), r.dial(), r.dial()
	console.Exec(r, "PAUSE")
	attempts := []*attempt{r.send(first, insertPlain), r.send(second, insertKeyed, r.tokens.Add(1))}
	harness.Eventually(r, "the rows to be parked", func() bool { return r.proxy.Metrics(r).Parked() == len(attempts) })
	console.Exec(r, "RESUME")
	return attempts
}

// The flush has a Parse for each statement too, as its backend is new.
func TestMixedFlushCutAtEveryBoundary(t *testing.T) {
	eachCut(t, nil, func(r *rig, c cut) {
		for _, a := range r.sendMixed() {
			r.expect(a, acknowledged)
		}
		for n := 0; ; n++ {
			rule, hit := c.at(n)
			var victim atomic.Pointer[faultlink.Link]
			var failedCheck atomic.Bool
			r.setRule(func(m faultlink.Message) faultlink.Action {
				named := m.Is(faultlink.ToServer, 'P') && m.Body[0] != 0 // a study, which is repeated each minute, names none
				if named && m.Link.IsFlush() && bytes.Contains(m.Body, []byte("INSERT INTO")) {
					victim.CompareAndSwap(nil, m.Link)
				}
				if m.Link != victim.Load() {
					return faultlink.Action{}
				}
				if failsCheck(m) {
					failedCheck.Store(true)
				}
				return rule(m)
			})
			attempts := r.sendMixed()
			if attempts[0].outcome(); len(hit) == 0 {
				r.expect(attempts[0], acknowledged)
				r.expect(attempts[1], acknowledged)
				if n < 10 {
					r.Errorf("a mixed flush had only %d messages %v", n, c.dir)
				}
				return
			}
			link := <-hit
			r.awaitEnd(link)
			if failedCheck.Load() { // the node may know that nothing was stored, so this cut is tried again
				r.expectAll(attempts, acknowledged, uncertain)
				n--
				continue
			}
			for _, a := range attempts {
				r.expect(a, uncertain)
				if slices.ContainsFunc(r.route(a), func(other *faultlink.Link) bool { return other != link }) {
					r.Fatalf("%s was sent again after its link broke", a.token)
				}
			}
		}
	})
}
