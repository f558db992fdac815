package probe

import (
	"context"
	"io"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Counters is the growth of the proxies' own counts.
type Counters struct {
	CPU         time.Duration
	Allocations float64
	Inserts     float64
	Merged      float64 // inserts answered from a flush
	Flushes     float64
	Committed   float64 // flushes
}

// Batch returns the mean number of rows answered by a committed flush.
func (c Counters) Batch() float64 { return c.Merged / max(c.Committed, 1) }

// metrics is one reading of a proxy; nil if it did not answer.
type metrics map[string]*dto.MetricFamily

// sum adds up a metric's series: all, or those with an outcome.
func (m metrics) sum(name, outcome string) (total float64) {
	for _, series := range m[name].GetMetric() {
		matches := outcome == ""
		for _, label := range series.GetLabel() {
			matches = matches || (label.GetName() == "outcome" && label.GetValue() == outcome)
		}
		if matches {
			total += series.GetCounter().GetValue() + series.GetGauge().GetValue()
		}
	}
	return total
}

// growth compares two readings, and also returns the resident memory at the second.
func growth(before, after []metrics) (c Counters, memory float64, silent int) {
	for i := range before {
		if before[i] == nil || after[i] == nil {
			silent++
			continue
		}
		grown := func(name, outcome string) float64 { return after[i].sum(name, outcome) - before[i].sum(name, outcome) }
		c.CPU += time.Duration(grown("process_cpu_seconds_total", "") * float64(time.Second))
		c.Allocations += grown("go_memstats_mallocs_total", "")
		c.Inserts += grown("pgcarpool_inserts_total", "")
		c.Merged += grown("pgcarpool_inserts_total", "merged")
		c.Flushes += grown("pgcarpool_flushes_total", "")
		c.Committed += grown("pgcarpool_flushes_total", "committed")
		memory += after[i].sum("process_resident_memory_bytes", "")
	}
	return c, memory, silent
}

const scrapeTimeout = 3 * time.Second

func (p *Probe) scrape(ctx context.Context) []metrics {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	readings := make([]metrics, len(p.Metrics))
	var group sync.WaitGroup
	for i, addr := range p.Metrics {
		group.Go(func() {
			if reading, err := fetch(ctx, addr); err == nil {
				readings[i] = reading
			}
		})
	}
	group.Wait()
	return readings
}

func fetch(ctx context.Context, addr string) (m metrics, err error) {
	err = get(ctx, "http://"+addr+"/metrics", func(body io.Reader) (err error) {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		m, err = parser.TextToMetricFamilies(body)
		return err
	})
	return m, err
}
