package faults

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"pgcarpool/internal/localpg"
	"pgcarpool/internal/relay"
	"pgcarpool/test/harness"
)

// On a node that keeps so few plans every form is rare, so rows go in mixed batches.
var mixing = []string{"--max-insert-forms", "31"}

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
	eachCut(t, mixing, func(r *rig, c cut) {
		for _, a := range r.sendMixed() {
			r.expect(a, acknowledged)
		}
		for n := 0; ; n++ {
			rule, hit := c.at(n)
			var victim atomic.Pointer[relay.Link]
			r.setRule(func(m relay.Message) relay.Action {
				named := m.Is(relay.ToServer, 'P') && m.Body[0] != 0 // a study, which is repeated each minute, names none
				if named && m.Link.IsFlush() && bytes.Contains(m.Body, []byte("insert into")) {
					victim.CompareAndSwap(nil, m.Link)
				}
				if m.Link != victim.Load() {
					return relay.Action{}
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
			for _, a := range attempts {
				r.expect(a, uncertain)
				if slices.ContainsFunc(r.route(a), func(other *relay.Link) bool { return other != link }) {
					r.Fatalf("%s was sent again after its link broke", a.token)
				}
			}
		}
	})
}

func TestMixedRowSurvivesCrashWithAsynchronousCommit(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		r := newRig(t, harness.StartPostgres(t, localpg.Options{Install: install, Settings: lazyWAL("off")}), mixing...)
		r.db.Exec(t, "CHECKPOINT")
		harness.Eventually(t, "a crash that loses an asynchronous commit", func() bool { return r.crashAfter(paths["merged"], false) })
		if m := r.proxy.Metrics(t); m.Inserts("replayed")+m.Inserts("passed") > 0 {
			t.Error("the row was not in a flush")
		}
	})
}

func TestMixedReplicationWarningIsUncertain(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		r := newRig(t, harness.StartPostgres(t, localpg.Options{Install: install, Settings: waitsForStandby}), mixing...)
		for _, interrupt := range []string{"pg_cancel_backend", "pg_terminate_backend"} {
			a := r.send(r.via().With("synchronous_commit", "on").With("client_min_messages", "error").Dial(t), insertPlain)
			r.awaitBackends(1, "wait_event = 'SyncRep' AND application_name = 'pgcarpool flush'")
			r.db.Exec(t, "SELECT "+interrupt+"(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
			r.expect(a, uncertain)
		}
		r.audit()
	})
}
