// Package memory bounds the bytes of clients' large messages that a node holds
// at once. A message that does not fit stays in its client's socket until its
// turn comes, so the client sees only a slower write.
//
// Open an Account for each client, read and write the client through it, give
// its Hold to wire.Reader.Meter, and Close it at the end.
package memory

import (
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/contain"
)

// Messages up to mediumBytes have a share of the budget to themselves, so
// that they do not queue behind ones a thousand times their size.
const mediumBytes = 256 << 10

// While others wait, a client that holds memory must move minProgress bytes in
// every stallChecks checks that find the node waiting for it.
const (
	checkEvery  = time.Second
	stallChecks = 10
	minProgress = 64 << 10
)

// Budget is a node's room for large messages. It is safe for concurrent use.
//
// Tenants take turns, and so do each one's tables, whose messages go in order of
// arrival. No wait lasts for ever, because everyone who holds memory can go on:
//   - A holder that needs more goes first, and one such at a time may overdraw.
//   - A client on whom holders may be waiting waits only briefly; see Overdraw.
//   - A holder whose client has stalled is disconnected.
//   - Holders that wait for a locked table are passed; see bypass.go.
type Budget struct {
	stalls prometheus.Counter
	place  *contain.Place
	log    *slog.Logger

	mu            sync.Mutex // guards the rest, and the accounts' places in it
	medium, large *share
	leased        *share      // large messages in the mode Overdraw
	overdrafts    *share      // has no limit, but is bounded by the number of backends
	check         *time.Timer // runs while anyone waits
}

// Tenant names the clients that together must not starve the rest.
type Tenant struct{ Database, User string }

// New returns a Budget with nothing held.
func New(cfg Config, reg prometheus.Registerer, log *slog.Logger) *Budget {
	size := cfg.bytes()
	b := &Budget{
		log: log, place: contain.At("session", reg, log),
		medium: withBypass(size / 8), large: withBypass(size / 8 * 5), leased: newShare(size / 4), overdrafts: newShare(math.MaxInt),
	}
	auto := promauto.With(reg)
	b.stalls = auto.NewCounter(prometheus.CounterOpts{
		Name: "pgcarpool_message_memory_stalls_total", Help: "Clients disconnected for stalling on a large message while others waited.",
	})
	gauge := func(name, help string, value func() int) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			b.mu.Lock()
			defer b.mu.Unlock()
			return float64(value())
		})
	}
	gauge("pgcarpool_message_memory_limit_bytes", "Room for clients' large messages.", func() int { return size })
	gauge("pgcarpool_message_memory_bytes", "Bytes of clients' large messages that the node holds.", b.used)
	gauge("pgcarpool_message_memory_waiting", "Clients whose large message waits for room.", b.waiting)
	return b
}

// Held returns the bytes of large messages.
func (b *Budget) Held() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used()
}

func (b *Budget) used() int {
	return b.medium.used + b.medium.bypass.used + b.large.used + b.large.bypass.used + b.leased.used + b.overdrafts.used
}

func (b *Budget) waiting() int {
	return b.medium.waiting + b.medium.bypass.waiting + b.large.waiting + b.large.bypass.waiting + b.leased.waiting
}

func (b *Budget) shareFor(n int, mode Mode) *share {
	switch {
	case mode == Overdraw && n <= mediumBytes:
		return b.overdrafts
	case mode == Overdraw:
		return b.leased
	case n <= mediumBytes:
		return b.medium
	}
	return b.large
}

// watchStalls needs b.mu.
func (b *Budget) watchStalls() {
	if b.check == nil && b.waiting() > 0 {
		b.check = time.AfterFunc(checkEvery, b.checkHolders)
	}
}

func (b *Budget) checkHolders() {
	b.mu.Lock()
	b.writeOffLeased()
	b.medium.noteStuck()
	b.large.noteStuck()
	stalled := append(b.medium.stalled(), b.large.stalled()...)
	b.check = nil
	b.watchStalls()
	b.mu.Unlock()

	for _, a := range stalled {
		b.stalls.Inc()
		b.log.Warn("disconnecting a client that has stalled on a large message while others wait for memory", "client", a.conn.RemoteAddr())
		_ = b.place.Run(a.abort) // there is nothing else to try
	}
}

// writeOffLeased stops counting those who were in the way at the last check too.
func (b *Budget) writeOffLeased() {
	if b.leased.waiting == 0 {
		return
	}
	for _, a := range slices.Collect(maps.Keys(b.leased.holders)) {
		if a.strikes++; a.strikes > 1 && a.turn == nil {
			held := a.held
			b.leased.remove(a)
			b.overdrafts.join(a)
			b.overdrafts.resize(a, held)
		}
	}
}

func (s *share) stalled() (stalled []*Account) {
	if s.waiting+s.bypass.waiting == 0 {
		return nil
	}
	for _, a := range slices.AppendSeq(slices.Collect(maps.Keys(s.holders)), maps.Keys(s.bypass.holders)) {
		if a.moved.Load() >= minProgress {
			a.moved.Store(0)
			a.strikes = 0
		} else if a.transfers.Load() > 0 {
			if a.strikes++; a.strikes == stallChecks {
				stalled = append(stalled, a)
			}
		}
	}
	return stalled
}
