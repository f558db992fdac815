package faults

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// cut is a way to break a link at some message of one direction.
type cut struct {
	dir    faultlink.Direction
	action faultlink.Action
}

var cuts = map[string]cut{
	"close before request": {faultlink.ToServer, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Cut}},
	"close inside request": {faultlink.ToServer, faultlink.Action{Send: faultlink.Half, Then: faultlink.Cut}},
	"close after request":  {faultlink.ToServer, faultlink.Action{Send: faultlink.Whole, Then: faultlink.Cut}},
	"reset after request":  {faultlink.ToServer, faultlink.Action{Send: faultlink.Whole, Then: faultlink.Reset}},
	"close before reply":   {faultlink.ToClient, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Cut}},
	"close inside reply":   {faultlink.ToClient, faultlink.Action{Send: faultlink.Half, Then: faultlink.Cut}},
	"reset before reply":   {faultlink.ToClient, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Reset}},
}

func eachCut(t *testing.T, flags []string, test func(*rig, cut)) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		eachOf(t, cuts, func(t *testing.T, c cut) {
			r := newRig(t, pg, flags...)
			test(r, c)
			r.audit()
		})
	})
}

// at returns a rule that cuts at the nth message it is shown, counting from 0.
func (c cut) at(n int) (faultlink.Rule, <-chan *faultlink.Link) {
	var seen atomic.Int64
	return faultlink.Once(func(m faultlink.Message) bool { return m.Dir == c.dir && seen.Add(1) > int64(n) }, c.action)
}

// cutEachMessage breaks one flush at each of its messages, of which it must have at least so many.
func (r *rig) cutEachMessage(c cut, atLeast int, cutAt func(c cut, n int) (last bool)) {
	n := 0
	for !cutAt(c, n) {
		n++
	}
	if n+1 < atLeast {
		r.Errorf("the flush had only %d messages %v", n+1, c.dir)
	}
}

func (r *rig) expectLastSentOn(a *attempt, link *faultlink.Link) {
	r.Helper()
	if route := r.route(a); route[len(route)-1] != link {
		r.Fatalf("%s was sent again after its link broke", a.token)
	}
}

// The rows of a flush whose link breaks are uncertain and never sent again.
// Rows that were parked, or in another flush, succeed.
func TestFlushCutAtEveryBoundary(t *testing.T) {
	eachCut(t, harness.OutwaitLocks, func(r *rig, c cut) { r.cutEachMessage(c, 5, r.cutSharedFlush) })
}

// cutSharedFlush breaks a flush of several rows at its nth message, or at its
// last if it has fewer, and reports whether that was the last.
func (r *rig) cutSharedFlush(c cut, n int) (last bool) {
	harness.Eventually(r, "a cut of a flush that does not give up", func() bool {
		var stale bool
		last, stale = r.cutNextSharedFlush(c, n)
		return !stale
	})
	return last
}

// givesUp reports whether m is the error with which a flush notices an automatic ANALYZE.
func givesUp(m faultlink.Message) bool {
	return m.Is(faultlink.ToClient, 'E') && bytes.Contains(m.Body, []byte("the table changed or was analyzed"))
}

// cutNextSharedFlush also reports whether the flush had given up by itself.
func (r *rig) cutNextSharedFlush(c cut, n int) (last, stale bool) {
	var victim atomic.Pointer[faultlink.Link]
	var seen atomic.Int64
	var wasLast, gaveUp atomic.Bool
	var victims atomic.Pointer[[]string]
	rule, hit := faultlink.Once(func(m faultlink.Message) bool {
		if m.Link != victim.Load() || m.Dir != c.dir {
			return false
		}
		wasLast.Store(m.Is(faultlink.ToServer, 'S') || m.Is(faultlink.ToClient, 'Z'))
		return seen.Add(1) > int64(n) || wasLast.Load()
	}, c.action)
	r.setRule(func(m faultlink.Message) faultlink.Action {
		switch tokens := tokensIn(m); {
		case len(tokens) == 1:
			return faultlink.Action{Stall: 10 * time.Millisecond} // rows gather behind it
		case len(tokens) > 1 && victim.CompareAndSwap(nil, m.Link):
			victims.Store(&tokens)
		case m.Link == victim.Load() && givesUp(m):
			gaveUp.Store(true)
		}
		return rule(m)
	})

	harness.Eventually(r, "a flush of several rows", func() bool {
		for _, a := range r.sendMany(8) {
			a.outcome()
			if tokens := victims.Load(); tokens == nil || !slices.Contains(*tokens, a.token) {
				r.expect(a, acknowledged)
			} else if gaveUp.Load() { // if the node has read that error, it knows that the row is not stored
				r.expect(a, uncertain, acknowledged)
			} else {
				r.expect(a, uncertain)
				r.expectLastSentOn(a, victim.Load())
			}
			a.client.Close()
		}
		return len(hit) > 0
	})
	r.awaitEnd(victim.Load())
	r.awaitBackends(0, fmt.Sprint("pid = ", victim.Load().PID()))
	if c.dir == faultlink.ToClient && !gaveUp.Load() {
		// Sync had arrived, so this is the case in which a retry would duplicate.
		stored := r.stored()
		for _, token := range *victims.Load() {
			if len(stored[token]) == 0 {
				r.Fatalf("%s is not stored, though its whole flush reached the server", token)
			}
		}
	}
	return wasLast.Load(), gaveUp.Load()
}

