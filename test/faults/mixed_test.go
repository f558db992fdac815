package faults

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// sendMixed parks a row for each of two tables, and lets them go to a new backend.
func (r *rig) sendMixed() []*attempt {
	console, first, second := r.console(), r.dial(), r.dial()
	console.Exec(r, "PAUSE")
	attempts := []*attempt{r.send(first, insertPlain), r.send(second, insertKeyed, r.tokens.Add(1))}
	harness.Eventually(r, "the rows to be parked", func() bool { return r.proxy.Metrics(r).Parked() == len(attempts) })
	console.Exec(r, "RESUME")
	return attempts
}

// renewNode restarts the node, and has it study both of sendMixed's forms. A node cuts its batches smaller after a slow
// flush, which a busy machine can cause at any time. One that has timed none takes all that is parked.
func (r *rig) renewNode() {
	r.setRule(nil)
	r.proxy.Kill()
	r.proxy.Start(r)
	r.proxy.AwaitReady(r)
	r.study(insertPlain, insertKeyed)
}

// watchedFlush is what a relay sees of the next flush.
type watchedFlush struct {
	mu     sync.Mutex
	link   *faultlink.Link
	tokens []string
	ended  [2]bool // in each direction
	gaveUp bool
}

// has notes m, and reports whether it is part of the flush.
func (f *watchedFlush) has(m faultlink.Message) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	named := m.Is(faultlink.ToServer, 'P') && m.Body[0] != 0 // a study, which is repeated each minute, names none
	if f.link == nil && named && m.Link.IsFlush() && bytes.Contains(m.Body, []byte("INSERT INTO")) {
		f.link = m.Link
	}
	if m.Link != f.link || f.ended[m.Dir] {
		return false
	}
	f.ended[m.Dir] = m.Is(faultlink.ToServer, 'S') || m.Is(faultlink.ToClient, 'Z')
	f.tokens, f.gaveUp = append(f.tokens, tokensIn(m)...), f.gaveUp || givesUp(m)
	return true
}

// The flush has a Parse for each statement too, as its backend is new.
func TestMixedFlushCutAtEveryBoundary(t *testing.T) {
	eachCut(t, nil, func(r *rig, c cut) {
		r.renewNode()
		r.cutEachMessage(c, 11, func(c cut, n int) (past bool) {
			harness.Eventually(r, "a cut of a flush that has both rows and does not give up", func() (counts bool) {
				if past, counts = r.cutMixedFlush(c, n); !counts {
					r.renewNode()
				}
				return counts
			})
			return past
		})
	})
}

// cutMixedFlush breaks the next flush at its nth message, and checks both rows whether or not they were in it.
// It reports whether n is past the flush's end, and whether the flush was the one that the test is about.
func (r *rig) cutMixedFlush(c cut, n int) (past, counts bool) {
	var flush watchedFlush
	rule, hit := c.at(n)
	r.setRule(func(m faultlink.Message) faultlink.Action {
		if flush.has(m) {
			return rule(m)
		}
		return faultlink.Action{}
	})
	attempts := r.sendMixed()
	for _, a := range attempts {
		a.outcome()
	}
	if past = len(hit) == 0; !past {
		r.awaitEnd(<-hit)
	}
	flush.mu.Lock()
	link, tokens, gaveUp := flush.link, slices.Clone(flush.tokens), flush.gaveUp
	flush.mu.Unlock()

	counts = !gaveUp
	for _, a := range attempts {
		inFlush := slices.Contains(tokens, a.token)
		switch counts = counts && inFlush; {
		case past || !inFlush:
			r.expect(a, acknowledged)
		case gaveUp: // the node may know that nothing was stored
			r.expect(a, acknowledged, uncertain)
		default:
			r.expect(a, uncertain)
			if slices.ContainsFunc(r.route(a), func(other *faultlink.Link) bool { return other != link }) {
				r.Fatalf("%s was sent again after its link broke", a.token)
			}
		}
		a.client.Close()
	}
	return past, counts
}
