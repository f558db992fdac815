// Package notify lets the listening clients of one role and database share one backend.
//
// A session makes a Subscriber, calls Listen and Unlisten when the client's commands commit, and calls Take
// whenever it has been woken and the client is outside a transaction. No notification is lost silently: if the
// backend is lost or a client falls too far behind, Take reports it, and the session ends the connection.
//
// Channels are named as the server has them: in the database's encoding, and cut to length.
package notify

import (
	"bytes"
	"context"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

const (
	maxClientBacklog = 4 << 20   // what follows goes to the spool
	maxNodeBacklog   = 256 << 20 // a notification counts once, however many clients it waits for
	maxChannels      = 10_000    // for each client; the server searches its list for each notification
	referenceSize    = 8         // what a waiting notification costs each further client
)

// Hub holds a node's feeds, one for each role and database that has listeners.
type Hub struct {
	pool *pool.Pool
	log  *slog.Logger

	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	running sync.WaitGroup

	clientLimit, nodeLimit int // bytes of waiting notifications in memory

	received    prometheus.Counter
	listeners   prometheus.Gauge
	disconnects *prometheus.CounterVec

	// mu guards what follows, and every feed and Subscriber. Release it with unlock.
	mu      sync.Mutex
	feeds   map[feedKey]*feed
	started uint64 // of the feeds
	count   uint64 // of the notifications delivered
	backlog int    // bytes of waiting notifications in memory
	spool   spool
	behind  map[*Subscriber]struct{} // those for whom any wait
	waking  []*Subscriber            // to be woken once mu is free
}

// New returns a hub that takes its backends from p.
func New(p *pool.Pool, reg prometheus.Registerer, log *slog.Logger) *Hub {
	metrics := promauto.With(reg)
	h := &Hub{
		pool: p, log: log, clientLimit: maxClientBacklog, nodeLimit: maxNodeBacklog,
		spool: spool{folder: backend.StateFolder(), segmentSize: segmentSize, diskLimit: maxOnDisk},
		feeds: map[feedKey]*feed{}, behind: map[*Subscriber]struct{}{},
		received: metrics.NewCounter(prometheus.CounterOpts{
			Name: "pgcarpool_notifications_total", Help: "Notifications received on shared backends.",
		}),
		listeners: metrics.NewGauge(prometheus.GaugeOpts{
			Name: "pgcarpool_listeners", Help: "Clients that listen through a shared backend.",
		}),
		disconnects: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "pgcarpool_listeners_dropped_total", Help: "Clients that were told that they have missed notifications.",
		}, []string{"reason"}),
	}
	h.ctx, h.stop = context.WithCancel(context.Background())
	return h
}

// Subscriber returns a client's subscription, which costs nothing until it listens.
//
// wake is called when Take has something new to report. It may be called from any goroutine, also within
// Take and just after Close, and must not block.
func (h *Hub) Subscriber(login backend.Login, serverEncoding string, wake func()) *Subscriber {
	return &Subscriber{hub: h, login: login, serverEncoding: serverEncoding, wake: wake}
}

// Forgo gives up a login's shared backend, or the wait for it, unless some client listens there.
func (h *Hub) Forgo(login backend.Login) {
	h.mu.Lock()
	defer h.unlock()
	if f := h.feeds[keyOf(login)]; f != nil && len(f.members) == 0 {
		f.retire()
	}
}

// Close gives back the hub's backends. Clients that still listen are told that they were lost.
func (h *Hub) Close() {
	h.mu.Lock()
	h.stop()
	h.unlock()
	h.running.Wait()
}

// unlock releases mu, then wakes subscribers, so that a session's own locks never nest inside it.
func (h *Hub) unlock() {
	waking := h.waking
	h.waking = nil
	h.mu.Unlock()
	for _, s := range waking {
		s.wake()
	}
}

// notification is a whole NotificationResponse, shared by the subscribers that have yet to take it.
type notification struct {
	number      uint64 // its place among the hub's
	message     []byte // in the database's encoding
	channel     []byte // within message
	waiting     int
	conversions map[string]*request // by client_encoding

	sender *Subscriber // if that has claimed it

	stretch *stretch // if set, this has only a number, below which the stretch has none
}

// parse takes a whole NotificationResponse.
func parse(message []byte) (_ *notification, ok bool) {
	name, _, ok := bytes.Cut(message[min(textStart, len(message)):], []byte{0})
	return &notification{message: message, channel: name}, ok
}

// deliver queues n for each of the subscribers.
func (h *Hub) deliver(n *notification, subscribers map[*Subscriber]struct{}) {
	h.count++
	n.number = h.count
	for s := range subscribers {
		s.push(n)
	}
	for h.backlog > h.nodeLimit {
		var furthest *Subscriber
		for s := range h.behind {
			if furthest == nil || s.backlog > furthest.backlog {
				furthest = s
			}
		}
		furthest.overflow()
	}
}

// Overflow is the error of a client for whom too many notifications were waiting.
func Overflow() *wire.Error {
	return missed("53200", "too many were waiting for this client to read them or to end its transaction")
}

// Unreadable is the error of a client whose notifications were on a disk that has failed.
func Unreadable() *wire.Error {
	return missed("58030", "they could not be read back from the node's disk")
}

func missed(code, why string) *wire.Error {
	err := wire.Fatalf(code, "pgcarpool: notifications were lost because %s", why)
	err.Hint = "Connect and LISTEN again, then read the current state."
	return err
}
