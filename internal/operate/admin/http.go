package admin

import (
	"errors"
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
	mux.HandleFunc("/readyz/{upstream}", a.readyz)
	mux.Handle("/metrics", promhttp.HandlerFor(prometheus.GathererFunc(a.gather), promhttp.HandlerOpts{EnableOpenMetrics: true})) // only that has exemplars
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

func (a *Admin) readyz(w http.ResponseWriter, r *http.Request) {
	chosen := named(a.upstreams, r.PathValue("upstream"))
	if len(chosen) == 0 {
		http.Error(w, "the node has no such upstream", http.StatusNotFound)
		return
	}
	if err := a.ready(chosen...); err != nil {
		http.Error(w, "not ready: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

func (a *Admin) ifProfiling(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !a.upstreams[0].cfg.Load().Pprof {
			http.Error(w, "profiling is off; turn on the pprof setting", http.StatusNotFound)
			return
		}
		next(w, r)
	}
}

// Ready returns why no new client's statement would run now, or nil.
func (a *Admin) Ready() error { return a.ready(a.upstreams...) }

// writable is Ready for an alert, which a standby that answers must not silence.
func (a *Admin) writable() error {
	for _, u := range a.upstreams {
		if err := a.ready(u); err != nil && !u.Standby {
			return err
		}
	}
	return a.Ready()
}

// ready needs only one of the upstreams. Otherwise one cluster's failure would take every node from the others' clients.
func (a *Admin) ready(upstreams ...*upstream) error {
	if err := a.node.Ready(); err != nil {
		return err
	}
	var causes []error
	for _, u := range upstreams {
		err := u.Backends.Available()
		if u.Backends.Paused() && err != nil && u.Backends.AwaitsOperator() {
			err = fmt.Errorf("the node is paused, and %w", err)
		} else if u.Backends.Paused() {
			err = errors.New("the node is paused")
		}
		if err == nil || len(upstreams) == 1 {
			return err
		}
		causes = append(causes, fmt.Errorf("%s: %w", u.Name, err))
	}
	return errors.Join(causes...)
}

func readyGauge(name, help string, labels prometheus.Labels, ready func() error) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 {
		if ready() != nil {
			return 0
		}
		return 1
	})
}
