package pool

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/overhead"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

type metrics struct {
	waits     [ledger.Classes]prometheus.Observer
	dials     *prometheus.CounterVec
	refusals  *prometheus.CounterVec
	evictions prometheus.Counter
	overhead  *overhead.Meter
}

var reasons = [...]string{ledger.TimedOut: "timeout", ledger.LoginRefused: "login", ledger.NoPin: "pin"}

func (m *metrics) countRefusal(why ledger.Reason) {
	if why != ledger.Uncounted {
		m.refusals.WithLabelValues(reasons[why]).Inc()
	}
}

// Overhead measures the node's own round trips to this upstream.
func (p *Pool) Overhead() *overhead.Meter { return p.metrics.overhead }

// countLease takes a lease that is ending.
func (m *metrics) countLease(s *ledger.Slot, readsCatalog bool) {
	switch {
	case readsCatalog:
		m.overhead.Since(overhead.Catalog, s.Since())
	case s.Class() == Lookup:
		m.overhead.Since(overhead.Lookup, s.Since())
	case s.Class() == Barrier:
		m.overhead.Since(overhead.Barrier, s.Since())
	}
}

func (p *Pool) register(reg prometheus.Registerer) {
	factory := promauto.With(reg)
	counters := func(name, help, label string, values ...string) *prometheus.CounterVec {
		vec := factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
		for _, value := range values {
			vec.WithLabelValues(value)
		}
		return vec
	}
	gauge := func(name, help string, labels prometheus.Labels, read func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 {
			return float64(locked(p, read))
		})
	}

	p.metrics.overhead = overhead.New(reg)
	p.metrics.dials = counters("pgcarpool_backend_dials_total", "Attempts to log in to the database.",
		"outcome", "opened", "refused", "full", "unreachable")
	p.metrics.refusals = counters("pgcarpool_backend_refusals_total", "Requests that got no backend or no pin.",
		"reason", reasons[ledger.TimedOut:]...)
	p.metrics.evictions = factory.NewCounter(prometheus.CounterOpts{
		Name: "pgcarpool_backend_evictions_total", Help: "Idle backends closed to make room for another.",
	})
	waits := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "pgcarpool_backend_wait_seconds", Help: "Time waited by requests that found no backend at once.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 4, 9),
	}, []string{"class"})
	for class := range ledger.Classes {
		labels := prometheus.Labels{"class": class.String()}
		p.metrics.waits[class] = waits.With(labels)
		gauge("pgcarpool_backends_leased", "Backends in use.", labels, func() int { return p.ledger.Leased(class) })
		gauge("pgcarpool_backend_waiters", "Requests that wait for a backend.", labels, func() int { return p.ledger.Waiting(class) })
	}
	gauge("pgcarpool_backends", "Connections to the database.", nil, func() int { return len(p.ledger.Slots()) })
	gauge("pgcarpool_backends_pinned", "Backends that one client keeps.", nil, p.ledger.Pins)
	gauge("pgcarpool_backend_budget", "Backends allowed: max-backends or the node's share of the server, or fewer while the database is full.", nil,
		p.ledger.Places)
	gauge("pgcarpool_backends_busy_limit", "Brief transactions that may run at once while the server gains from no more, or 0 for no limit.", nil,
		p.ledger.BusyLimit)
	gauge("pgcarpool_primary_generation", "Rises when the primary restarts or changes.", nil, func() int { return int(p.ledger.Generation()) })
	gauge("pgcarpool_primary_up", "1 while a writable primary answers.", nil, func() int {
		if p.gate.Down() || p.monitor.Health() != nil {
			return 0
		}
		return 1
	})
}
