package main

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/contain"
	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
	"github.com/pgcarpool/pgcarpool/internal/front/listener"
	"github.com/pgcarpool/pgcarpool/internal/front/memory"
	"github.com/pgcarpool/pgcarpool/internal/operate/admin"
	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/operate/logqueue"
	"github.com/pgcarpool/pgcarpool/internal/operate/upgrade"
)

// node is the packages put together. A client comes in through server and gate, and then belongs to one of the upstreams.
type node struct {
	upstreams []*upstream // in the order of Config.Upstreams
	gate      *auth.Gate
	ballast   []byte
	cancels   *cancel.Registry
	admin     *admin.Admin
	server    *listener.Server
	process   *upgrade.Process
	leadership
	aliases   map[string]*alias
	inherited map[string]legacy

	log        *slog.Logger
	logLevel   *slog.LevelVar
	logQueue   *logqueue.Queue
	reloads    *contain.Place
	metrics    *prometheus.Registry
	allMetrics prometheus.Gatherers // with those of the upstreams

	cfg       atomic.Pointer[config.Config]
	reread    reader
	text      atomic.Pointer[[]byte] // of the config file at the latest reload
	reloading sync.Mutex
	reloaded  time.Time
	reloadOK  prometheus.Gauge
}

// reader parses the settings again. A text stands for the config file's, unless it is nil.
type reader func(text []byte) (*config.Config, error)

// startNode returns a node that takes clients, whether or not the database is
// up. After an error the process must exit, as nothing is undone.
func startNode(cfg *config.Config, reread reader, logTo io.Writer) (*node, error) {
	n := &node{reread: reread, metrics: prometheus.NewRegistry(), leadership: leadership{led: make(chan struct{})}}
	n.logQueue = logqueue.New(logTo, n.metrics)
	n.log, n.logLevel = cfg.Log.Open(n.logQueue)
	if upgrade.Succeeds() {
		n.log = n.log.With("process", os.Getpid())
	}
	n.reloads = contain.At("admin", n.metrics, n.log)
	n.cfg.Store(cfg)
	n.text.Store(new(cfg.Text()))
	n.reloadOK = promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "pgcarpool_last_reload_ok", Help: "0 if the latest reload failed.",
	})
	n.reloadOK.Set(1)

	if err := n.start(cfg); err != nil {
		if n.process != nil {
			n.process.Fail(err)
		}
		n.logQueue.Close()
		return nil, err
	}
	return n, nil
}

func (n *node) start(cfg *config.Config) error {
	if err := n.join(cfg); err != nil {
		return err
	}
	inherited, shares, err := n.inherit(cfg)
	if err != nil {
		return err
	}
	if err := n.assemble(cfg, inherited); err != nil {
		return err
	}
	n.inherited, n.aliases = inherited, aliasesOf(cfg.Routes())
	n.Limit(shares)
	n.answerKin()
	if err := n.catchUp(inherited); err != nil {
		return err
	}
	return n.process.Ready(n)
}

func (n *node) assemble(cfg *config.Config, inherited map[string]legacy) (err error) {
	memory.FitCgroup(n.log)
	n.ballast = memory.Ballast()
	n.cancels = cancel.New(cfg.Cancel, n.metrics, n.log)
	var gated []auth.Upstream
	var shown []admin.Upstream
	n.allMetrics = prometheus.Gatherers{n.metrics}
	for _, one := range cfg.Upstreams() {
		u, err := n.newUpstream(one, len(cfg.Upstreams()), inherited)
		if err != nil {
			return one.Blame(err)
		}
		n.upstreams = append(n.upstreams, u)
		gated = append(gated, auth.Upstream{Name: one.Name, Config: one.Auth, DB: u.pool, Candidate: u.pool.Candidate, Metrics: u.metrics, Log: u.log})
		shown = append(shown, admin.Upstream{Name: one.Name, Standby: one.Backend.Standby, Backends: u.pool, Merging: merging{u.engine, u.sessions.Convoys, one.Backend.Standby}, Sessions: u.sessions, Order: u.orders.Give})
	}
	if n.gate, err = auth.NewGate(cfg.Auth, gated, n.metrics, n.log); err != nil {
		return err
	}
	n.admin = admin.New(adminConfigs(cfg), admin.Node{
		Version:   release(),
		Process:   n.process,
		Upstreams: shown,
		Cancels:   n.cancels,
		Metrics:   n.allMetrics,
		Settings:  func() []admin.Setting { return n.cfg.Load().Settings() },
		Ready:     func() error { return n.server.Ready() },
		Reload:    n.reload,
		Follows:   n.follows,
		Mixed:     n.mixed.Load,
		Settle:    n.settle,
	}, n.metrics, n.log)
	return n.newServer(cfg)
}

func adminConfigs(cfg *config.Config) (configs []admin.Config) {
	for _, u := range cfg.Upstreams() {
		configs = append(configs, u.Admin)
	}
	return configs
}

func (n *node) newServer(cfg *config.Config) (err error) {
	n.server, err = listener.New(cfg.Server, cfg.MostBackends(), listener.Handlers{
		Admit: func(ctx context.Context, raw net.Conn, balanced bool) (*auth.Client, *auth.CancelRequest, error) {
			n.awaitLed(ctx)
			return n.gate.Admit(ctx, raw, balanced)
		},
		Cancel:      n.cancels.Cancel,
		Console:     n.admin.Console,
		Session:     n.serveSession,
		Replication: n.serveReplication,
		Drain:       n.drainUpstreams,
	}, n.metrics, n.log)
	return err
}

func (n *node) drainUpstreams(ctx context.Context) error {
	failures := make([]error, len(n.upstreams))
	n.sideBySide(func(i int, u *upstream) {
		u.pool.Drain()
		failures[i] = u.sessions.Drain(ctx)
	})
	return errors.Join(failures...)
}

func (n *node) memoryNeed() (bytes int) {
	for _, u := range n.upstreams {
		bytes += u.sessions.MemoryNeed()
	}
	return bytes
}

// sideBySide does something for each upstream, so that a stuck one holds up no other, and waits for all.
func (n *node) sideBySide(do func(int, *upstream)) {
	var running sync.WaitGroup
	for i, u := range n.upstreams {
		running.Go(func() { do(i, u) })
	}
	running.Wait()
}

// close ends whatever a drain has left. The backends go first, so that rows in
// flight are reported as uncertain while their clients are still connected.
func (n *node) close() {
	n.sideBySide(func(_ int, u *upstream) {
		u.pool.Close()
		u.engine.Close()
	})
	n.server.Close()
	n.sideBySide(func(_ int, u *upstream) { u.hub.Close() })
	n.admin.Close()
	n.process.Leave()
}
