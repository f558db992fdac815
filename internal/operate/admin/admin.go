// Package admin is what an operator sees of a running node: the console, which
// psql reaches as the database "pgcarpool", and the HTTP endpoints.
package admin

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/contain"
	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
	"github.com/pgcarpool/pgcarpool/internal/operate/upgrade"
)

// allTables stands for every table in the no-merge setting.
const allTables = "*"

// Config says who may look into a node, and where.
type Config struct {
	HTTP    string   `name:"http" default:"127.0.0.1:9432" help:"Address of /readyz, /healthz and /metrics, which ask for no password."`
	Pprof   bool     `name:"pprof" reload:"" help:"Also serve Go's profiles, under /debug/pprof/."`
	Users   []string `name:"admin-users" placeholder:"ROLE" reload:"" help:"Roles that may use the console. Without it, only the upstream URL's user may."`
	Viewers []string `name:"stats-users" placeholder:"ROLE" reload:"" help:"Roles that may use only the console's SHOW commands."`
	NoMerge []string `name:"no-merge" placeholder:"TABLE" reload:"" group:"Merging" help:"Tables and functions whose writes pass through, each as name or schema.name, in the catalog's spelling and unquoted; * is all."`
}

// Validate names the first setting that is malformed.
func (c Config) Validate() error {
	if _, _, err := net.SplitHostPort(c.HTTP); err != nil {
		return fmt.Errorf("http: %w", err)
	}
	for setting, names := range map[string][]string{"admin-users": c.Users, "stats-users": c.Viewers, "no-merge": c.NoMerge} {
		if i := slices.IndexFunc(names, malformed); i >= 0 {
			return fmt.Errorf("%s: %q is empty, or has quotes or surrounding space", setting, names[i])
		}
	}
	return nil
}

// malformed catches a name that would silently match nothing.
func malformed(name string) bool {
	return name == "" || name != strings.TrimSpace(name) || strings.Contains(name, `"`)
}

// Setting is a row of SHOW CONFIG.
type Setting struct {
	Name, Value, Default string
	Reloads              bool
}

// Node is what an Admin shows and steers. All of it must be safe for concurrent use.
type Node struct {
	Version   string
	Process   *upgrade.Process
	Upstreams []Upstream // the default one first
	Cancels   *cancel.Registry
	Metrics   prometheus.Gatherer // with those of the upstreams
	Settings  func() []Setting
	Ready     func() error // whatever its upstreams do
	// Reload returns the names of the changed settings that need a restart.
	Reload func() ([]string, error)
	// Follows reports whether the node has a newer process.
	Follows func() bool
	// Mixed reports whether an older process is of a version that does not follow the newest.
	Mixed func() bool
	// Settle waits until an upgrade that has just succeeded holds for all of the node's processes.
	Settle func(context.Context)
}

// Admin serves the console and the HTTP endpoints of one node.
type Admin struct {
	node      Node
	upstreams []*upstream
	log       *slog.Logger
	place     *contain.Place

	web         *http.Server
	webListener net.Listener
	webConns    webConns

	commands atomic.Int32 // whose replies have yet to be sent
	stop     context.CancelFunc
	running  sync.WaitGroup
}

// New applies the no-merge setting and starts sampling for SHOW SHAPES. It takes settings for each upstream.
func New(configs []Config, node Node, reg prometheus.Registerer, log *slog.Logger) *Admin {
	a := &Admin{node: node, log: log, place: contain.At("admin", reg, log)}
	for _, given := range node.Upstreams {
		u := &upstream{Upstream: given}
		u.history.record(time.Now(), nil)
		a.upstreams = append(a.upstreams, u)
		reg.MustRegister(readyGauge("pgcarpool_upstream_ready", "1 while /readyz/UPSTREAM succeeds.", prometheus.Labels{"upstream": u.Name}, func() error { return a.ready(u) }))
	}
	a.Reload(configs)
	a.web = a.newWeb()
	upgrade.Handle(node.Process, consoleTopic, a.obey)
	upgrade.Handle(node.Process, newestTopic, a.obey)
	upgrade.Handle(node.Process, orphansTopic, a.suspectOrphans)
	upgrade.Handle(node.Process, metricsTopic, func(context.Context, any) (any, error) { return node.Metrics.Gather() })

	reg.MustRegister(readyGauge("pgcarpool_ready", "1 while every upstream that takes writes is ready, or /readyz if there is none.", nil, a.writable),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(reg).NewGauge(prometheus.GaugeOpts{
		Name: "pgcarpool_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": node.Version},
	}).Set(1)

	var ctx context.Context
	ctx, a.stop = context.WithCancel(context.Background())
	a.running.Go(func() { a.sampleShapes(ctx) })
	a.running.Go(func() { a.watchProcesses(ctx) })
	return a
}

// Reload applies new settings, one for each upstream. It leaves the console's switches alone.
func (a *Admin) Reload(configs []Config) {
	for i, u := range a.upstreams {
		u.cfg.Store(&configs[i])
		u.switchMerging(func(disabled []string) []string { return disabled })
	}
}

// Outdate says that an upstream's settings, or with "" those of all, are no longer the node's. Its consoles then take no command.
func (a *Admin) Outdate(name string) {
	for _, u := range named(a.upstreams, name) {
		u.outdated.Store(true)
	}
}

// Finish waits briefly for the replies to commands under way. One of them may be what ends this process.
func (a *Admin) Finish() {
	for began := time.Now(); a.commands.Load() > 0 && time.Since(began) < showLimit; {
		time.Sleep(time.Millisecond)
	}
}

// MergingOff returns no-merge as the merge engine spells it.
func (c Config) MergingOff() []string {
	tables := slices.Clone(c.NoMerge)
	for i, table := range tables {
		if table == allTables {
			tables[i] = ""
		}
	}
	return tables
}

// Close stops the sampling and the HTTP endpoints.
func (a *Admin) Close() {
	a.stop()
	a.web.Close()
	a.running.Wait()
}
