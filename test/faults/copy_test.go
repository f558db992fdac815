package faults

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A large batch goes as COPY, in two rounds of one transaction. The first draws
// IDs and ends in a Flush message; the second carries the rows and the Sync.

// oneFlight leaves a shape a single flush backend, behind which a large batch gathers.
var oneFlight = []string{"--max-backends", "8"}

func endsFirstRound(m faultlink.Message) bool {
	return m.Is(faultlink.ToServer, 'H') && m.Link.IsFlush()
}

// sendLargeBatch parks enough rows for a COPY, and then lets them go under a rule.
func (r *rig) sendLargeBatch(rule faultlink.Rule) []*attempt {
	const rows = 200
	clients := r.dialMany(rows) // first, or slow logins could outlast the held flush
	gathered := make(chan struct{})
	release := sync.OnceFunc(func() { close(gathered) })
	defer release()
	var held atomic.Bool
	r.setRule(func(m faultlink.Message) faultlink.Action {
		if m.Link.IsFlush() {
			held.Store(true)
			<-gathered
		}
		return rule(m)
	})
	attempts := r.sendEach(clients[:1]) // alone, or its flush could take so many that too few are left
	harness.Eventually(r, "the first row's flush", held.Load)
	attempts = append(attempts, r.sendEach(clients[1:])...)
	harness.Eventually(r, "the rows to be parked", func() bool { return r.proxy.Metrics(r).Parked() == rows })
	return attempts
}

// A break in the first round costs nothing. One in the second leaves the copied rows uncertain.
func TestCopyCutAtEveryBoundary(t *testing.T) {
	eachCut(t, oneFlight, func(r *rig, c cut) {
		r.insertMerged(r.dial())
		r.cutEachMessage(c, 8, r.cutCopy)
	})
}

// cutCopy breaks a COPY at its nth message from the end of the first round's
// request, and reports whether that was its last. A run of data rows counts once.
func (r *rig) cutCopy(c cut, n int) (last bool) {
	var victim atomic.Pointer[faultlink.Link]
	var seen, previous atomic.Int64
	var wasLast, secondRound, rowsSent, gaveUp atomic.Bool
	rule, hit := faultlink.Once(func(m faultlink.Message) bool {
		if m.Link != victim.Load() || m.Dir != c.dir || (previous.Swap(int64(m.Type)) == 'D' && m.Type == 'D') {
			return false
		}
		wasLast.Store(m.Is(faultlink.ToServer, 'S') || m.Is(faultlink.ToClient, 'Z'))
		return seen.Add(1) > int64(n) || wasLast.Load() // a backend that has more prepared needs fewer messages
	}, c.action)
	var copied sync.Map
	watch := func(m faultlink.Message) faultlink.Action {
		if endsFirstRound(m) {
			victim.CompareAndSwap(nil, m.Link)
		} else if m.Link == victim.Load() && m.Dir == faultlink.ToServer {
			secondRound.Store(true)
			for _, token := range tokensIn(m) {
				copied.Store(token, true)
				rowsSent.Store(true)
			}
		}
		// On a busy machine the first round can be too late for the second.
		late := m.Is(faultlink.ToServer, 'S') && !rowsSent.Load()
		if m.Link == victim.Load() && (givesUp(m) || late) {
			gaveUp.Store(true)
		}
		return rule(m)
	}

	harness.Eventually(r, "a COPY", func() bool {
		attempts := r.sendLargeBatch(watch)
		for _, a := range attempts {
			a.outcome()
		}
		if len(hit) > 0 {
			r.awaitEnd(victim.Load())
		}
		for _, a := range attempts {
			switch _, sent := copied.Load(a.token); {
			case gaveUp.Load(): // the node may know that nothing was stored, and the cut is tried again
				r.expect(a, acknowledged, uncertain)
			case sent:
				r.expect(a, uncertain)
				r.expectLastSentOn(a, victim.Load())
			case c.action.Then == faultlink.Reset && secondRound.Load(): // the relay may not have read the rows
				r.expect(a, acknowledged, uncertain)
			default:
				r.expect(a, acknowledged)
			}
			a.client.Close()
		}
		return len(hit) > 0
	})
	if gaveUp.Load() {
		return r.cutCopy(c, n)
	}
	return wasLast.Load()
}

// Between its rounds a COPY holds no keys, only a lock on its table that DDL waits for.
func TestNodePausedBetweenRoundsOfCopy(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg, oneFlight...)
		other := r.db.Via(harness.StartProxy(t, r.db.URL()).Addr)
		r.insertMerged(r.dial())
		rule, hit := faultlink.Once(endsFirstRound, faultlink.Action{Then: faultlink.Freeze})
		attempts := r.sendLargeBatch(rule)
		link := r.awaitFreeze(hit)
		resumeNode, start := r.pause(), time.Now()
		resume := sync.OnceFunc(func() {
			link.Resume()
			resumeNode()
		})
		r.awaitBackends(1, "xact_start IS NOT NULL AND wait_event = 'ClientRead'")

		r.expect(r.send(other.Dial(t), insertPlain), acknowledged)
		if pg.Install.Major < 17 { // nothing ends the transaction there
			resume()
		}
		r.db.Dial(t).MustQuery(t, "ALTER TABLE plain ALTER id SET INCREMENT BY 2, ALTER token SET STATISTICS 10")
		if took := time.Since(start); took > lockLimit {
			t.Errorf("DDL waited for %v", took)
		}
		resume()
		for _, a := range attempts {
			r.expect(a, acknowledged)
		}
		r.audit()
	})
}
