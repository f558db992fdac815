package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pgcarpool/internal/admin"
	"pgcarpool/internal/auth"
	"pgcarpool/internal/backend"
	"pgcarpool/internal/cancel"
	"pgcarpool/internal/config"
	"pgcarpool/internal/merge"
	"pgcarpool/internal/notify"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/server"
	"pgcarpool/internal/session"
)

// node is the packages put together. A row goes from server through sessions to
// engine, and out on a backend of pool.
type node struct {
	upstream *backend.Upstream
	pool     *pool.Pool
	gate     *auth.Gate
	engine   *merge.Engine
	hub      *notify.Hub
	cancels  *cancel.Registry
	sessions *session.Manager
	admin    *admin.Admin
	server   *server.Server
	web      *http.Server

	log      *slog.Logger
	logLevel *slog.LevelVar
	metrics  *prometheus.Registry

	cfg       atomic.Pointer[config.Config]
	reread    func() (*config.Config, error)
	reloading sync.Mutex
	reloadOK  prometheus.Gauge
}

// startNode returns a node that takes clients, whether or not the database is
// up. After an error the process must exit, as nothing is undone.
func startNode(cfg *config.Config, reread func() (*config.Config, error)) (*node, error) {
	n := &node{reread: reread, metrics: prometheus.NewRegistry()}
	n.log, n.logLevel = cfg.Log.Open(os.Stderr)
	n.cfg.Store(cfg)
	n.reloadOK = promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "pgcarpool_last_reload_ok", Help: "0 if the latest reload failed.",
	})
	n.reloadOK.Set(1)

	if err := n.assemble(cfg); err != nil {
		return nil, err
	}
	return n, n.listen(cfg)
}

func (n *node) assemble(cfg *config.Config) (err error) {
	if n.upstream, err = backend.NewUpstream(cfg.Backend, n.log); err != nil {
		return err
	}
	if n.pool, err = pool.New(cfg.Pool, n.upstream, n.metrics, n.log); err != nil {
		return err
	}
	if n.gate, err = auth.NewGate(cfg.Auth, n.pool, n.metrics, n.log); err != nil {
		return err
	}
	n.engine = merge.New(cfg.Merge, n.pool, n.metrics, n.log)
	n.hub = notify.New(n.pool, n.metrics, n.log)
	n.cancels = cancel.New(cfg.Cancel, n.metrics, n.log)
	n.sessions = session.New(cfg.Session, n.pool, n.engine, n.hub, n.cancels, n.metrics, n.log)
	n.admin = admin.New(cfg.Admin, admin.Node{
		Version:  release(),
		User:     n.upstream.Own().User,
		Backends: n.pool,
		Merging:  n.engine,
		Cancels:  n.cancels,
		Clients:  n.sessions.Clients,
		Settings: func() []admin.Setting { return n.cfg.Load().Settings() },
		Ready:    n.ready,
		Reload:   n.reload,
	}, n.metrics, n.log)
	return nil
}

func (n *node) listen(cfg *config.Config) error {
	// HTTP is bound first, so that no client is taken by a node that then fails to start.
	listener, err := net.Listen("tcp", cfg.Admin.HTTP)
	if err != nil {
		return fmt.Errorf("http: %w", err)
	}
	n.server, err = server.New(cfg.Server, cfg.Pool.MaxBackends, server.Handlers{
		Admit:   n.gate.Admit,
		Cancel:  n.cancels.Cancel,
		Console: n.admin.Console,
		Session: n.sessions.Serve,
		Drain:   n.sessions.Drain,
	}, n.metrics, n.log)
	if err != nil {
		return err
	}
	n.web = &http.Server{
		Handler:           n.admin.Handler(),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(n.log.Handler(), slog.LevelWarn),
	}
	n.log.Info("listening", "clients", n.server.Addr().String(), "http", listener.Addr().String(), "version", release())
	n.server.Start()
	go func() {
		if err := n.web.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.log.Error("the HTTP listener failed", "error", err)
		}
	}()
	return nil
}

// ready returns why a new client's statement would not run now, or nil.
func (n *node) ready() error {
	if n.pool.Paused() {
		return errors.New("the node is paused")
	}
	return cmp.Or(n.server.Ready(), n.pool.Ready())
}

// close ends whatever a drain has left. The backends go first, so that rows in
// flight are reported as uncertain while their clients are still connected.
func (n *node) close() {
	n.pool.Close()
	n.engine.Close()
	n.server.Close()
	n.hub.Close()
	n.admin.Close()
	n.web.Close()
}
