package sessions

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// heldRead is a client whose read is in a convoy that the link to the server holds back.
type heldRead struct {
	*stage
	client  *harness.Client
	link    *faultlink.Relay
	release func()
}

func holdRead(t *testing.T, pg *harness.Postgres, args ...string) heldRead {
	return holdReadOf(t, pg, ";", "id", args...)
}

// holdReadOf takes what to define first, and the column to read.
func holdReadOf(t *testing.T, pg *harness.Postgres, schema, column string, args ...string) heldRead {
	createRoles(t, pg)
	link, err := faultlink.Start(pg.Addr)
	harness.Must(t, err)
	t.Cleanup(link.Close)
	db := pg.NewDatabase(t, items, "GRANT SELECT ON item TO app", schema)
	s := &stage{proxy: harness.StartProxy(t, db.Via(link.Addr()).URL(), append(args, allRide)...), behind: db.As("app", "")}
	s.proxied = s.behind.Via(s.proxy.Addr)
	c := s.proxied.Dial(t)
	harness.Eventually(t, "a read to be merged", func() bool {
		c.MustQuery(t, "SELECT "+column+" FROM item WHERE id = 1")
		return s.reads(t, "merged") > 0
	})
	held, release := holdMessage(t, link, func(m faultlink.Message) bool {
		return m.Is(faultlink.ToServer, 'B') && bytes.Contains(m.Body, []byte("\x00\x03277"))
	})
	harness.Must(t, c.Send(harness.Query("SELECT "+column+" FROM item WHERE id = 277")))
	harness.Eventually(t, "the convoy to leave", held)
	return heldRead{s, c, link, release}
}

func (h heldRead) expect(t *testing.T, code string, rows ...string) {
	t.Helper()
	if replies := h.client.Receive(); replies.Code() != code || !slices.Equal(replies.Rows(), rows) {
		t.Fatalf("got:\n%v", replies)
	}
}

// A read can be taken back once it is sent, so its client never has to wait for a convoy that is stuck.
func TestFaultsMeetARidingRead(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*testing.T, *harness.Postgres){
		"cancel": func(t *testing.T, pg *harness.Postgres) {
			h := holdRead(t, pg)
			harness.Must(t, h.client.Cancel(h.proxy.Addr))
			h.expect(t, canceled)
			h.release()
			expectValues(t, h.client, "SELECT id FROM item WHERE id = 2", "2")
		},
		"kill": func(t *testing.T, pg *harness.Postgres) {
			h := holdRead(t, pg)
			h.console(t).MustQuery(t, "KILL "+strconv.Itoa(int(h.client.PID)))
			h.expect(t, "57P01")
		},
		"stall": func(t *testing.T, pg *harness.Postgres) {
			holdRead(t, pg, "--convoy-timeout=250ms").expect(t, "", "277")
		},
		"lost backend": func(t *testing.T, pg *harness.Postgres) {
			h := holdRead(t, pg)
			h.link.CutAll()
			h.release()
			h.expect(t, "", "277")
		},
		"drain": func(t *testing.T, pg *harness.Postgres) {
			h := holdRead(t, pg)
			h.proxy.Signal(t, syscall.SIGTERM)
			h.proxy.AwaitLog(t, "draining")
			h.release()
			h.expect(t, "", "277")
			if h.client.Close(); h.proxy.Wait(t) != 0 {
				t.Error("the drain has failed")
			}
		},
		"pause": func(t *testing.T, pg *harness.Postgres) {
			h := holdRead(t, pg)
			console, later := h.console(t), h.proxied.Dial(t)
			harness.Must(t, console.Send(harness.Query("PAUSE")))
			h.release()
			if replies := console.Receive(); replies.Failed() {
				t.Fatalf("PAUSE got:\n%v", replies)
			}
			harness.Must(t, later.Send(harness.Query("SELECT id FROM item WHERE id = 3")))
			harness.Eventually(t, "the later read to wait for a backend", func() bool {
				return slices.ContainsFunc(console.MustQuery(t, "SHOW CLIENTS"), func(row string) bool {
					return strings.HasPrefix(row, strconv.Itoa(int(later.PID))+"|") && strings.Contains(row, "|waiting|")
				})
			})
			console.MustQuery(t, "RESUME")
			h.expect(t, "", "277") // only now, if its convoy has met a change and it had to go again
			heldRead{client: later}.expect(t, "", "3")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, play)
		})
	}
}

// On a server of its own nothing changes, so the convoy need not go again.
func TestPauseLetsARidingReadEnd(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		h := holdRead(t, harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"autovacuum": "off"}}))
		console := h.console(t)
		harness.Must(t, console.Send(harness.Query("PAUSE")))
		harness.Eventually(t, "the pause to begin", func() bool { return !h.proxy.Ready() })
		h.release()
		h.expect(t, "", "277")
		if replies := console.Receive(); replies.Failed() {
			t.Fatalf("PAUSE got:\n%v", replies)
		}
		harness.Must(t, h.client.Send(harness.Query("SELECT id FROM item WHERE id = 3")))
		harness.Eventually(t, "the next read to wait", func() bool { return h.gauge(t, "pgcarpool_backend_waiters") == 1 })
		console.MustQuery(t, "RESUME")
		h.expect(t, "", "3")
	})
}
