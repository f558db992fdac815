package probe

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestCountersGrowOverTheProxiesThatAnswer(t *testing.T) {
	var readings atomic.Int64
	serve := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		n := readings.Add(1)
		fmt.Fprintf(w, `# TYPE pgcarpool_inserts_total counter
pgcarpool_inserts_total{outcome="merged"} %d
pgcarpool_inserts_total{outcome="replayed"} %d
# TYPE pgcarpool_flushes_total counter
pgcarpool_flushes_total{outcome="committed"} %d
# TYPE process_cpu_seconds_total counter
process_cpu_seconds_total %[2]d
# TYPE process_resident_memory_bytes gauge
process_resident_memory_bytes 1000
`, 100*n, n, 4*n)
	})
	living, dead := httptest.NewServer(serve), httptest.NewServer(serve)
	defer living.Close()
	dead.Close()
	p := Probe{Metrics: []string{living.Listener.Addr().String(), dead.Listener.Addr().String()}}
	got, memory, silent := growth(p.scrape(t.Context()), p.scrape(t.Context()))
	if want := (Counters{CPU: time.Second, Inserts: 101, Merged: 100, Flushes: 4, Committed: 4}); got != want || got.Batch() != 25 || memory != 1000 || silent != 1 {
		t.Errorf("got %+v, %v bytes, %d silent", got, memory, silent)
	}
}

func TestWaitsAreMeansOfTheSamples(t *testing.T) {
	a := Activity{Samples: 10, Waits: map[string]int{"CPU": 25, "WALWrite": 40, "extend": 1}}
	if got := a.TopWaits(2); got != "WALWrite:4.0,CPU:2.5" {
		t.Error(got)
	}
}
