package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/contain"
	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
	"github.com/pgcarpool/pgcarpool/internal/front/listener"
	"github.com/pgcarpool/pgcarpool/internal/front/memory"
	"github.com/pgcarpool/pgcarpool/internal/front/replication"
	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/operate/admin"
	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/operate/logqueue"
	"github.com/pgcarpool/pgcarpool/internal/session"
	"github.com/pgcarpool/pgcarpool/internal/session/notify"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// node is the packages put together. A row goes from server through sessions to
// engine, and out on a backend of pool.
type node struct {
	upstream *backend.Upstream
	pool     *pool.Pool
	gate     *auth.Gate
	memory   *memory.Budget
	ballast  []byte
	barrier  *barrier.Barrier
	engine   *merge.Engine
	hub      *notify.Hub
	cancels  *cancel.Registry
	sessions *session.Manager
	admin    *admin.Admin
	server   *listener.Server

	log      *slog.Logger
	logLevel *slog.LevelVar
	logQueue *logqueue.Queue
	reloads  *contain.Place
	metrics  *prometheus.Registry

	cfg       atomic.Pointer[config.Config]
	reread    func() (*config.Config, error)
	reloading sync.Mutex
	reloadOK  prometheus.Gauge
}

// startNode returns a node that takes clients, whether or not the database is
// up. After an error the process must exit, as nothing is undone.
func startNode(cfg *config.Config, reread func() (*config.Config, error), logTo io.Writer) (*node, error) {
	n := &node{reread: reread, metrics: prometheus.NewRegistry()}
	n.logQueue = logqueue.New(logTo, n.metrics)
	n.log, n.logLevel = cfg.Log.Open(n.logQueue)
	n.reloads = contain.At("admin", n.metrics, n.log)
	n.cfg.Store(cfg)
	n.reloadOK = promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "pgcarpool_last_reload_ok", Help: "0 if the latest reload failed.",
	})
	n.reloadOK.Set(1)

	err := n.assemble(cfg)
	if err == nil {
		err = n.listen(cfg)
	}
	if err != nil {
		n.logQueue.Close()
		return nil, err
	}
	return n, nil
}

func (n *node) assemble(cfg *config.Config) (err error) {
	if n.upstream, err = backend.NewUpstream(cfg.Backend, n.log); err != nil {
		return err
	}
	if n.pool, err = pool.New(cfg.Pool, n.upstream, n.metrics, n.log); err != nil {
		return err
	}
	n.pool.SetNodeID(cfg.Cancel.NodeID)
	if n.gate, err = auth.NewGate(cfg.Auth, n.pool, n.metrics, n.log); err != nil {
		return err
	}
	memory.FitCgroup(n.log)
	n.memory, n.ballast = memory.New(cfg.Memory, n.metrics, n.log), memory.Ballast()
	n.engine = merge.New(cfg.Merge, n.pool, n.metrics, n.log)
	n.hub = notify.New(n.pool, n.metrics, n.log)
	n.cancels = cancel.New(cfg.Cancel, n.metrics, n.log)
	n.barrier = barrier.New(n.pool, n.upstream, n.metrics)
	n.sessions = session.New(cfg.Session, n.pool, n.barrier, n.engine, n.hub, n.cancels, n.memory, n.metrics, n.log)
	n.admin = admin.New(cfg.Admin, admin.Node{
		Version:  release(),
		User:     n.upstream.Own().User,
		Backends: n.pool,
		Merging:  n.engine,
		Cancels:  n.cancels,
		Clients:  n.sessions.Clients,
		Kill:     n.sessions.Kill,
		Settings: func() []admin.Setting { return n.cfg.Load().Settings() },
		Ready:    n.ready,
		Reload:   n.reload,
	}, n.metrics, n.log)
	return nil
}

func (n *node) listen(cfg *config.Config) error {
	// HTTP is bound first, so that no client is taken by a node that then fails to start.
	web, err := net.Listen("tcp", cfg.Admin.HTTP)
	if err != nil {
		return fmt.Errorf("http: %w", err)
	}
	n.server, err = listener.New(cfg.Server, cfg.Pool.MostBackends(), listener.Handlers{
		Admit:       n.gate.Admit,
		Cancel:      n.cancels.Cancel,
		Console:     n.admin.Console,
		Session:     n.sessions.Serve,
		Replication: replication.New(n.pool, n.barrier, n.cancels, n.metrics, n.log).Serve,
		Drain: func(ctx context.Context) error {
			n.pool.Drain()
			return n.sessions.Drain(ctx)
		},
	}, n.metrics, n.log)
	if err != nil {
		return err
	}
	n.log.Info("listening", "clients", strings.Join(n.server.Addrs(), ","), "http", web.Addr().String(), "version", release())
	n.server.Start()
	n.admin.ServeWeb(web)
	return nil
}

// ready returns why a new client's statement would not run now, or nil.
func (n *node) ready() error {
	if n.pool.Paused() {
		return errors.New("the node is paused")
	}
	return cmp.Or(n.server.Ready(), n.pool.Available())
}

// close ends whatever a drain has left. The backends go first, so that rows in
// flight are reported as uncertain while their clients are still connected.
func (n *node) close() {
	n.pool.Close()
	n.engine.Close()
	n.server.Close()
	n.hub.Close()
	n.admin.Close()
	n.logQueue.Close()
}
