package main

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/front/memory"
	"github.com/pgcarpool/pgcarpool/internal/front/replication"
	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/session"
	"github.com/pgcarpool/pgcarpool/internal/session/notify"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
	"github.com/pgcarpool/pgcarpool/internal/upstream/orders"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/internal/upstream/share"
)

// upstream is all that serves one cluster, or one set of standbys. A row goes from sessions to engine, and out on a
// backend of pool. Upstreams share no backend, queue or room, so that one's failure holds up no other.
type upstream struct {
	siblings []*upstream // all of the process, with this one

	name     string
	hosts    *primary.Upstream
	pool     *pool.Pool
	orders   *orders.Follower
	barrier  *barrier.Barrier
	engine   *merge.Engine
	hub      *notify.Hub
	sessions *session.Manager
	relay    *replication.Relay

	metrics prometheus.Registerer // adds the upstream's name, if the node has several
	log     *slog.Logger          // likewise

	kinHoldings func() []share.Holdings
}

// newUpstream starts one of the given number.
func (n *node) newUpstream(cfg *config.Config, among int, inherited map[string]legacy) (u *upstream, err error) {
	u = &upstream{name: cfg.Name, metrics: n.metrics, log: n.log}
	if among > 1 {
		own := prometheus.NewRegistry() // the node's takes no metric both with and without a label
		n.allMetrics = append(n.allMetrics, own)
		u.metrics, u.log = prometheus.WrapRegistererWith(prometheus.Labels{"upstream": cfg.Name}, own), n.log.With("upstream", cfg.Name)
	}
	if u.hosts, err = primary.NewUpstream(cfg.Backend, u.log); err != nil {
		return nil, err
	}
	u.recall(inherited)
	u.hosts.SetHerald(n.herald(u.name))
	u.orders = orders.NewFollower(u.hosts, u.log)
	if u.pool, err = pool.New(cfg.Pool, u.hosts, u.metrics, u.log); err != nil {
		return nil, err
	}
	u.pool.Node().Succeed(inherited[u.name].Instance, n.process.Seat)
	if u.orders.Steer(u.pool); cfg.Backend.Standby {
		promauto.With(u.metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "pgcarpool_standby_lag_seconds", Help: "How long ago the standby in use was last known to have all of the primary's commits.",
		}, u.hosts.LagSeconds)
	}
	u.pool.Introduce(n.cancels, cfg.Advertised())
	n.cancels.Consult(u.pool.Node())
	u.engine = merge.New(cfg.Merge, u.pool, u.metrics, u.log)
	u.hub = notify.New(u.pool, u.metrics, u.log)
	u.barrier = barrier.New(u.pool, u.hosts, u.metrics)
	u.engine.Barrier = u.barrier
	room := memory.New(cfg.Memory.Part(among), u.metrics, u.log)
	u.sessions = session.New(cfg.Session, u.pool, u.barrier, u.engine, u.hub, n.cancels, room, u.metrics, u.log)
	u.relay = replication.New(u.pool, u.barrier, n.cancels, cfg.Session.ClientStallTimeout, u.sessions.Uncertain(), u.metrics, u.log)
	return u, nil
}

// tooLow is the refusal of a limit.
type tooLow struct{ error }

// prepareReload changes nothing until apply is called. After an error other than tooLow, that does nothing.
func (u *upstream) prepareReload(cfg *config.Config, sameRoutes, older bool) (apply func(), err error) {
	hosts, err := u.hosts.Reread(cfg.Backend, older)
	if err == nil && hosts.DropsPrimary() && !sameRoutes { // clients would reach the old names on the new host
		err = errors.New("upstream: it cannot change together with databases or standby; restart the node")
	} else if err == nil && !u.mayFollowAMove() {
		err = u.pool.VetHosts(hosts)
	}
	if err != nil {
		return func() {}, err
	}
	if err = u.pool.Vet(cfg.Pool, u.kinHoldings); err != nil {
		err = tooLow{err}
	}
	return func() {
		u.pool.ChangeHosts(hosts)
		u.pool.Reload(cfg.Pool)
		u.sessions.Reload(cfg.Session)
	}, err
}

// mayFollowAMove reports whether this upstream has standbys of a cluster that another has left, or whose primary is paused. An order for all nodes does not pause it too.
func (u *upstream) mayFollowAMove() bool {
	system := u.hosts.System()
	return u.hosts.Config().Standby && slices.ContainsFunc(u.siblings, func(sibling *upstream) bool {
		m := sibling.hosts.Memory()
		return !sibling.hosts.Config().Standby && (m.System == system && sibling.pool.Paused() || slices.Contains(m.Left, system))
	})
}

// recall takes what a predecessor knows of the upstream's hosts, under whatever name, or else of its name.
func (u *upstream) recall(inherited map[string]legacy) {
	known, standby := inherited[u.name], u.hosts.Config().Standby
	fits := func(l legacy) bool { return u.hosts.Lists(l.Memory.Address) && standby == (l.Memory.Timeline == 0) }
	for _, other := range inherited {
		if !fits(known) && fits(other) {
			known = other
		}
	}
	if !standby || known.Memory.Timeline == 0 {
		u.hosts.Recall(known.Memory, known.Ready)
	}
}
