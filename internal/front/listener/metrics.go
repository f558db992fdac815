package listener

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	refused *prometheus.CounterVec
}

func newMetrics(reg prometheus.Registerer, s *Server) metrics {
	auto := promauto.With(reg)
	gauge := func(name, help string, value func() int64) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("pgcarpool_connections", "Open connections from clients, logins under way and consoles included.", s.sockets.used.Load)
	gauge("pgcarpool_docked_connections", "Connections of busy inserters that share a few goroutines.", func() int64 { return int64(s.dock.Len()) })
	gauge("pgcarpool_max_clients", "Most clients that this node takes.", s.clients.limit.Load)

	m := metrics{
		refused: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "pgcarpool_connections_refused_total",
			Help: "Connections refused because the node was full or shutting down.",
		}, []string{"reason"}),
	}
	for _, reason := range []string{"sockets", "max_clients", "draining"} {
		m.refused.WithLabelValues(reason)
	}
	return m
}
