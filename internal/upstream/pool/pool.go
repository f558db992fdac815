// Package pool shares one budget of backends among all of a node's work.
//
// Acquire leases a backend, and Release or Discard ends the lease. Stamp, Verify and
// Profile answer what a login needs to know, and Join tells the pool that a
// login has a client.
//
// The pool has the lock, the dials and the timers. Others decide: ledger who gets a backend, gate whether any work
// may begin, login which clients may stay, and share how large the budget is.
package pool

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/internal/upstream/questions"
	"github.com/pgcarpool/pgcarpool/internal/upstream/share"
)

// Pool is a node's backends. It is safe for concurrent use.
type Pool struct {
	Configuration *logins.Configuration

	upstream   *primary.Upstream
	log        *slog.Logger
	metrics    metrics
	monitor    *primary.Monitor
	node       *share.Node
	reloads    logins.Reloads
	line       *questions.Line
	stamps     logins.Stamps
	passing    logins.Passing
	profiles   *logins.Profiles
	dateStyles *logins.DateStyles
	loginCache time.Duration
	warden     atomic.Pointer[Warden]
	rotates    atomic.Bool
	lacksOwn   atomic.Bool               // as of the last sweep
	stillSince atomic.Uint64             // see Tell
	resumed    atomic.Pointer[time.Time] // when the last pause ended
	orphans    atomic.Pointer[gate.Orphans]
	pulse      pulse
	straysMu   sync.Mutex
	strays     *gate.Orphans // see currentStrays

	spareRequests sync.Pool // saves a busy node two allocations for each transaction

	senderTrial chan struct{} // held during TryReplication

	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu       sync.Mutex // guards the rest; unlock releases it
	gate     gate.Gate
	ledger   *ledger.Ledger
	accounts *logins.Accounts
	deferred []func()          // what unlock runs
	answered []*ledger.Request // whom unlock wakes

	pauseTimeout time.Duration
	affinity     bool
	kin          func(context.Context, Plea) bool // see SetKin
	herald       func(context.Context, Accepted)
	entered      []process                // replication connections that a pause waits for
	senderLogins int                      // see enterLogin
	readers      map[string]backend.Login // by database; see Reader
	replacing    map[*logins.Account]bool // see replacePinned
	consoles     map[string]int           // the logins to the console that are being checked, by their roles

	calm                context.Context // ends with the primary's generation, and when an outage begins
	endCalm             context.CancelFunc
	triggerAsked        time.Time // see OwnLoginWrites
	glanced, glanceDebt time.Time // see glanceAfterWork
}

// New starts a pool. It does not wait for the primary; see Ready.
func New(config Config, upstream *primary.Upstream, reg prometheus.Registerer, log *slog.Logger) (*Pool, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	p := &Pool{
		upstream: upstream, log: log, loginCache: config.LoginCache, replacing: map[*logins.Account]bool{},
		readers: map[string]backend.Login{}, senderTrial: make(chan struct{}, 1),
	}
	p.spareRequests.New = func() any { return &ledger.Request{Done: make(chan struct{}, 1)} }
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.calm, p.endCalm = context.WithCancel(p.ctx)
	p.orphans.Store(gate.SuspectOrphans(config.OrphanWait)) // the node may have been restarted
	p.node = share.NewNode(config.Limits(), p.queryOwnPrepared, log)
	p.consoles = map[string]int{}
	p.ledger = ledger.New(&p.gate, p.dialWrites, rand.New(rand.NewPCG(rand.Uint64(), 0)))
	p.accounts = logins.NewAccounts(p.ledger, logins.Effects{Step: p.step, Later: p.later, Vet: p.vetSoon}, log)
	upstream.SetAudience(p.audience)
	p.monitor = primary.NewMonitor(upstream, monitored{p}, log)
	p.line = p.newLine()
	p.stamps.Query, p.stamps.Reloads, p.stamps.Log = p.QueryOften, &p.reloads, log
	upstream.AskAtLogin(logins.CountsSQL)
	p.passing.Snapshots.With = p.withSnapshotter
	p.profiles = logins.NewProfiles(config.LoginCache, p.LoginStretch, &p.reloads, p.lookUpAs)
	p.Configuration = logins.NewConfiguration(&p.reloads, func(exchange func(context.Context, *backend.Conn) error) error { return p.WithOwn(p.ctx, exchange) }, p.withOwnElsewhere)
	p.dateStyles = logins.NewDateStyles(&p.reloads, p.readDateStyle)
	p.configure(config)
	p.register(reg)
	p.workers.Go(p.sweepLoop)
	p.workers.Go(func() { p.pulse.run(p.ctx) })
	p.workers.Go(func() { p.monitor.Run(p.ctx) })
	return p, nil
}

