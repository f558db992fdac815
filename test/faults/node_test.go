package faults

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// pause stops the node's process until resume is called.
func (r *rig) pause() (resume func()) {
	r.proxy.Signal(r, syscall.SIGSTOP)
	return func() { r.proxy.Signal(r, syscall.SIGCONT) }
}

// holdCommitReply freezes the link on which the next insert commits.
func (r *rig) holdCommitReply() <-chan *faultlink.Link {
	rule, hit := faultlink.Once(func(m faultlink.Message) bool { return m.Is(faultlink.ToClient, 'Z') && m.Link.Inserted() },
		faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Freeze})
	r.setRule(rule)
	return hit
}

// The client must see a reset: lib/pq answers an orderly close by resending.
func TestNodeKilledBeforeReadingCommit(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg)
		hit := r.holdCommitReply()
		a := r.send(r.dial(), insertPlain)
		r.awaitLink(hit)
		r.proxy.Kill()
		if r.expect(a, broken); !strings.Contains(a.replies.String(), syscall.ECONNRESET.Error()) {
			t.Errorf("want a reset, but %v", a)
		}
		r.proxy.Start(t)
		r.proxy.AwaitReady(t)
		r.insertMerged(r.dial())
		if copies := len(r.stored()[a.token]); copies != 1 {
			t.Errorf("the committed row is stored %d times", copies)
		}
	})
}

func TestDrainAnswersRowsInFlight(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg, "--max-backends", "8")
		r.insertMerged(r.dial())
		clients := r.dialMany(30)
		resume := r.stallDatabase()
		attempts := r.sendEach(clients)
		harness.Eventually(t, "the rows to be taken", func() bool { return r.proxy.Metrics(t).Parked() == len(clients) })
		r.proxy.Signal(t, syscall.SIGTERM)
		r.awaitUnready()
		resume()
		for _, a := range attempts {
			r.expect(a, acknowledged)
		}
		if code := r.proxy.Wait(t); code != 0 {
			t.Errorf("the node ended with code %d", code)
		}
		r.audit()
	})
}

// lockLimit is about twice the time that docs/promises.md states for a stuck flush's locks.
const lockLimit = 20 * time.Second

const upsert = "INSERT INTO keyed (token, key) VALUES ($1, $2) ON CONFLICT (key) DO UPDATE SET token = excluded.token RETURNING "

// sticking is a point in a flush, after its insert, and what befalls its node there.
type sticking struct {
	dir   faultlink.Direction
	typ   byte
	fault faultlink.Fault
}

var stickings = map[string]sticking{
	"paused before Sync":    {faultlink.ToServer, 'S', faultlink.Freeze},
	"cut off before Sync":   {faultlink.ToServer, 'S', faultlink.Blackhole},
	"paused inside a Bind":  {faultlink.ToServer, 'B', faultlink.Freeze},
	"cut off inside a Bind": {faultlink.ToServer, 'B', faultlink.Blackhole},
	"paused during reply":   {faultlink.ToClient, '2', faultlink.Freeze},
	"cut off during reply":  {faultlink.ToClient, '2', faultlink.Blackhole},
}

// stickFlush leaves a flush of the rig's node stuck while it holds key 1. refused is set if the server gives that flush an error.
func (r *rig) stickFlush(at sticking, refused *atomic.Bool) *attempt {
	returning := "id"
	if at.dir == faultlink.ToClient {
		// The server does not measure an item with a text search. Together they fill every buffer on their way, so the server blocks before its commit.
		returning = strings.Repeat("big || to_tsvector(token)::text,", 8) + "id"
	}
	r.db.Exec(r, "INSERT INTO keyed (key, big) VALUES (1, repeat('x', 6200 << 10))")
	client := r.dial()
	harness.Eventually(r, "the form to be studied", func() bool { // a row that waits too long for that is in no flush
		r.expect(r.send(client, upsert+returning, 4), acknowledged)
		return r.proxy.Metrics(r).Inserts("merged") > 0
	})
	var flush atomic.Pointer[faultlink.Link]
	rule, hit := faultlink.Once(func(m faultlink.Message) bool {
		if len(tokensIn(m)) > 0 && m.Link.IsFlush() {
			flush.Store(m.Link)
			return false
		}
		return m.Link == flush.Load() && m.Is(at.dir, at.typ)
	}, faultlink.Action{Send: faultlink.Half, Then: at.fault})
	r.setRule(func(m faultlink.Message) faultlink.Action {
		if m.Link == flush.Load() && m.Is(faultlink.ToClient, 'E') {
			refused.Store(true)
		}
		return rule(m)
	})
	a := r.send(client, upsert+returning, 1)
	r.awaitLink(hit)
	r.pause()
	r.awaitBackends(1, "backend_xid IS NOT NULL AND wait_event_type = 'Client'")
	return a
}

// A flush gets stuck while it holds a key that another node's client needs.
func TestStuckFlushReleasesItsLocks(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		eachOf(t, stickings, func(t *testing.T, at sticking) {
			r := newRig(t, pg)
			other := r.db.Via(harness.StartProxy(t, r.db.URL()).Addr)
			// The server may end the stuck flush within seconds, so the other node gets its plan and backends first.
			waiter := other.Dial(t)
			r.expect(r.send(waiter, upsert+"id", 3), acknowledged)
			waiter.MustQuery(t, "SELECT count(*) FROM plain")
			var refused atomic.Bool
			stuck := r.stickFlush(at, &refused)
			start := time.Now()
			blocked := r.send(waiter, upsert+"id", 1)
			r.awaitBackends(1, "wait_event_type = 'Lock' AND starts_with(query, 'INSERT INTO keyed')") // its client's own text, so alone
			r.expect(r.send(other.Dial(t), upsert+"id", 2), acknowledged)

			r.expect(blocked, acknowledged)
			took := time.Since(start)
			t.Logf("the key was free after %v", took.Round(100*time.Millisecond))
			if took > lockLimit {
				t.Errorf("that is more than %v", lockLimit)
			}
			// If the server has timed the stuck statement out and said so, its row may have been sent again after the other.
			resent := refused.Load() && len(r.route(stuck)) > 1
			if got := r.db.Value(t, "SELECT token FROM keyed WHERE key = 1"); got != blocked.token && (!resent || got != stuck.token) {
				t.Errorf("the key holds %s, want the later %s", got, blocked.token)
			}
		})
	})
}

func TestStuckFlushIsEndedForAClientWhoseRoleMayNotSignalIt(t *testing.T) {
	waitBehindStuckFlush(t, "SET ROLE pg_read_all_data")
}

func TestStuckFlushIsEndedForAClientWithAnotherSessionUser(t *testing.T) {
	waitBehindStuckFlush(t, "SET SESSION AUTHORIZATION pg_monitor; SET ROLE pg_read_all_stats")
}

func waitBehindStuckFlush(t *testing.T, becomeAnother string) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg)
		waiter := r.db.Via(harness.StartProxy(t, r.db.URL()).Addr).Dial(t)
		waiter.MustQuery(t, "GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO PUBLIC")
		waiter.MustQuery(t, becomeAnother)
		r.expect(r.send(waiter, upsert+"id", 3), acknowledged)
		r.stickFlush(stickings["paused before Sync"], new(atomic.Bool))
		r.expect(r.send(waiter, upsert+"id", 1), acknowledged)
	})
}
