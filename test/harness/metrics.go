package harness

import (
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// Metrics is one reading of /metrics: the value of each series, keyed as it is
// printed, such as pgcarpool_inserts_total{outcome="merged"}.
type Metrics map[string]float64

// Metrics reads the proxy's metrics.
func (p *Proxy) Metrics(t testing.TB) Metrics {
	t.Helper()
	metrics := Metrics{}
	for line := range strings.Lines(p.get(t, "/metrics")) {
		if space := strings.LastIndexByte(line, ' '); space > 0 && line[0] != '#' {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[space:]), 64)
			Must(t, err)
			metrics[line[:space]] = value
		}
	}
	return metrics
}

// LiveHeap returns the bytes that the proxy holds after a garbage collection. It needs the flag --pprof.
func (p *Proxy) LiveHeap(t testing.TB) int {
	t.Helper()
	p.get(t, "/debug/pprof/heap?gc=1")
	return int(p.Metrics(t).Sum("go_memstats_heap_alloc_bytes"))
}

func (p *Proxy) get(t testing.TB, path string) string {
	t.Helper()
	response, err := httpClient.Get("http://" + p.HTTP + path)
	Must(t, err)
	body, err := io.ReadAll(response.Body)
	Must(t, err)
	Must(t, response.Body.Close())
	return string(body)
}

// Sum adds up the series of a metric that have every given label, each written
// as name="value".
func (m Metrics) Sum(name string, labels ...string) float64 {
	var sum float64
	for series, value := range m {
		metric, have, _ := strings.Cut(series, "{")
		lacks := func(label string) bool { return !strings.Contains(","+have, ","+label) }
		if metric == name && !slices.ContainsFunc(labels, lacks) {
			sum += value
		}
	}
	return sum
}

// Since returns how much each series has grown since an earlier reading.
func (m Metrics) Since(earlier Metrics) Metrics {
	growth := make(Metrics, len(m))
	for series, value := range m {
		growth[series] = value - earlier[series]
	}
	return growth
}

// Inserts counts the inserts with an outcome: merged, replayed, passed, refused or uncertain.
func (m Metrics) Inserts(outcome string) int {
	return int(m.Sum("pgcarpool_inserts_total", `outcome="`+outcome+`"`))
}

// Flushes counts the flushes with an outcome: committed, rolled_back or uncertain.
func (m Metrics) Flushes(outcome string) int {
	return int(m.Sum("pgcarpool_flushes_total", `outcome="`+outcome+`"`))
}

// Parked counts the rows that the proxy has taken and not yet answered.
func (m Metrics) Parked() int { return int(m.Sum("pgcarpool_parked_rows")) }
