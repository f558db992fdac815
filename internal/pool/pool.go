// Package pool shares one budget of backends among all of a node's work.
//
// Acquire leases a backend, and Release or Discard ends the lease. Verify and
// Profile answer what a login needs to know, and Join tells the pool that a
// login has a client.
package pool

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/recent"
)

// Pool is a node's backends. It is safe for concurrent use.
//
// Every backend occupies a slot from before it is dialled until its server
// process has ended, and there are never more slots than the budget's size.
// A request needs two things: its class must be admitted by the budget, and it
// must get a slot of its login, by taking an idle one, by opening a new one, or
// by evicting another login's idle one. Requests that lack either wait in one
// queue for each login and class, and dispatch serves the oldest that can go
// on. One queue for all would let a login that cannot open backends, after its
// password has changed, stop everyone behind it.
type Pool struct {
	config   Config
	upstream *backend.Upstream
	log      *slog.Logger
	metrics  metrics
	profiles recent.Cache[profileKey, *Profile]

	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu         sync.Mutex // guards the rest, and all groups, slots and requests
	budget     budget
	lanes      lanes
	slots      []*slot
	groups     map[groupKey]*group
	queues     []*queue // those that are not empty
	epochs     uint64   // the last one given to a group
	generation uint64   // slots of older ones have been closed
	outage     outage
	health     error     // of the last check
	heard      time.Time // when the server last ended a login or a lease's work
	full       time.Time // when the server last had no room
	rebalanced time.Time // see planGrowth
	paused     bool
	closed     bool
}

// New starts a pool. It does not wait for the primary; see Ready.
func New(config Config, upstream *backend.Upstream, reg prometheus.Registerer, log *slog.Logger) (*Pool, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	p := &Pool{config: config, upstream: upstream, log: log, groups: map[groupKey]*group{}, health: errUnchecked}
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.profiles.MaxAge, p.profiles.Capacity, p.profiles.Load = config.LoginCache, maxProfiles, p.loadProfile
	p.lanes.byKey = map[use]*lane{}
	p.budget.resize(config.MaxBackends)
	p.register(reg)
	p.workers.Go(p.sweepLoop)
	p.workers.Go(p.healthLoop)
	return p, nil
}

// Close fails all waiting requests and closes all backends, leased ones too.
func (p *Pool) Close() {
	p.mu.Lock()
	p.closed = true
	p.refuseQueued(func(*queue) error { return errClosed })
	p.closeSlots(func(*slot) bool { return true })
	p.mu.Unlock()
	p.stop()
	p.workers.Wait()
}

// Limit returns how many leases a class can hold at once, but for those of lanes. It falls while the server is full.
func (p *Pool) Limit(class Class) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.budget.limit[class]
}

// Generation rises when the primary restarts or changes. Backends of older generations are closed.
func (p *Pool) Generation() uint64 { return p.upstream.Generation() }

// Own returns the proxy's own login.
func (p *Pool) Own() backend.Login { return p.upstream.Own() }

// Vouches reports whether the server may admit a login for who the proxy is, with no password.
func (p *Pool) Vouches() bool { return p.upstream.Vouches() }

// LoginCache returns how long an answer about a login may be reused.
func (p *Pool) LoginCache() time.Duration { return p.config.LoginCache }
