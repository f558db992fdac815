// Package merge parks the single-row inserts of many clients, flushes them
// together, and gives each client its own outcome.
//
// A row's path: Client.Insert finds the statement's template, which binds its
// parameters to a shape. The row parks in that shape's queue. A flight takes a
// batch from the queue, flushes it on a backend, and wakes each row's client.
//
// The promises rest on four rules.
//
//   - A row has one owner at a time: its client, a queue, or a flight. A client
//     can take it back only from a queue, so a row that was sent always gets its
//     true outcome.
//   - A row is sent again only after flush.RolledBack. After flush.Uncertain its
//     client is told so, and nothing else happens to it.
//   - No error of a batch is given to a client. A row that may be at fault is
//     replayed alone by its session, and the server's answer to that is relayed.
//   - A batch commits only if its table was, under lock, still what its plan assumes.
package merge

import (
	"context"
	"errors"
	"hash/maphash"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pgcarpool/internal/pool"
)

// Config holds the limits of merging.
type Config struct {
	ParkTimeout  time.Duration `name:"park-timeout" default:"30s" help:"Time that an insert may wait unsent before it is refused."`
	FlushTimeout time.Duration `name:"flush-timeout" default:"30s" help:"Time that the database gets to answer a flush. After it, the outcome of the flush's rows is uncertain."`
	MaxTemplates int           `name:"max-insert-forms" default:"10000" help:"Most forms of INSERT whose plans are kept. Past it, the least recently used are planned again when they return."`
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config {
	return Config{ParkTimeout: 30 * time.Second, FlushTimeout: 30 * time.Second, MaxTemplates: 10000}
}

// Validate checks the settings.
func (c Config) Validate() error {
	switch {
	case c.ParkTimeout <= 0:
		return errors.New("park-timeout: must be more than 0")
	case c.FlushTimeout <= 0:
		return errors.New("flush-timeout: must be more than 0")
	case c.MaxTemplates < 2:
		return errors.New("max-insert-forms: must be at least 2")
	}
	return nil
}

// Engine merges the inserts of one node. It is safe for concurrent use.
type Engine struct {
	config  Config
	pool    *pool.Pool
	log     *slog.Logger
	metrics *metrics
	began   time.Time

	ctx    context.Context // ends at Close
	noWait context.Context // has ended already
	stop   context.CancelFunc
	tasks  sync.RWMutex // each background task holds it for reading

	cache     cache
	spellings spellings
	crowd     crowd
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
	e.cache.init(config.MaxTemplates)
	e.spellings.seed = maphash.MakeSeed()
	return e
}

// Close refuses parked rows, and waits for running flushes.
func (e *Engine) Close() {
	e.stop()
	e.tasks.Lock()
	defer e.tasks.Unlock()
	e.cache.init(e.config.MaxTemplates)
}

// SchemaChanged tells the engine that DDL may have committed, so that no
// description from before it is given out unchecked.
func (e *Engine) SchemaChanged() { e.schemaChanged.store(e.now()) }

// spawn runs task in the background. One that starts after Close ends at once, as e.ctx has.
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