func TestReplayCutAtEveryBoundary(t *testing.T) {
	eachCut(t, nil, func(r *rig, c cut) {
		r.study(insertTimed)
		for name, send := range lonePaths {
			doubted := 0
			for n := 0; ; n++ {
				rule, hit := c.at(n)
				a := send(r, r.dial(), rule)
				if a.outcome(); len(hit) == 0 {
					r.expect(a, acknowledged)
					break
				}
				// A cut may fall on the node's housekeeping after the commit.
				r.expect(a, uncertain, acknowledged)
				r.expectLastSentOn(a, <-hit)
				if a.outcome() == uncertain {
					doubted++
				}
			}
			if doubted < 3 {
				r.Errorf("only %d cuts left a row uncertain that ran %s", doubted, name)
			}
		}
	})
}

// A backend that has not seen a named statement is asked about it before the
// replay's row is sent. If the link breaks there, the row cannot be uncertain.
func TestReplayCutBeforeItsRow(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg)
		client := r.dial()
		if replies := client.Do(harness.Step{harness.Parse("named", insertEnding), harness.Sync()}); replies.Failed() {
			t.Fatal(replies)
		}
		r.console().Exec(t, "PAUSE", "RESUME") // if the node was slow to describe it, a backend has seen it
		rule, hit := faultlink.Once(func(m faultlink.Message) bool {
			return m.Is(faultlink.ToServer, 'P') && !m.Link.IsFlush() && bytes.Contains(m.Body, []byte(insertEnding))
		}, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Cut})
		r.setRule(rule)
		a := r.sendStep(client, func(token string) harness.Step {
			return harness.Step{harness.Bind("named", token), harness.Execute(0), harness.Sync()}
		})
		link := r.awaitLink(hit)
		if r.awaitEnd(link); !slices.Contains(r.route(a), link) {
			r.expect(a, failed)
		}
		r.audit()
	})
}

// A shape's first row needs catalog look-ups and prepared statements. Wherever
// those break, the row has not been sent, so it cannot be uncertain.
func TestFirstRowCutAtEveryBoundary(t *testing.T) {
	eachCut(t, nil, func(r *rig, c cut) {
		for n := 0; ; n++ {
			client := r.dial()
			rule, hit := c.at(n)
			r.setRule(func(m faultlink.Message) faultlink.Action {
				if m.Link.PID() == 0 || !m.Link.IsFlush() {
					return faultlink.Action{} // still logging in, or on other business
				}
				return rule(m)
			})
			a := r.send(client, fmt.Sprint(insertPlain, " AS new_shape_", n))
			a.outcome()
			r.setRule(nil)
			if len(hit) == 0 {
				r.expect(a, acknowledged)
				r.Logf("cut at %d boundaries", n)
				return
			}
			link := <-hit
			r.awaitEnd(link)
			// A reset keeps the relay from reading the rest of what was sent.
			if slices.Contains(r.route(a), link) || c.action.Then == faultlink.Reset {
				r.expect(a, acknowledged, failed, uncertain)
			} else {
				r.expect(a, acknowledged, failed)
			}
			client.Close()
		}
	})
}

// Every flush backend breaks while a crowd is parked behind them.
func TestParkedRowsOutliveTheirBackends(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg, "--max-backends", "8")
		r.awaitMerging(r.dial())
		harness.Eventually(t, "a row that is parked when the backends break", func() bool { return r.cutBehindCrowd() > 0 })
		r.audit()
	})
}

// cutBehindCrowd breaks every link while flushes wait for their replies, and returns how many rows had not been sent.
func (r *rig) cutBehindCrowd() (parked int) {
	clients := r.dialMany(24)
	var frozen atomic.Bool
	r.setRule(func(m faultlink.Message) faultlink.Action {
		if m.Is(faultlink.ToClient, 'Z') && m.Link.Inserted() {
			frozen.Store(true)
			return faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Freeze}
		}
		return faultlink.Action{}
	})
	var attempts []*attempt
	for _, client := range clients { // one at a time, so that the first few take every backend that they can get
		attempts = append(attempts, r.send(client, insertPlain))
		harness.Eventually(r, "the row to be taken", func() bool { return frozen.Load() && r.proxy.Metrics(r).Parked() == len(attempts) })
	}
	r.setRule(nil)
	held := r.relay.Links()
	for _, link := range held {
		link.Cut()
	}
	for _, link := range held {
		r.awaitEnd(link)
	}
	for _, a := range attempts {
		a.outcome()
		if route := r.route(a); len(route) > 0 && slices.Contains(held, route[0]) {
			r.expect(a, uncertain, acknowledged)
			r.expectLastSentOn(a, route[0])
		} else {
			r.expect(a, acknowledged)
			parked++
		}
		a.client.Close()
	}
	return parked
}

// A backend that ended while idle must not make the next row uncertain.
func TestIdleBackendsTerminated(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg)
		client := r.dial()
		for range 5 {
			r.insertMerged(client)
			for _, send := range lonePaths {
				r.expect(send(r, client, nil), acknowledged)
			}
			r.db.Exec(t, `SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity
				WHERE datname = current_database() AND pid <> pg_backend_pid()`)
		}
		r.audit()
	})
}
