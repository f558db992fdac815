// Package contain keeps a bug that one piece of work trips from ending the
// process, which would leave every batch in flight uncertain.
package contain

import (
	"errors"
	"log/slog"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
)

// ErrPanic is the result of work that panicked. It leaves out the cause, which
// may quote another client's data.
var ErrPanic = errors.New("internal error in pgcarpool; its log has the details")

// Place is a part of the node whose panics are contained.
type Place struct {
	name   string
	panics prometheus.Counter
	log    *slog.Logger
}

// At returns the place of the given name, such as "flush". Places that share a
// name share a counter. reg may be nil.
func At(name string, reg prometheus.Registerer, log *slog.Logger) *Place {
	panics := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "pgcarpool_panics_total", Help: "Bugs in pgcarpool that were contained.", ConstLabels: prometheus.Labels{"place": name},
	})
	if reg != nil {
		if known, ok := errors.AsType[prometheus.AlreadyRegisteredError](reg.Register(panics)); ok {
			panics = known.ExistingCollector.(prometheus.Counter)
		}
	}
	return &Place{name: name, panics: panics, log: log}
}

// Run calls work. If work panics, Run logs and counts that, and returns ErrPanic.
// The caller must then discard whatever work may have left half done. A mutex
// that work unlocks without defer stays locked.
func (p *Place) Run(work func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			p.panics.Inc()
			p.log.Error("panic contained", "place", p.name, "panic", cause, "stack", string(debug.Stack()))
			err = ErrPanic
		}
	}()
	work()
	return nil
}
