// Package replication joins a client that has asked for replication to a WAL
// sender of its own. The bytes of physical replication are copied unread.
package replication

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/contain"
	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// Relay serves a node's replication connections.
type Relay struct {
	pool    *pool.Pool
	barrier *barrier.Barrier
	keys    *cancel.Registry
	open    prometheus.Gauge
	place   *contain.Place
	log     *slog.Logger

	stall          time.Duration
	countUncertain func()
}

// New returns a Relay, which disconnects a client that reads nothing for as long as stall.
func New(p *pool.Pool, b *barrier.Barrier, keys *cancel.Registry, stall time.Duration, uncertain prometheus.Counter, reg prometheus.Registerer, log *slog.Logger,
) *Relay {
	return &Relay{
		pool: p, barrier: b, keys: keys, stall: stall, log: log, place: contain.At("session", reg, log),
		open: promauto.With(reg).NewGauge(prometheus.GaugeOpts{
			Name: "pgcarpool_replication_connections", Help: "Replication connections that pass through the node.",
		}),
		countUncertain: func() {
			uncertain.Inc()
			log.Warn("the outcome of a write on a replication connection is unknown")
		},
	}
}

// Serve finishes the client's login and relays until either side or ctx ends.
// It reports whether the client has been sent all that there was to say.
func (r *Relay) Serve(ctx context.Context, client *auth.Client) (complete bool) {
	conn, end, err := r.pool.OpenReplication(ctx, client.Login, client.Replication, client.Startup)
	if err != nil {
		if refusal, ok := errors.AsType[*wire.Error](err); ok {
			_, _ = client.Conn.Write(refusal.WithSeverity("FATAL").Append(nil)) // the client may have gone
		}
		return true
	}
	defer end()
	defer conn.Hangup()
	defer context.AfterFunc(ctx, conn.Close)()
	r.open.Inc()
	defer r.open.Dec()

	cancelled := make(chan struct{}, 1)
	key, release := r.keys.Register(client.Minor, func() {
		select {
		case cancelled <- struct{}{}:
		default:
		}
		if err := conn.Cancel(ctx); err != nil {
			r.log.Warn("cannot pass a cancel request on to a WAL sender", "error", err)
		}
	})
	defer release()
	var greeting []byte
	for _, param := range conn.Params() {
		greeting = wire.AppendParameterStatus(greeting, param.Name, param.Value)
	}
	greeting = wire.AppendReadyForQuery(key.Append(greeting), wire.TxIdle)
	if _, err := client.Conn.Write(greeting); err != nil {
		return false
	}
	serving, stop := context.WithCancel(ctx)
	staying, left := context.WithCancel(serving)
	listen := func(context.Context) { _, _ = io.Copy(sender{conn}, client.Conn) }
	out := &outlet{client: client, stall: r.stall}
	serve := func(context.Context) error { _, err := conn.R.WriteTo(out); return err }
	if client.Replication == backend.Logical {
		l := newLogical(staying, r, conn, out, cancelled)
		listen, serve = l.listen, l.serve
	}
	var up sync.WaitGroup
	up.Go(func() {
		defer left()
		_ = r.place.Run(func() { listen(serving) })
		conn.CloseWrite() // the server then ends, and so does serve
	})
	defer up.Wait()
	defer stop()
	defer client.Raw.SetReadDeadline(time.Unix(1, 0))
	if serve(serving) != nil {
		conn.Close()
		return false
	}
	return true
}

type sender struct{ *backend.Conn }

func (s sender) Write(p []byte) (int, error) {
	if err := s.Conn.Write(p); err != nil {
		return 0, err
	}
	return len(p), nil
}
