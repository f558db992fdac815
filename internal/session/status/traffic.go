package status

import (
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// otherLogins are the labels of all that have no series of their own.
var otherLogins = loginLabels{"(other)", "(other)"}

type loginLabels [2]string // database and role

// traffic measures what passes through, with series for a bounded number of databases and roles.
type traffic struct {
	seconds      *prometheus.HistogramVec
	transactions *prometheus.CounterVec
	other        *series

	mu    sync.Mutex
	named map[loginLabels]*series
}

type series struct {
	seconds      prometheus.Observer
	transactions prometheus.Counter
	clients      int       // under traffic.mu
	left         time.Time // likewise: when one last did
}

// seriesGrace is how long a series outlives its clients, so that Prometheus has read its last values.
const seriesGrace = 10 * time.Minute

func newTraffic(f promauto.Factory) *traffic {
	labels := []string{"database", "role"}
	t := &traffic{
		named: map[loginLabels]*series{},
		seconds: f.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "pgcarpool_request_seconds",
			Help:    "Time to answer a query or pipeline that passes through, with the wait for a backend.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 19),
		}, labels),
		transactions: f.NewCounterVec(prometheus.CounterOpts{
			Name: "pgcarpool_transactions_total", Help: "Those of the requests that passed through which left no transaction open.",
		}, labels),
	}
	t.other = t.open(otherLogins)
	return t
}

func (t *traffic) open(l loginLabels) *series {
	return &series{seconds: t.seconds.WithLabelValues(l[:]...), transactions: t.transactions.WithLabelValues(l[:]...)}
}

// join returns a client's series. At most limit are named.
func (t *traffic) join(database, role string, limit int) *series {
	labels := loginLabels{strings.ToValidUTF8(database, "\uFFFD"), strings.ToValidUTF8(role, "\uFFFD")}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.named[labels] == nil {
		if labels == otherLogins || len(t.named) >= limit && !t.dropOne() {
			return t.other
		}
		t.named[labels] = t.open(labels)
	}
	t.named[labels].clients++
	return t.named[labels]
}

func (t *traffic) dropOne() bool {
	for labels, s := range t.named {
		if s.clients == 0 && time.Since(s.left) > seriesGrace {
			t.seconds.DeleteLabelValues(labels[:]...)
			t.transactions.DeleteLabelValues(labels[:]...)
			delete(t.named, labels)
			return true
		}
	}
	return false
}

// leave takes the result of join, or nil.
func (t *traffic) leave(s *series) {
	if s != nil && s != t.other {
		t.mu.Lock()
		defer t.mu.Unlock()
		s.clients, s.left = s.clients-1, time.Now()
	}
}
