//go:build drivers

package drivers

import (
	"bytes"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A trigger that reads now() makes the table's inserts pass through.
const trigger = `
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM now(); RETURN NEW; END';
CREATE TRIGGER keep BEFORE INSERT ON history FOR EACH ROW EXECUTE FUNCTION keep()`

var autocommitSetups = slices.DeleteFunc(slices.Clone(setups), func(s setup) bool { return s.inTransaction })

// TestLostReplyIsNotResent cuts the backend's link after an insert has committed.
func TestLostReplyIsNotResent(t *testing.T) {
	pg := startServer(t, harness.Installs(t)[0])
	ways := []struct {
		name   string
		schema []string
		warmUp bool
		merged bool
	}{
		{name: "first insert", merged: true},
		{name: "steady state", merged: true, warmUp: true},
		{name: "passed through", schema: []string{trigger}, warmUp: true},
	}
	for _, way := range ways {
		t.Run(way.name, func(t *testing.T) {
			eachSetup(t, autocommitSetups, func(t *testing.T, s setup, sslmode string) {
				site := startSite(t, pg, sslmode, way.schema...)
				c := startClient(t, s, site.proxied)
				if way.warmUp {
					site.warmUp(t, c)
				}
				doubtful, link := site.commitUnanswered(t, c)
				link.Cut()

				if got := c.receive(t); got.state != "08007" {
					t.Errorf("the application got %+v, want SQLSTATE 08007", got)
				}
				site.requireRecovery(t, c)
				site.requireCopies(t, doubtful, 1)
				if link.IsFlush() != way.merged {
					t.Errorf("the row went over the backend of %q", link.Application())
				}
			})
		})
	}
}

// TestKilledNodeIsNotResent kills the node after an insert has committed.
func TestKilledNodeIsNotResent(t *testing.T) {
	pg := startServer(t, harness.Installs(t)[0])
	eachSetup(t, autocommitSetups, func(t *testing.T, s setup, sslmode string) {
		site := startSite(t, pg, sslmode)
		c := startClient(t, s, site.proxied)
		site.warmUp(t, c)
		doubtful, _ := site.commitUnanswered(t, c)

		// The client sleeps until a new node listens, so that a resend would succeed.
		harness.Must(t, c.process.Signal(syscall.SIGSTOP))
		site.proxy.Kill()
		site.proxy.Start(t)
		site.proxy.AwaitReady(t)
		harness.Must(t, c.process.Signal(syscall.SIGCONT))

		got := c.receive(t)
		if s.resendsOnLoss { // the limit that docs/compatibility.md states
			site.requireCopies(t, doubtful, 2)
			return
		}
		if !got.failed() {
			t.Errorf("the application got ID %d, want an error", got.id)
		}
		site.requireRecovery(t, c)
		site.requireCopies(t, doubtful, 1)
	})
}

// TestOrderlyCloseIsResent shows that these tests can see a resend, and why the
// proxy never just hangs up: without it, lib/pq stores the row twice.
func TestOrderlyCloseIsResent(t *testing.T) {
	site := startSite(t, startServer(t, harness.Installs(t)[0]), "disable")
	c := startClient(t, setup{program: "go", name: "libpq"}, site.direct.Via(site.network.Addr()))
	doubtful, link := site.commitUnanswered(t, c)
	link.Cut()
	site.acknowledge(t, doubtful, c.receive(t))
	site.requireCopies(t, doubtful, 2)
}

// commitUnanswered has the client send a row, and returns once the row has
// committed. The link that carried it delivers no more of the server's replies.
func (s *site) commitUnanswered(t *testing.T, c *client) (row, *faultlink.Link) {
	t.Helper()
	doubtful := s.newRow()
	doubtful.Kind = "doubtful"
	var carrier atomic.Pointer[faultlink.Link]
	s.network.SetRule(func(m faultlink.Message) faultlink.Action {
		if m.Dir == faultlink.ToServer && bytes.Contains(m.Body, []byte(doubtful.Kind)) {
			carrier.CompareAndSwap(nil, m.Link)
		}
		if m.Dir == faultlink.ToClient && m.Link == carrier.Load() {
			return faultlink.Action{Send: faultlink.Nothing}
		}
		return faultlink.Action{}
	})
	c.send(t, doubtful)
	harness.Eventually(t, "the row to commit", func() bool { return len(s.copies(t, doubtful)) > 0 })
	return doubtful, carrier.Load()
}

// requireRecovery requires that the client inserts again. One more insert may
// fail first, because some pools notice a closed connection only by using it.
func (s *site) requireRecovery(t *testing.T, c *client) {
	t.Helper()
	next := s.newRow()
	if got := c.insert(t, next); got.failed() {
		t.Logf("the next insert failed too: %s %s", got.state, got.message)
	} else {
		s.acknowledge(t, next, got)
	}
	s.insertTogether(t, c)
}

// requireCopies requires that the doubtful row is stored so many times, and
// that the rest of the table is as acknowledged.
func (s *site) requireCopies(t *testing.T, doubtful row, want int) {
	t.Helper()
	ids := s.copies(t, doubtful)
	if len(ids) != want {
		t.Errorf("the row is stored %d times, want %d", len(ids), want)
	}
	for _, id := range ids {
		s.owned[id] = doubtful
	}
	s.audit(t)
}