// unlock releases p.mu, and then does what might have blocked under it.
func (p *Pool) unlock() {
	if len(p.deferred)+len(p.answered) == 0 {
		p.mu.Unlock()
		return
	}
	var room [4]*ledger.Request
	deferred, answered := p.deferred, append(room[:0], p.answered...)
	p.deferred, p.answered = nil, p.answered[:0]
	p.mu.Unlock()
	for _, r := range answered {
		r.Done <- struct{}{}
	}
	for _, do := range deferred {
		do()
	}
}

// locked returns what read does under p.mu. Inlined into another package it allocates, so it is for calls that are rare.
func locked[T any](p *Pool, read func() T) T {
	p.mu.Lock()
	defer p.unlock()
	return read()
}

func (p *Pool) later(do func()) { p.deferred = append(p.deferred, do) }

// note logs a line once p.mu has been released.
func (p *Pool) note(level slog.Level, message string, args ...any) {
	p.later(func() { p.log.Log(context.Background(), level, message, args...) })
}

// Close fails all waiting requests and closes all backends, leased ones too.
func (p *Pool) Close() {
	p.mu.Lock()
	p.gate.Close()
	p.step(ledger.GateShut{})
	p.closeSlots(anySlot)
	p.unlock()
	p.stop()
	p.workers.Wait()
}

// Reload applies valid settings. Backends beyond a lower limit are closed as their leases end.
func (p *Pool) Reload(config Config) {
	p.node.Reload(config.Limits())
	p.configure(config)
	p.monitor.Hurry()
}

func (p *Pool) configure(config Config) {
	p.mu.Lock()
	defer p.unlock()
	p.pauseTimeout, p.affinity = config.PauseTimeout, config.Affinity
	p.step(ledger.Configure{
		Busy: config.BusyBackends, Wait: config.Wait, LookupWait: 2 * p.connectTimeout(), IdleTimeout: config.IdleTimeout,
	})
	p.resize()
}

func (p *Pool) connectTimeout() time.Duration { return p.upstream.Config().ConnectTimeout }

// Limit returns how many leases of a class one login can hold at once. It changes with the budget.
func (p *Pool) Limit(class Class) int {
	p.mu.Lock()
	defer p.unlock()
	return p.ledger.Limit(class)
}

// Patience returns how long a request of a class may wait.
func (p *Pool) Patience(class Class) time.Duration {
	p.mu.Lock()
	defer p.unlock()
	return p.ledger.Patience(class)
}

// Needed reports whether a client that could give up its backend should: another waits, or the pool is paused or too large.
func (p *Pool) Needed() bool {
	p.mu.Lock()
	defer p.unlock()
	return p.ledger.Needed()
}

// NoteStrain says that the server has more work than it can do just now.
func (p *Pool) NoteStrain() { p.tell(ledger.Overloaded{}) }

// NoteDelay takes the time for which a request now waits for one of the server's processors.
func (p *Pool) NoteDelay(length time.Duration) { p.tell(ledger.Delayed(length)) }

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

// Hosts returns the addresses that upstream lists.
func (p *Pool) Hosts() []string { return p.upstream.Hosts() }

// LoginCache returns how long an answer about a login may be reused.
func (p *Pool) LoginCache() time.Duration { return p.loginCache }

// LoginStretch returns a factor for that, so that many nodes together try a login no more often than a few.
func (p *Pool) LoginStretch() int { return 1 + p.node.Nodes()/ledger.ManyNodes*2 }
