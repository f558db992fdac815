package status

import (
	"github.com/pgcarpool/pgcarpool/internal/session/share"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics are those of one upstream's sessions.
type Metrics struct {
	causes      causes
	logins      int
	traffic     *traffic
	Leases      prometheus.Counter
	Lent        prometheus.Counter
	Builtin     prometheus.Counter
	Spoiled     *prometheus.CounterVec
	owners      *prometheus.CounterVec
	Replays     prometheus.Observer
	Slow        Slow
	Sharing     share.Counters
	OwnBackends struct{ Given, Refused prometheus.Counter }
	Probes      struct{ Catalog, Sequences, Settings, Channels, Holds, Sweeps prometheus.Counter }
	Ended       struct{ Uncertain, BackendLost, Stalled, StateLost prometheus.Counter }
}

// NewMetrics registers them. At most logins pairs of database and role are named.
func NewMetrics(reg prometheus.Registerer, logins int) *Metrics {
	f := promauto.With(reg)
	m := &Metrics{
		logins:  logins,
		traffic: newTraffic(f),
		Leases: f.NewCounter(prometheus.CounterOpts{
			Name: "pgcarpool_session_leases_total",
			Help: "Backends taken to pass a statement or transaction through.",
		}),
		Lent: f.NewCounter(prometheus.CounterOpts{
			Name: "pgcarpool_session_lent_leases_total",
			Help: "Leases of a backend that has not logged in with its client's startup parameters.",
		}),
		Builtin: f.NewCounter(prometheus.CounterOpts{
			Name: "pgcarpool_session_local_replies_total",
			Help: "Pings, resets and other requests answered without a backend.",
		}),
		owners: f.NewCounterVec(prometheus.CounterOpts{
			Name: "pgcarpool_session_owners_total",
			Help: "Clients that have come to keep their backends, by the object that could not be proved.",
		}, []string{"object"}),
		Spoiled: f.NewCounterVec(prometheus.CounterOpts{
			Name: "pgcarpool_backends_spoiled_total",
			Help: "Backends that were closed for what they kept of a client, by what that was.",
		}, []string{"reason"}),
		Replays: f.NewHistogram(prometheus.HistogramOpts{
			Name:    "pgcarpool_replay_seconds",
			Help:    "Time to run a row alone, with the wait for a backend.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		}),
	}
	m.Slow.seconds = f.NewHistogram(prometheus.HistogramOpts{
		Name:    "pgcarpool_slowest_merged_seconds",
		Help:    "The slowest merged request of each second. An exemplar has the trace in its comment.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 18), // up to lastBucket
	})
	probes := f.NewCounterVec(prometheus.CounterOpts{
		Name: "pgcarpool_session_probes_total",
		Help: "Queries that read what a client's statements left on a backend.",
	}, []string{"kind"}).WithLabelValues
	m.Probes.Catalog, m.Probes.Sequences, m.Probes.Settings = probes("catalog"), probes("sequences"), probes("settings")
	m.Probes.Channels, m.Probes.Holds = probes("channels"), probes("holds")
	m.Probes.Sweeps = probes("tripped")

	shared := f.NewCounterVec(prometheus.CounterOpts{
		Name: "pgcarpool_session_shared_plans_total",
		Help: "Statements that met other clients' plans, by what came of that.",
	}, []string{"outcome"}).WithLabelValues
	m.Sharing = share.Counters{Bare: shared("bare"), Guarded: shared("guarded"), Undone: shared("undone"), Dropped: shared("dropped")}

	own := f.NewCounterVec(prometheus.CounterOpts{
		Name: "pgcarpool_own_backend_logins_total",
		Help: "Logins of the roles in own-backend, by whether they got a backend or were refused for want of a pin.",
	}, []string{"outcome"}).WithLabelValues
	m.OwnBackends.Given, m.OwnBackends.Refused = own("given"), own("refused")

	ended := f.NewCounterVec(prometheus.CounterOpts{
		Name: "pgcarpool_sessions_broken_total",
		Help: "Sessions that the proxy ended because of a fault.",
	}, []string{"reason"}).WithLabelValues
	m.Ended.Uncertain, m.Ended.BackendLost = ended("uncertain"), ended("backend_lost")
	m.Ended.Stalled, m.Ended.StateLost = ended("stalled"), ended("state_lost")
	return m
}
