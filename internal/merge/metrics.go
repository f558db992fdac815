package merge

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
)

type metrics struct {
	inserts                          [replan]prometheus.Counter // by Outcome
	committed, rolledBack, uncertain prometheus.Counter
	flushedRows                      [flush.Encodings]prometheus.Counter
	soloLeaders, soloFollowers       prometheus.Counter
	studies, foldedRows              prometheus.Counter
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
		batchRows:  histogram("pgcarpool_batch_rows", "Rows in a committed flush.", 1, 12),
	}
	m.studies = factory.NewCounter(prometheus.CounterOpts{Name: "pgcarpool_studies_total", Help: "Times that the database was asked about a form of insert."})
	m.foldedRows = factory.NewCounter(prometheus.CounterOpts{Name: "pgcarpool_folded_rows_total", Help: "Upserts in committed flushes that were folded into one update for each key."})
	flushedRows := factory.NewCounterVec(prometheus.CounterOpts{Name: "pgcarpool_flushed_rows_total", Help: "Rows in committed flushes, by how they were sent."}, []string{"encoding"})
	solo := factory.NewCounterVec(prometheus.CounterOpts{Name: "pgcarpool_solo_rows_total", Help: "Passed rows that were committed one by one on a flush backend, by their check."}, []string{"check"})
	m.soloLeaders, m.soloFollowers = solo.WithLabelValues("own"), solo.WithLabelValues("shared")
	for encoding := range flush.Encodings {
		m.flushedRows[encoding] = flushedRows.WithLabelValues(encoding.String())
	}
	for outcome, label := range map[Outcome]string{
		Pass: "passed", Committed: "merged", Replay: "replayed", Blocked: "replayed",
		Refused: "refused", Gone: "refused", Uncertain: "uncertain",
	} {
		m.inserts[outcome] = inserts.WithLabelValues(label)
	}
	return m
}

func (m *metrics) countInsert(outcome Outcome, ranAlone bool) {
	if ranAlone && (outcome == Committed || outcome == Refused) {
		outcome = Replay
	}
	m.inserts[outcome].Inc()
}

// countFlush counts a flush for the node, and once for each shape that has rows in it.
func (m *metrics) countFlush(rows []*row, result *flush.Result, took time.Duration) {
	if len(rows) == 0 {
		return
	}
	m.flushTime.Observe(took.Seconds())
	switch result.End {
	case batch.Committed:
		m.committed.Inc()
		m.batchRows.Observe(float64(len(rows)))
		m.foldedRows.Add(float64(result.Folded))
		for encoding, n := range result.Rows {
			m.flushedRows[encoding].Add(float64(n))
		}
	case batch.RolledBack:
		m.rolledBack.Inc()
	case batch.Uncertain:
		m.uncertain.Inc()
	}
	counted := make([]*shapeStats, 0, 8)
	for len(rows) > 0 {
		stats, n, parked := rows[0].shape.stats, 0, time.Duration(0)
		for ; n < len(rows) && rows[n].shape.stats == stats; n++ {
			parked += rows[n].parked
		}
		rows = rows[n:]
		stats.flushTime.Add(int64(took) * int64(n))
		flushes := &stats.rolledBack
		if result.End == batch.Committed {
			flushes = &stats.flushes
			stats.rows.Add(int64(n))
			stats.parkedTime.Add(int64(parked))
		}
		if result.End != batch.Uncertain && !slices.Contains(counted, stats) {
			counted = append(counted, stats)
			flushes.Add(1)
		}
	}
}
