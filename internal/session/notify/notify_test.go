package notify

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.UnitMain(m) }

// site is a hub in front of a fresh database.
type site struct {
	*Hub
	db       harness.Target
	notifier *harness.Client
}

func eachSite(t *testing.T, test func(t *testing.T, s site)) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		log, db := slog.New(slog.DiscardHandler), pg.NewDatabase(t)
		upstream, err := primary.NewUpstream(backend.DefaultConfig(pg.URL), log)
		harness.Must(t, err)
		p, err := pool.New(pool.DefaultConfig(), upstream, prometheus.NewRegistry(), log)
		harness.Must(t, err)
		t.Cleanup(p.Close)
		hub := New(p, prometheus.NewRegistry(), log)
		hub.spool.folder = t.TempDir()
		t.Cleanup(hub.Close)
		test(t, site{hub, db, db.Dial(t)})
	})
}

func (s site) backends(t *testing.T) string {
	return s.db.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgcarpool listen' AND datname = current_database()")
}

// listener is a subscriber and the channel on which it is woken.
type listener struct {
	*Subscriber
	woken    chan struct{}
	encoding string
}

func (s site) listener(t *testing.T, channels ...string) listener {
	t.Helper()
	l := listener{woken: make(chan struct{}, 1), encoding: "UTF8"}
	l.Subscriber = s.Subscriber(backend.Login{Database: s.db.Database, User: s.db.User}, "UTF8", func() {
		select {
		case l.woken <- struct{}{}:
		default:
		}
	})
	for _, channel := range channels {
		harness.Must(t, l.Listen(t.Context(), channel))
	}
	return l
}

// take returns what one Take gives, as channel=payload.
func (l listener) take() (got []string, err error) {
	messages, err := l.Take(context.Background(), nil, l.encoding)
	for _, body, rest, ok := wire.Cut(messages); ok; _, body, rest, ok = wire.Cut(rest) {
		var n pgproto3.NotificationResponse
		err = errors.Join(err, n.Decode(body))
		got = append(got, n.Channel+"="+n.Payload)
	}
	return got, err
}

// await takes after each waking, until it has n notifications or an error.
func (l listener) await(n int) (got []string, err error) {
	for len(got) < n && err == nil {
		select {
		case <-l.woken:
		case <-time.After(harness.Patience):
			return got, errors.New("never woken")
		}
		var more []string
		more, err = l.take()
		got = append(got, more...)
	}
	return got, err
}

// expect demands that exactly these notifications have been committed for the listener.
func (l listener) expect(t *testing.T, want ...string) {
	t.Helper()
	harness.Must(t, l.Sync(t.Context()))
	if got, err := l.take(); err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %q, %v; want %q", got, err, want)
	}
}

func expectCode(t *testing.T, err error, code string) {
	t.Helper()
	if e, ok := errors.AsType[*wire.Error](err); !ok || e.Code != code {
		t.Fatalf("got %v, want SQLSTATE %s", err, code)
	}
}

func TestListenersShareABackendAndGetOnlyTheirChannels(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		first, second := s.listener(t, `B"`, "a", "a"), s.listener(t, "a")
		s.notifier.MustQuery(t, `NOTIFY a, '1'; NOTIFY "B""", '2'; NOTIFY c, '3'`)
		first.expect(t, "a=1", `B"=2`)
		second.expect(t, "a=1")
		if got := first.Channels(); !slices.Equal(got, []string{`B"`, "a"}) || s.backends(t) != "1" {
			t.Fatalf("channels %q on %s backends", got, s.backends(t))
		}

		s.notifier.MustQuery(t, `NOTIFY a, '4'`)
		harness.Must(t, first.Sync(t.Context()))
		first.Unlisten("a")
		s.notifier.MustQuery(t, `NOTIFY a, '5'`)
		first.expect(t)
		second.expect(t, "a=4", "a=5")

		first.Close()
		second.Close()
		harness.Eventually(t, "the backend to be given back", func() bool { return s.backends(t) == "0" })
		third := s.listener(t, "a")
		s.notifier.MustQuery(t, `NOTIFY a, '6'`)
		third.expect(t, "a=6")
	})
}

func TestListeningStartsExactlyAtListen(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.listener(t, "shared")
		l := s.listener(t)
		for range 200 {
			for _, channel := range []string{"shared", "alone"} {
				s.notifier.MustQuery(t, "NOTIFY "+channel+", 'before'")
				harness.Must(t, l.Listen(t.Context(), channel))
				s.notifier.MustQuery(t, "NOTIFY "+channel+", 'after'")
				l.expect(t, channel+"=after")
				l.UnlistenAll()
			}
		}
	})
}

