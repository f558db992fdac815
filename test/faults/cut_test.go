package faults

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgcarpool/internal/relay"
	"pgcarpool/test/harness"
)

// cut is a way to break a link at some message of one direction.
type cut struct {
	dir    relay.Direction
	action relay.Action
}

var cuts = map[string]cut{
	"close before request": {relay.ToServer, relay.Action{Send: relay.Nothing, Then: relay.Cut}},
	"close inside request": {relay.ToServer, relay.Action{Send: relay.Half, Then: relay.Cut}},
	"close after request":  {relay.ToServer, relay.Action{Send: relay.Whole, Then: relay.Cut}},
	"reset after request":  {relay.ToServer, relay.Action{Send: relay.Whole, Then: relay.Reset}},
	"close before reply":   {relay.ToClient, relay.Action{Send: relay.Nothing, Then: relay.Cut}},
	"close inside reply":   {relay.ToClient, relay.Action{Send: relay.Half, Then: relay.Cut}},
	"reset before reply":   {relay.ToClient, relay.Action{Send: relay.Nothing, Then: relay.Reset}},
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
func (c cut) at(n int) (relay.Rule, <-chan *relay.Link) {
	var seen atomic.Int64
	return relay.Once(func(m relay.Message) bool { return m.Dir == c.dir && seen.Add(1) > int64(n) }, c.action)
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

func (r *rig) expectLastSentOn(a *attempt, link *relay.Link) {
	r.Helper()
	if route := r.route(a); route[len(route)-1] != link {
		r.Fatalf("%s was sent again after its link broke", a.token)
	}
}

// The rows of a flush whose link breaks are uncertain and never sent again.
// Rows that were parked, or in another flush, succeed.
func TestFlushCutAtEveryBoundary(t *testing.T) {
	eachCut(t, nil, func(r *rig, c cut) { r.cutEachMessage(c, 5, r.cutSharedFlush) })
}

// cutSharedFlush breaks a flush of several rows at its nth message, or at its
// last if it has fewer, and reports whether that was the last.
func (r *rig) cutSharedFlush(c cut, n int) (last bool) {
	harness.Eventually(r, "a cut of a flush that passes its check", func() bool {
		var stale bool
		last, stale = r.cutNextSharedFlush(c, n)
		return !stale
	})
	return last
}

// cutNextSharedFlush also reports whether the server had rolled the flush back, as it does after an automatic ANALYZE.
func (r *rig) cutNextSharedFlush(c cut, n int) (last, stale bool) {
	var victim atomic.Pointer[relay.Link]
	var seen atomic.Int64
	var wasLast, failedCheck atomic.Bool
	var victims atomic.Pointer[[]string]
	rule, hit := relay.Once(func(m relay.Message) bool {
		if m.Link != victim.Load() || m.Dir != c.dir {
			return false
		}
		wasLast.Store(m.Is(relay.ToServer, 'S') || m.Is(relay.ToClient, 'Z'))
		return seen.Add(1) > int64(n) || wasLast.Load()
	}, c.action)
	r.setRule(func(m relay.Message) relay.Action {
		switch tokens := tokensIn(m); {
		case len(tokens) == 1:
			return relay.Action{Stall: 10 * time.Millisecond} // rows gather behind it
		case len(tokens) > 1 && victim.CompareAndSwap(nil, m.Link):
			victims.Store(&tokens)
		case m.Link == victim.Load() && m.Is(relay.ToClient, 'E') && bytes.Contains(m.Body, []byte("the table changed or was analyzed")):
			failedCheck.Store(true)
		}
		return rule(m)
	})

	harness.Eventually(r, "a flush of several rows", func() bool {
		for _, a := range r.sendMany(8) {
			a.outcome()
			if tokens := victims.Load(); tokens == nil || !slices.Contains(*tokens, a.token) {
				r.expect(a, acknowledged)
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
	if c.dir == relay.ToClient && !failedCheck.Load() {
		// Sync had arrived, so this is the case in which a retry would duplicate.
		stored := r.stored()
		for _, token := range *victims.Load() {
			if len(stored[token]) == 0 {
				r.Fatalf("%s is not stored, though its whole flush reached the server", token)
			}
		}
	}
	return wasLast.Load(), failedCheck.Load()
}

func TestReplayCutAtEveryBoundary(t *testing.T) {
	eachCut(t, nil, func(r *rig, c cut) {
		doubted := 0
		for n := 0; ; n++ {
			rule, hit := c.at(n)
			a := r.sendReplayed(r.dial(), rule)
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
			r.Errorf("only %d cuts left a replay uncertain", doubted)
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
		if replies := client.Do(harness.Step{harness.Parse("named", insertKeyed), harness.Sync()}); replies.Failed() {
			t.Fatal(replies)
		}
		r.console().Exec(t, "PAUSE", "RESUME") // if the node was slow to describe it, a backend has seen it
		rule, hit := relay.Once(func(m relay.Message) bool {
			return m.Is(relay.ToServer, 'P') && !m.Link.IsFlush() && bytes.Contains(m.Body, []byte(insertKeyed))
		}, relay.Action{Send: relay.Nothing, Then: relay.Cut})
		r.setRule(rule)
		a := r.sendStep(client, func(token string) harness.Step {
			return harness.Step{harness.Bind("named", token, nil), harness.Execute(0), harness.Sync()}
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
			r.setRule(func(m relay.Message) relay.Action {
				if m.Link.PID() == 0 || !m.Link.IsFlush() {
					return relay.Action{} // still logging in, or on other business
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
			if slices.Contains(r.route(a), link) || c.action.Then == relay.Reset {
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
		r.insertMerged(r.dial())
		r.setRule(func(m relay.Message) relay.Action {
			if m.Is(relay.ToClient, 'Z') && m.Link.Inserted() {
				return relay.Action{Send: relay.Nothing, Then: relay.Freeze}
			}
			return relay.Action{}
		})
		// One row at a time, until a row finds no backend free.
		var attempts []*attempt
		for range 24 {
			attempts = append(attempts, r.sendMany(1)...)
			time.Sleep(20 * time.Millisecond)
		}
		held := r.relay.Links()
		r.setRule(nil)
		r.relay.CutAll()
		for _, link := range held {
			r.awaitEnd(link)
		}

		parked := 0
		for _, a := range attempts {
			a.outcome()
			if route := r.route(a); len(route) > 0 && slices.Contains(held, route[0]) {
				r.expect(a, uncertain, acknowledged)
				continue
			}
			r.expect(a, acknowledged)
			parked++
		}
		if parked == 0 {
			t.Error("no row was parked when the backends broke")
		}
		r.audit()
	})
}

// A backend that ended while idle must not make the next row uncertain.
func TestIdleBackendsTerminated(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg)
		client := r.dial()
		for range 5 {
			r.insertMerged(client)
			r.expect(r.sendReplayed(client, nil), acknowledged)
			r.db.Exec(t, `SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity
				WHERE datname = current_database() AND pid <> pg_backend_pid()`)
		}
		r.audit()
	})
}
