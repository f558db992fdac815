package sessions

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// leakProbe shows the state that the scripts leave in their own sessions.
const leakProbe = `SELECT current_user, session_user, current_setting('app.secret', true), current_setting('TimeZone'),
	current_setting('search_path'), current_setting('work_mem'), current_setting('statement_timeout'),
	current_setting('DateStyle'), current_setting('client_encoding'), current_setting('application_name'),
	current_setting('transaction_isolation'), current_setting('transaction_read_only'), to_regclass('scratch'),
	coalesce(current_setting('app.computed', true), ''),
	(SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()),
	(SELECT count(*) FROM pg_cursors WHERE is_holdable), (SELECT count(*) FROM pg_listening_channels())`

// bystanders holds what each client of the crowd sets. Those that set nothing are the likeliest to be given
// the backend that a script has just used.
var bystanders = []string{
	"", "", "",
	"SET TIME ZONE 'America/Lima'; SET work_mem = '3MB'",
	"SET ROLE other; SET application_name = 'bystander'",
	"SET crowd.mark = 'theirs'",
}

// crowd is clients that use every backend in turn, leave state of their own, and fail the test if they ever
// see state that is not theirs.
type crowd struct {
	rounds  atomic.Int64
	stopped atomic.Bool
	gate    sync.RWMutex // held for reading during each round
}

func startCrowd(t *testing.T, s *stage) *crowd {
	c := new(crowd)
	var running sync.WaitGroup
	var members []*bystander
	direct := s.direct.Dial(t) // plays each of them in turn
	defer direct.Close()
	for i, settings := range bystanders {
		p := pair{direct, s.proxied.Dial(t)}
		if !maps.Equal(p.direct.Params, p.proxied.Params) {
			t.Fatalf("a bystander's parameters at login are %v, and directly %v", p.proxied.Params, p.direct.Params)
		}
		setup := []harness.Step{harness.Query(settings), {harness.Parse("s", fmt.Sprint("SELECT ", i)), harness.Sync()}}
		s.same(t, "a bystander's setup", p.direct.Do(setup...), p.proxied.Do(setup...))
		members = append(members, &bystander{p.proxied, fmt.Sprint(i), p.direct.MustQuery(t, leakProbe)})
		direct.MustQuery(t, "DISCARD ALL")
	}
	for _, b := range members {
		running.Go(func() {
			for !c.stopped.Load() {
				c.gate.RLock()
				err := b.round()
				c.gate.RUnlock()
				if c.rounds.Add(1); err != nil {
					t.Errorf("bystander %s: %v", b.tag, err)
					c.stopped.Store(true)
				}
			}
		})
	}
	t.Cleanup(func() {
		c.stopped.Store(true)
		running.Wait()
	})
	return c
}

// shuffle waits until the crowd has had the backends.
func (c *crowd) shuffle(t *testing.T) {
	t.Helper()
	goal := c.rounds.Load() + int64(len(bystanders))
	harness.Eventually(t, "the crowd to make progress", func() bool { return c.rounds.Load() >= goal || c.stopped.Load() })
	if c.stopped.Load() {
		t.FailNow()
	}
}

// hush runs f while the crowd waits, so that the proxy's counters are f's alone. c may be nil.
func (c *crowd) hush(f func()) {
	if c != nil {
		c.gate.Lock()
		defer c.gate.Unlock()
	}
	f()
}

type bystander struct {
	*harness.Client
	tag   string
	state []string // what leakProbe shows on a direct connection
}

func (b *bystander) round() error {
	insert := harness.Extended("INSERT INTO crowd (owner) VALUES ($1) RETURNING id", b.tag)
	lastval, tag := harness.Query("SELECT lastval()"), []string{b.tag}
	if err := b.expect(b.state, harness.Query(leakProbe)); err != nil {
		return err
	}
	if err := b.expect(tag, harness.Step{harness.Bind("s"), harness.Execute(0), harness.Sync()}); err != nil {
		return err
	}
	if err := b.expect(tag, harness.Step{harness.Parse("", "SELECT 0 + "+b.tag), harness.Sync()},
		harness.Step{harness.Bind(""), harness.Execute(0), harness.Sync()}); err != nil {
		return err
	}
	if err := b.expect(b.Do(insert).Rows(), lastval); err != nil {
		return err
	}
	// A transaction keeps a backend for several round trips, and leaves a sequence's value on it.
	return b.expect(b.Do(harness.Query("BEGIN"), insert).Rows(), harness.Query("COMMIT"), lastval)
}

// expect runs the steps, and demands these rows and no notification.
func (b *bystander) expect(rows []string, steps ...harness.Step) error {
	replies := b.Do(steps...)
	if replies.Failed() || !slices.Equal(replies.Rows(), rows) || replies.Lines("NotificationResponse") != nil {
		return fmt.Errorf("%.200v: want rows %q, got:\n%v", fmt.Sprint(steps), rows, replies)
	}
	return nil
}
