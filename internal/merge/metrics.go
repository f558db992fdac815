package merge

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pgcarpool/internal/flush"
)

type metrics struct {
	inserts                          [replan]prometheus.Counter // by Outcome
	committed, rolledBack, uncertain prometheus.Counter
	parked                           prometheus.Gauge
	parkedTime, flushTime, batchRows prometheus.Histogram
}

func newMetrics(reg prometheus.Registerer) *metrics {
	factory := promauto.With(reg)
	byOutcome := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"outcome"})
	}
	histogram := func(name, help string, first float64, n int) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(first, 2, n)})
	}
	inserts := byOutcome("pgcarpool_inserts_total", "Inserts by how they were handled.")
	flushes := byOutcome("pgcarpool_flushes_total", "Flushes by how they ended.")
	m := &metrics{
		committed:  flushes.WithLabelValues("committed"),
		rolledBack: flushes.WithLabelValues("rolled_back"),
		uncertain:  flushes.WithLabelValues("uncertain"),
		parked:     factory.NewGauge(prometheus.GaugeOpts{Name: "pgcarpool_parked_rows", Help: "Rows taken for merging and not yet answered."}),
		parkedTime: histogram("pgcarpool_parked_seconds", "Time from a row's arrival until a flush took it.", 0.00025, 16),
		flushTime:  histogram("pgcarpool_flush_seconds", "Time from sending a flush until its outcome.", 0.00025, 16),
		batchRows:  histogram("pgcarpool_batch_rows", "Rows in a committed flush.", 1, 11),
	}
	for outcome, label := range map[Outcome]string{
		Pass: "passed", Committed: "merged", Replay: "replayed", Blocked: "replayed",
		Refused: "refused", Gone: "refused", Uncertain: "uncertain",
	} {
		m.inserts[outcome] = inserts.WithLabelValues(label)
	}
	return m
}

func (m *metrics) countInsert(outcome Outcome) { m.inserts[outcome].Inc() }

// shapeStats counts what one shape has done. Times are sums over rows, in nanoseconds.
type shapeStats struct {
	rows, flushes, rolledBack, replayed atomic.Int64
	parkedTime, flushTime               atomic.Int64
}

func (s *shape) countFlush(outcome flush.Outcome, rows int, took time.Duration) {
	s.engine.metrics.countFlush(outcome, rows, took)
	s.stats.flushTime.Add(int64(took) * int64(rows))
	switch outcome.(type) {
	case flush.Committed:
		s.stats.flushes.Add(1)
		s.stats.rows.Add(int64(rows))
	case flush.RolledBack:
		s.stats.rolledBack.Add(1)
	}
}

func (m *metrics) countFlush(outcome flush.Outcome, rows int, took time.Duration) {
	m.flushTime.Observe(took.Seconds())
	switch outcome.(type) {
	case flush.Committed:
		m.committed.Inc()
		m.batchRows.Observe(float64(rows))
	case flush.RolledBack:
		m.rolledBack.Inc()
	case flush.Uncertain:
		m.uncertain.Inc()
	}
}
