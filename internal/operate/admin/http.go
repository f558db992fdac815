package admin

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// handler serves the health checks, the metrics and, while the pprof setting is
// on, profiles.
func (a *Admin) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("/readyz", a.readyz)
	mux.Handle("/metrics", promhttp.HandlerFor(a.metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", a.ifProfiling(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", a.ifProfiling(pprof.Profile))
	mux.HandleFunc("/debug/pprof/trace", a.ifProfiling(pprof.Trace))
	// pprof.Cmdline is left out: the command line may hold a password.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := a.place.Run(func() { mux.ServeHTTP(w, r) }); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
}

func (a *Admin) readyz(w http.ResponseWriter, _ *http.Request) {
	if err := a.node.Ready(); err != nil {
		http.Error(w, "not ready: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

func (a *Admin) ifProfiling(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !a.cfg.Load().Pprof {
			http.Error(w, "profiling is off; turn on the pprof setting", http.StatusNotFound)
			return
		}
		next(w, r)
	}
}

func (a *Admin) readyGauge() prometheus.Collector {
	opts := prometheus.GaugeOpts{Name: "pgcarpool_ready", Help: "1 while /readyz succeeds."}
	return prometheus.NewGaugeFunc(opts, func() float64 {
		if a.node.Ready() != nil {
			return 0
		}
		return 1
	})
}