func TestBurstReachesEveryoneInOrderWhileOthersComeAndGo(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		const count = 20_000
		var wg sync.WaitGroup
		for range 20 {
			steady, changing := s.listener(t, "c"), s.listener(t)
			wg.Go(func() {
				got, err := steady.await(count)
				if err != nil || len(got) != count || !slices.IsSorted(got) || len(slices.Compact(got)) != count {
					t.Errorf("got %d notifications, %v", len(got), err)
				}
			})
			wg.Go(func() {
				for range 50 {
					if err := changing.Listen(t.Context(), "c"); err != nil {
						t.Error(err)
					}
					changing.UnlistenAll()
				}
			})
		}
		s.notifier.MustQuery(t, fmt.Sprintf("SELECT count(pg_notify('c', lpad(i::text, 50, '0'))) FROM generate_series(1, %d) i", count))
		wg.Wait()
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.backlog != 0 || len(s.behind) != 0 {
			t.Errorf("%d bytes are still counted, for %d clients", s.backlog, len(s.behind))
		}
	})
}

func TestOnlyTheClientThatFallsBehindIsDropped(t *testing.T) {
	for name, limit := range map[string]func(*Hub){
		"disk limit": func(h *Hub) { h.nodeLimit, h.spool.segmentSize, h.spool.diskLimit = 10_000, 2000, 2000 },
		"no disk":    func(h *Hub) { h.nodeLimit, h.spool.segmentSize, h.spool.folder = 10_000, 2000, os.DevNull },
		"node limit": func(h *Hub) { h.nodeLimit = 10_000 },
	} {
		t.Run(name, func(t *testing.T) {
			eachSite(t, func(t *testing.T, s site) {
				limit(s.Hub)
				slow, quick := s.listener(t, "c"), s.listener(t, "c")
				payload := strings.Repeat("x", 1000)
				for range 20 {
					s.notifier.MustQuery(t, "NOTIFY c, '"+payload+"'")
					quick.expect(t, "c="+payload)
				}
				_, err := slow.await(20)
				expectCode(t, err, "53200")
			})
		})
	}
}

func TestLostBackendIsReportedAfterWhatArrived(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		l := s.listener(t, "c")
		s.notifier.MustQuery(t, "NOTIFY c, '1'")
		harness.Must(t, l.Sync(t.Context()))
		s.db.Exec(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'pgcarpool listen' AND datname = current_database()")
		got, err := l.await(2)
		if expectCode(t, err, "08006"); !slices.Equal(got, []string{"c=1"}) {
			t.Errorf("got %q", got)
		}
		next := s.listener(t, "c")
		s.notifier.MustQuery(t, "NOTIFY c, '2'")
		next.expect(t, "c=2")
	})
}

func TestRefusedListenFailsAlone(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		good, bad := s.listener(t, "c"), s.listener(t)
		expectCode(t, bad.Listen(t.Context(), "\xff"), "22021")
		stranger := s.Subscriber(backend.Login{Database: "absent", User: s.db.User}, "UTF8", func() {})
		expectCode(t, stranger.Listen(t.Context(), "c"), "3D000")
		if len(bad.Channels())+len(stranger.Channels()) > 0 {
			t.Error("a failed Listen left a channel")
		}
		s.notifier.MustQuery(t, "NOTIFY c")
		good.expect(t, "c=")
	})
}

func TestEachClientGetsItsOwnEncoding(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		unicode, latin, bystander := s.listener(t, "é"), s.listener(t, "é"), s.listener(t, "other")
		latin.encoding, bystander.encoding = "LATIN1", "LATIN1"
		s.notifier.MustQuery(t, "NOTIFY é, 'ü'")
		unicode.expect(t, "é=ü")
		latin.expect(t, "\xe9=\xfc")

		s.notifier.MustQuery(t, "NOTIFY é, 'ä'; NOTIFY é, '€'; NOTIFY other, 'ü'") // LATIN1 has no euro sign
		got, err := latin.await(2)
		if expectCode(t, err, "22P05"); !slices.Equal(got, []string{"\xe9=\xe4"}) {
			t.Errorf("got %q", got)
		}
		bystander.expect(t, "other=\xfc")
		unicode.encoding = "WIN1252"
		unicode.expect(t, "\xe9=\xe4", "\xe9=\x80")
	})
}
