// Package pool shares one budget of backends among all of a node's work.
//
// Acquire leases a backend, and Release or Discard ends the lease. Stamp, Verify and
// Profile answer what a login needs to know, and Join tells the pool that a
// login has a client.
package pool

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/recent"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Pool is a node's backends. It is safe for concurrent use.
//
// Every backend occupies a slot from before it is dialled until its server
// process has ended, and no slot is added beyond the budget's size.
// A request needs two things: the budget must admit it, and it must get a slot
// of its login, by taking an idle one, by giving an idle one of another kind its own,
// by opening a new one, or by evicting another login's idle one. Requests that lack either wait in one
// queue for each login and use, and dispatch serves the queue with the fewest leases that can go
// on. One queue for all would let a login that cannot open backends, after its
// password has changed, stop everyone behind it.
type Pool struct {
	upstream   *primary.Upstream
	log        *slog.Logger
	metrics    metrics
	monitor    *primary.Monitor
	reloads    login.Reloads
	stamps     login.Stamps
	profiles   *login.Profiles
	dateStyles *login.DateStyles
	searches   recent.Cache[struct{}, map[string]node]
	loginCache time.Duration
	stillSince atomic.Uint64 // see Tell
	instance   string        // tells this process from all other nodes
	siblings   []string

	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu sync.Mutex // guards the rest, and all groups, queues, slots and requests
	ledger
	deferred   []func() // what unlock runs
	answered   *request // whom unlock wakes
	self       Self     // nil until Introduce
	listen     netip.AddrPort
	kin        func(context.Context, Plea) bool // see SetKin
	herald     func(context.Context, Accepted)
	judge      Judge
	claim      claim
	configured int          // the max-backends of all the node's processes together
	senders    int          // replication connections, which have no slots
	entered    []process    // those of them that a pause waits for
	pinning    []*pinWaiter // oldest first

	generation          uint64          // slots of older ones have been closed
	calm                context.Context // ends with that generation, and when an outage begins
	endCalm             context.CancelFunc
	starved             span          // for which statements have waited and none has got a backend
	resumed             chan struct{} // closed when the latest pause ends
	pausedAt            time.Time     // when it began
	pausedOn            string        // see PausedOn
	pausedSince         time.Time     // see PausedSince
	passedSinceFence    bool          // see notePassed
	triggerAsked        time.Time     // see OwnLoginWrites
	redirected          bool          // upstream has changed in a pause, and no host has answered since
	glanced, glanceDebt time.Time     // see glanceAfterWork

	orphans  *orphans      // nil if there are none
	enlisted chan struct{} // see enlist
	draining bool          // no pause will end
	closed   bool

	senderLogins int           // see enterLogin
	senderTrial  chan struct{} // held during TryReplication
}

// New starts a pool. It does not wait for the primary; see Ready.
func New(config Config, upstream *primary.Upstream, reg prometheus.Registerer, log *slog.Logger) (*Pool, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	p := &Pool{
		upstream: upstream, log: log, loginCache: config.LoginCache, configured: config.MaxBackends,
		instance: rand.Text()[:instanceLen], claim: claim{leastAutomatic, leastAutomatic}, orphans: &orphans{since: time.Now(), life: config.OrphanWait},
		senderTrial: make(chan struct{}, 1), enlisted: make(chan struct{}, 1),
	}
	p.ledger = ledger{config: config, groups: map[groupKey]*group{}, triggers: p.dialWrites}
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.calm, p.endCalm = context.WithCancel(p.ctx)
	p.monitor = primary.NewMonitor(upstream, monitored{p}, log)
	p.stamps.Query, p.stamps.Reloads, p.stamps.Log = p.queryStamp, &p.reloads, log
	p.profiles = login.NewProfiles(config.LoginCache, &p.reloads, p.lookUpAs)
	p.dateStyles = login.NewDateStyles(&p.reloads, p.readDateStyle)
	p.searches.MaxAge, p.searches.Capacity, p.searches.Load = time.Minute, 1, p.search
	p.resize()
	p.register(reg)
	p.workers.Go(p.sweepLoop)
	p.workers.Go(func() { p.monitor.Run(p.ctx) })
	go p.keepRoster() // Close waits for no disk
	return p, nil
}

// unlock releases p.mu, and then does what might have blocked under it.
func (p *Pool) unlock() {
	deferred, answered := p.deferred, p.answered
	p.deferred, p.answered = nil, nil
	p.mu.Unlock()
	for answered != nil {
		r := answered
		answered, r.behind = r.behind, nil
		r.done <- struct{}{}
	}
	for _, do := range deferred {
		do()
	}
}

// note logs a line once p.mu has been released.
func (p *Pool) note(level slog.Level, message string, args ...any) {
	p.deferred = append(p.deferred, func() { p.log.Log(context.Background(), level, message, args...) })
}

// Close fails all waiting requests and closes all backends, leased ones too.
func (p *Pool) Close() {
	p.mu.Lock()
	p.closed = true
	p.refuseQueued(func(*queue) error { return errClosed })
	p.closeSlots(anySlot)
	p.unlock()
	p.stop()
	p.workers.Wait()
}

// Reload applies valid settings. Backends beyond a lower limit are closed as their leases end.
func (p *Pool) Reload(config Config) {
	p.mu.Lock()
	defer p.unlock()
	p.configured, config.MaxBackends = config.MaxBackends, p.config.MaxBackends
	p.config = config
	p.applyLimit()
	p.askForCensus()
}

// ceiling returns the budget's size while the server has room.
func (p *Pool) ceiling() int {
	if limit := p.config.MaxBackends; limit > 0 {
		return max(limit-min(p.senders, max(limit, p.configured)/4), min(limit, leastAutomatic))
	}
	return p.claim.granted
}

// resize applies a new ceiling.
func (p *Pool) resize() {
	if p.full.refusal == nil || p.ceiling() < p.budget.size {
		p.budget.size = p.ceiling()
	}
	p.crowd.least = float64(p.config.BusyBackends)
	p.budget.overdraws = p.config.MaxBackends == 0 && p.full.refusal == nil
	p.dispatch()
}

// Limit returns how many leases of a class one login can hold at once. It changes with the budget.
func (p *Pool) Limit(class Class) int {
	p.mu.Lock()
	defer p.unlock()
	return p.budget.limit(class)
}

// Generation rises when the primary restarts or changes. Backends of older generations are closed.
func (p *Pool) Generation() uint64 { return p.upstream.Generation() }

// Own returns the proxy's own login.
func (p *Pool) Own() backend.Login { return p.upstream.Own() }

// OnOwnRefusal has note called with each secret that the primary refuses for that login.
func (p *Pool) OnOwnRefusal(note func(backend.Secret)) { p.upstream.OnOwnRefusal(note) }

// Home returns the database of that login, or the one that stands in for it.
func (p *Pool) Home() string { return p.upstream.Home() }

// Vouches reports whether the server may admit a login for who the proxy is, with no password.
func (p *Pool) Vouches() bool { return p.upstream.Vouches() }

// System returns the identifier of the primary's cluster, or "".
func (p *Pool) System() string { return p.upstream.System() }

// LoginCache returns how long an answer about a login may be reused.
func (p *Pool) LoginCache() time.Duration { return p.loginCache }
