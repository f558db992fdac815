package sessions

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A timeout or a cancel hits one of the proxy's own queries only by rare chance. So a relay puts a call in the
// query's place, which fails as the query could.
const (
	cancelledQuery = "SELECT i()"

	standIns = `CREATE FUNCTION i() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RAISE query_canceled; END $$`
)

func eachRelayedStage(t *testing.T, test func(t *testing.T, s *stage, r *faultlink.Relay)) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		createRoles(t, pg)
		r, err := faultlink.Start(pg.Addr)
		harness.Must(t, err)
		t.Cleanup(r.Close)
		db := pg.NewDatabase(t, schema, standIns, dropAmbient)
		s := &stage{proxy: harness.StartProxy(t, db.Via(r.Addr()).URL(), "--backend-wait", "10m"), behind: db.As("app", "")}
		s.proxied = s.behind.Via(s.proxy.Addr)
		test(t, s, r)
	})
}

// overwrite gives a Query another text, which may not be longer.
func overwrite(m faultlink.Message, sql string) {
	copy(m.Body, sql+strings.Repeat(" ", len(m.Body)-1-len(sql)))
}

// replaceQuery overwrites the next Query that matches a pattern, and reports whether it has.
func replaceQuery(r *faultlink.Relay, pattern, with string) (done func() bool) {
	var spent atomic.Bool
	query := regexp.MustCompile(pattern)
	r.SetRule(func(m faultlink.Message) faultlink.Action {
		if m.Is(faultlink.ToServer, 'Q') && query.Match(m.Body) && !spent.Swap(true) {
			overwrite(m, with)
		}
		return faultlink.Action{}
	})
	return spent.Load
}

// holdMessage keeps back the next message that match accepts, until release is called.
func holdMessage(t *testing.T, r *faultlink.Relay, match func(faultlink.Message) bool) (held func() bool, release func()) {
	var spent atomic.Bool
	released := make(chan struct{})
	r.SetRule(func(m faultlink.Message) faultlink.Action {
		if match(m) && !spent.Swap(true) {
			<-released
		}
		return faultlink.Action{}
	})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return spent.Load, release
}

func expectValues(t *testing.T, c *harness.Client, sql string, want ...string) {
	t.Helper()
	if got := c.MustQuery(t, sql); !slices.Equal(got, want) {
		t.Errorf("%s gives %q, not %q", sql, got, want)
	}
}

func expectListening(t *testing.T, s *stage, c *harness.Client) {
	t.Helper()
	s.behind.Exec(t, "NOTIFY news, 'heard'")
	if got := c.Next(); !strings.Contains(got, "heard") {
		t.Errorf("got %s", got)
	}
}

func TestInterruptedProbeLosesNoState(t *testing.T) {
	for name, text := range map[string]string{"sequences": "lastval", "channels' mark": "NOTIFY", "channels' end": "UNLISTEN"} {
		t.Run(name, func(t *testing.T) {
			eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
				c := s.proxied.Dial(t)
				replaced := replaceQuery(r, text, cancelledQuery)
				c.MustQuery(t, "LISTEN news; SELECT nextval('spare')")
				if !replaced() {
					t.Fatal("no probe was interrupted")
				}
				expectValues(t, c, "SELECT currval('spare')", "100")
				expectListening(t, s, c)
			})
		})
	}
}

func TestLateCancelSparesAListen(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "BEGIN; LISTEN news")
		held, release := holdMessage(t, r, func(m faultlink.Message) bool {
			return m.Dir == faultlink.ToServer && bytes.Contains(m.Body, []byte("LISTEN"))
		})
		harness.Must(t, c.Send(harness.Query("COMMIT")))
		harness.Eventually(t, "the shared backend's LISTEN", held)
		harness.Must(t, c.Cancel(s.proxy.Addr))
		release()
		if replies := c.Receive(); replies.Failed() {
			t.Fatalf("got:\n%v", replies)
		}
		expectListening(t, s, c)
	})
}
