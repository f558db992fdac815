// Package overhead measures the round trips that a node makes for its own ends, which a direct connection would not.
package overhead

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metric is the name of the summary, whose label "kind" has a Kind's name.
const Metric = "pgcarpool_overhead_seconds"

// Kind is a purpose of such round trips.
type Kind uint8

// The kinds.
const (
	Other Kind = iota
	Check
	Catalog
	Sweep
	Scrub
	Study
	Login
	Lookup
	Barrier
	Kinds // their number
)

var kinds = [Kinds]struct{ name, about string }{
	Other:   {"other", "Giving a backend its client's settings and statements, and the like."},
	Check:   {"check", "Confirming that a backend may serve the next client. Each transaction has one."},
	Catalog: {"catalog", "Reading definitions. It rises with DDL, new statements and new backends."},
	Sweep:   {"sweep", "Reading back a session's state, after SET, LISTEN, locks, temporary objects or DDL."},
	Scrub:   {"scrub", "Resetting a backend after that."},
	Study:   {"study", "Planning or verifying a merged write. It rises with DDL and new statements."},
	Login:   {"login", "Opening a backend. If that is frequent, raise max-backends, or see backends_spoiled_total."},
	Lookup:  {"lookup", "Checking clients' logins, and the server's health."},
	Barrier: {"barrier", "Making commits durable after a skipped row, a low synchronous_commit or unproved code."},
}

func (k Kind) String() string { return kinds[k].name }

// About explains a kind to an operator.
func (k Kind) About() string { return kinds[k].about }

// Meter is that of one upstream. It is safe for concurrent use, and nil measures nothing.
type Meter [Kinds]prometheus.Observer

// New registers the metric.
func New(reg prometheus.Registerer) *Meter {
	seconds := promauto.With(reg).NewSummaryVec(prometheus.SummaryOpts{
		Name: Metric, Help: "Time that the node has waited for round trips of its own, by their purpose.",
	}, []string{"kind"})
	m := new(Meter)
	for k := range Kinds {
		m[k] = seconds.WithLabelValues(k.String())
	}
	return m
}

// Since books one piece of work that has just ended.
func (m *Meter) Since(k Kind, began time.Time) {
	if m != nil {
		m[k].Observe(time.Since(began).Seconds())
	}
}
