package notify

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// modelled is a subscriber, and what a plain queue would hold for it.
type modelled struct {
	*Subscriber
	feed    *feed
	claimed uint32
	want    []pgproto3.NotificationResponse
}

const ownPID = 99

func (m *modelled) listen(t *testing.T, channel string) {
	if r, err := m.startListen([]string{channel}, maxChannels); r != nil {
		m.hub.mu.Lock()
		defer m.hub.unlock()
		for len(m.feed.requests) > 0 {
			m.feed.answer(reply{})
		}
	} else {
		harness.Must(t, err)
	}
}

func (m *modelled) keep(wanted func(channel string) bool) {
	m.want = slices.DeleteFunc(m.want, func(n pgproto3.NotificationResponse) bool { return !wanted(n.Channel) })
}

func (m *modelled) take(t *testing.T) {
	due := m.Due() // it may be only others' that were
	messages, err := m.Take(t.Context(), nil, "UTF8")
	harness.Must(t, err)
	for _, body, rest, ok := wire.Cut(messages); ok; _, body, rest, ok = wire.Cut(rest) {
		var n pgproto3.NotificationResponse
		if harness.Must(t, n.Decode(body)); len(m.want) == 0 || n != m.want[0] {
			t.Fatalf("got %.20v; want %.20v", n, m.want[:min(1, len(m.want))])
		}
		m.want = m.want[1:]
	}
	if len(messages) == 0 && len(m.want) > 0 && (!due || m.Due()) {
		t.Fatalf("%d never came", len(m.want))
	}
}

// Clients of two roles fall behind, catch up, and change their channels and claims. No server takes part.
func TestSpooledNotificationsAreThoseOfAPlainQueue(t *testing.T) {
	for seed := range uint64(12) {
		random, h := rand.New(rand.NewPCG(seed, 1)), New(nil, prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
		h.clientLimit, h.spool.segmentSize, h.spool.folder = random.IntN(20_000), 20_000+random.IntN(300_000), t.TempDir()
		var clients []*modelled
		for number, user := range []string{"a", "b"} {
			f := &feed{hub: h, number: uint64(number), stop: func() {}, members: map[*Subscriber]struct{}{}, channels: map[string]*channel{}}
			login := backend.Login{User: user}
			h.feeds[feedKey{user: user, identity: login.Defaults.Identity()}] = f
			for range 3 {
				m := &modelled{Subscriber: h.Subscriber(login, "UTF8", func() {}), feed: f}
				m.listen(t, "always")
				clients = append(clients, m)
			}
		}
		notify := func(f *feed, n pgproto3.NotificationResponse) {
			message, _ := n.Encode(nil)
			harness.Must(t, f.receive(message[wire.HeaderLen:]))
			for _, m := range clients {
				if seen := n; m.feed == f && slices.Contains(m.Channels(), n.Channel) {
					if n.PID == m.claimed {
						seen.PID = ownPID
					}
					m.want = append(m.want, seen)
				}
			}
		}
		for step := range 5000 {
			m, channel := clients[random.IntN(len(clients))], fmt.Sprint("c", random.IntN(3))
			switch draw := random.IntN(200); {
			case draw < 6:
				m.listen(t, channel)
			case draw < 8:
				m.Unlisten(channel)
				m.keep(func(other string) bool { return other != channel })
			case draw < 9:
				m.take(t)
			case draw < 10 && !slices.ContainsFunc(clients, func(other *modelled) bool { return other.feed == m.feed && other.claimed != 0 && other != m }):
				m.claimed = random.Uint32N(3)
				m.Claim(m.claimed, ownPID)
			case draw < 11:
				m.mark = fmt.Sprint("mark", step)
				m.listen(t, m.mark)
				notify(m.feed, pgproto3.NotificationResponse{PID: 1, Channel: m.mark})
				harness.Must(t, m.SyncTo(t.Context(), m.mark, map[string]bool{"c0": true, "c1": true}))
				m.Unlisten(m.mark)
				m.keep(func(other string) bool { return other == "c0" || other == "c1" })
			default:
				notify(m.feed, pgproto3.NotificationResponse{PID: 1 + random.Uint32N(2), Channel: channel, Payload: fmt.Sprint(step, strings.Repeat(".", 1<<random.IntN(13)))})
			}
		}
		harness.Eventually(t, "files to be written", func() bool {
			h.mu.Lock()
			defer h.unlock()
			return h.spool.saving == nil && h.spool.onDisk > 0
		})
		if names, err := os.ReadDir(h.spool.folder); err != nil || len(names) > 0 {
			t.Errorf("seed %d: the folder has %v, %v", seed, names, err)
		}
		for _, m := range clients {
			for m.take(t); len(m.want) > 0; {
				m.take(t)
			}
			m.take(t)
		}
		if h.backlog != 0 || h.spool.onDisk != 0 || len(h.behind) != 0 {
			t.Errorf("seed %d: %d bytes in memory and %d on disk are still counted, for %d clients", seed, h.backlog, h.spool.onDisk, len(h.behind))
		}
	}
}
