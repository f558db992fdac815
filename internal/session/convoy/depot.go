// Package convoy merges reads. A convoy is many clients' proved reads in one read-only transaction, sent in one write:
//
//	BEGIN READ ONLY, its limits, a Bind and an Execute for each read, ROLLBACK, the check, the look, Sync
//
// A read leaves nothing, so it may be taken back and run again, even once it is sent, if it is sure to have been such a read (Rerun). The rules are:
//
//  1. Nothing rides that could show or change its transaction (package form).
//  2. No client gets a convoy's error or notice. That read passes through, and those behind it ride again.
//  3. No row leaves before the check has confirmed the proofs, and the look that each shared plan is as a new one.
//  4. A convoy begins after its reads have arrived, and each takes its own snapshot. So a client sees its own writes.
//  5. A convoy's reads, their time and their waits are bounded, and a form that holds up others rests (form.Standing).
//
// A Depot has a lane for each login and set of settings. A session's Rider puts its read there, a Driver leases a backend,
// and a trip runs the convoy. See journal/convoys.md for the designs that lost.
package convoy

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/contain"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/session/options"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Depot has the lanes of one upstream.
type Depot struct {
	cfg       options.Convoy
	off       atomic.Pointer[Off]
	contained *contain.Place
	merged    prometheus.Counter
	replayed  prometheus.Counter
	sizes     prometheus.Observer
	formBytes atomic.Int64 // in all lanes
	counts    countLog

	mu    sync.Mutex
	lanes map[laneKey]*lane
}

// laneKey is all that the reads of a convoy have in common.
type laneKey struct {
	login             backend.Login
	settings, parsing settings.Set
	lent              bool // its backends get some startup parameters as settings
}

// NewDepot returns one with no lanes.
func NewDepot(cfg options.Convoy, reg prometheus.Registerer, log *slog.Logger) *Depot {
	f := promauto.With(reg)
	reads := f.NewCounterVec(prometheus.CounterOpts{
		Name: "pgcarpool_reads_total", Help: "Reads that have joined a convoy, by whether that answered them or they then ran alone.",
	}, []string{"outcome"}).WithLabelValues
	return &Depot{
		cfg: cfg, contained: contain.At("convoy", reg, log), merged: reads("merged"), replayed: reads("replayed"), lanes: map[laneKey]*lane{},
		sizes: f.NewHistogram(prometheus.HistogramOpts{
			Name: "pgcarpool_convoy_reads", Help: "Reads that were sent in one transaction.", Buckets: prometheus.ExponentialBuckets(1, 2, 8),
		}),
	}
}

// join returns a client's lane. leave must follow.
func (d *Depot) join(key laneKey, c Client) *lane {
	key.settings = key.settings.Without(settings.ApplicationName) // which no read that rides can see
	d.mu.Lock()
	defer d.mu.Unlock()
	q := d.lanes[key]
	if q == nil {
		q = newLane(d, key, c)
		d.lanes[key] = q
	}
	q.members++
	return q
}

func (d *Depot) leave(q *lane) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if q.members--; q.members == 0 {
		delete(d.lanes, q.key)
		q.forms.clear()
	}
}
