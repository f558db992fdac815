// Package merge parks the single-row inserts of many clients, flushes them
// together, and gives each client its own outcome.
//
// A row's path:
//
//  1. Client.Start (client.go) reduces the statement to its form, which is its
//     text without values, and finds the form's template (find.go).
//  2. A template is the verdict on a form (template.go, study.go): a refusal, or
//     a shape and the way in which the form's parameters fill a row of it.
//  3. The row parks in that shape's queue (park.go), and its client waits (waiter.go).
//  4. A flight (flight.go) takes a batch from the queue, flushes it on a backend,
//     recovers if that rolls back (recovery.go), and wakes each row's client.
//
// Among very many forms, the rare ones share their verdicts between roles (family.go),
// and their rows park in one queue for each scope, whatever their tables (mixer.go).
//
// The promises rest on four rules.
//
//   - A row has one owner at a time: its client, a queue, or a flight. A client
//     can take it back only from a queue, so a row that was sent always gets its
//     true outcome.
//   - A row is sent again only if it is certainly not stored. If it may be, its
//     client is told so, and nothing else happens to it.
//   - No error of a batch is given to a client. A row that may be at fault is
//     replayed alone by its session, and the server's answer to that is relayed.
//   - A batch commits only if its table was, under lock, still what its plan assumes.
package merge

import (
	"context"
	"hash/maphash"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"pgcarpool/internal/pool"
)

// Engine merges the inserts of one node. It is safe for concurrent use.
type Engine struct {
	config  Config
	pool    *pool.Pool
	log     *slog.Logger
	metrics *metrics
	began   time.Time

	ctx    context.Context // ends at Close
	noWait context.Context // has ended already, so a lease is granted at once or not at all
	stop   context.CancelFunc
	tasks  sync.RWMutex // each background task holds it for reading

	cache     cache
	shared    cache         // of rare forms, by family
	studies   *rate.Limiter // of those
	mixers    mixers
	spellings spellings
	crowd     crowd
	recent    keyMemory
	load      load
	passed    passedLog
	switches  switches
	// schemaChanged is when DDL last passed through this node.
	schemaChanged instant
}

// New returns an Engine that flushes on p's backends.
func New(config Config, p *pool.Pool, reg prometheus.Registerer, log *slog.Logger) *Engine {
	e := &Engine{config: config, pool: p, log: log, metrics: newMetrics(reg), began: time.Now()}
	e.ctx, e.stop = context.WithCancel(context.Background())
	noWait, cancel := context.WithCancel(e.ctx)
	cancel()
	e.noWait = noWait
	e.cache.init(config.MaxForms)
	e.shared.init(config.MaxForms)
	e.crowd.limit = min(crowdForms, config.MaxForms/plansAForm)
	e.studies = rate.NewLimiter(studiesASecond, studiesAtOnce)
	e.spellings.seed = maphash.MakeSeed()
	return e
}

// Close refuses parked rows, and waits for running flushes.
func (e *Engine) Close() {
	e.stop()
	e.tasks.Lock()
	defer e.tasks.Unlock()
	e.cache.init(e.config.MaxForms)
	e.shared.init(e.config.MaxForms)
}

// SchemaChanged tells the engine that DDL may have committed, so that no
// description from before it is given out unchecked.
func (e *Engine) SchemaChanged() { e.schemaChanged.store(e.now()) }

// spawn runs task in the background, and Close waits for it. A task that starts
// after Close finds that e.ctx has ended.
func (e *Engine) spawn(task func()) {
	go func() {
		e.tasks.RLock()
		defer e.tasks.RUnlock()
		task()
	}()
}

// now is the engine's clock, which is monotonic and never zero.
func (e *Engine) now() time.Duration { return time.Since(e.began) + 1 }

// instant is a time on the engine's clock that goroutines share.
type instant struct{ ns atomic.Int64 }

func (i *instant) load() time.Duration   { return time.Duration(i.ns.Load()) }
func (i *instant) store(t time.Duration) { i.ns.Store(int64(t)) }
