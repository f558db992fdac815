// Package primary says which of an upstream's hosts a node uses, and watches whether that still holds.
//
// A roll call logs in at the hosts, and makes a Report of each. Choose takes those and the node's Memory, and names
// a server only on positive evidence. An Upstream does the logins and keeps the Memory, and a Monitor paces its checks.
package primary

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Change is a reading of upstream that is not in force yet.
type Change = backend.Change

// Upstream is the set of hosts of which one is the primary. It is safe for concurrent use.
type Upstream struct {
	*backend.Dialer
	log      *slog.Logger
	herald   Herald
	listen   func(context.Context, *backend.Conn) // see SetListener
	audience func() []*Told                       // see SetAudience
	nodes    func() int                           // see Node

	generation atomic.Uint64                // written under mu
	silent     atomic.Bool                  // the primary has not answered the proxy's own login in time, nor any since
	still      atomic.Bool                  // a pause has taken hold, so no client is told of a commit
	checked    atomic.Pointer[backend.Conn] // on which the latest check ran
	candidate  atomic.Pointer[string]       // see Candidate
	deputy     atomic.Pointer[deputy]       // see Deputy
	unsealed   atomic.Pointer[sealing]      // the last that has failed
	objected   atomic.Pointer[string]       // the Started of a run that another node has voted against
	ballot     ballot
	replies    replies
	posts      sync.Map // by address; see lookAt

	// These are for Config.Standby.
	trails   trails
	siblings atomic.Pointer[[]*Upstream] // see SetSiblings
	lag      atomic.Pointer[time.Duration]
	lags     atomic.Bool // the standby in use must be chosen anew

	blindToLoss sync.Once  // for a warning
	choosing    sync.Mutex // held from a call of Choose until its outcome is in force

	mu        sync.Mutex
	memory    Memory
	started   string       // of the current generation's run; "" until this process has met the chosen one
	inherited bool         // see Recall
	appointed *Appointment // the only server to use; nil if this process chooses
	history   history

	tenure    context.Context // ends when the primary is found at another host
	endTenure context.CancelFunc
}

// NewUpstream reads the URL and the files that it names. It does not connect.
func NewUpstream(config backend.Config, log *slog.Logger) (*Upstream, error) {
	dialer, err := backend.NewDialer(config, log)
	if err != nil {
		return nil, err
	}
	u := &Upstream{Dialer: dialer, log: log, listen: func(context.Context, *backend.Conn) {}, audience: func() []*Told { return nil }, nodes: func() int { return 1 }}
	u.tenure, u.endTenure = context.WithCancel(context.Background())
	return u, nil
}

// SetListener names a function that gets each new backend of the proxy's own login before its dial returns, and that of each check.
// It must come before the first dial.
func (u *Upstream) SetListener(listen func(context.Context, *backend.Conn)) { u.listen = listen }

// Generation starts at 0, and rises whenever the node takes a new or restarted primary.
func (u *Upstream) Generation() uint64 { return u.generation.Load() }

// System returns the identifier of the primary's cluster, which only its roles can learn, or "".
func (u *Upstream) System() string { return u.Memory().System }

// Memory returns what is known now.
func (u *Upstream) Memory() Memory {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.memory
}

// Recall takes a predecessor's Memory, before the first dial. Earlier versions name no run in it.
// If such a one's primary was working a moment ago, it is taken to be the run that is found in its place.
func (u *Upstream) Recall(m Memory, working bool) {
	u.inherited = working && m.Started == ""
	if u.remember(m); working && u.Config().Standby && u.Config().MaxLag > 0 { // a version that tells no time has found it within that just now
		u.trails.inherit(m.Run, cmp.Or(m.Current, time.Now()))
	}
}

// remember needs u.mu.
func (u *Upstream) remember(m Memory) {
	if was := u.memory; was.Address != "" && (m.Address != was.Address || m.succeeds(was.Place)) {
		u.endTenure()
		u.tenure, u.endTenure = context.WithCancel(context.Background())
	}
	u.memory = m
	u.SetPrimary(m.Address)
}

// uses reports whether a run is that of the current generation, and still trusted. It needs u.mu.
func (u *Upstream) uses(r Run) bool {
	return r.Started == u.started && r.Address == u.memory.Address && !u.memory.Contested && !u.lags.Load() && u.mayUse(r)
}

// preferred returns the hosts, with the primary's first.
func (u *Upstream) preferred() []string {
	hosts := u.Hosts()
	first := max(0, slices.Index(hosts, u.Primary()))
	return slices.Concat(hosts[first:], hosts[:first])
}

// DialReplication logs in as a WAL sender at the primary's address. The caller must find its process on the primary.
func (u *Upstream) DialReplication(ctx context.Context, login backend.Login, kind backend.Replication, startup map[string]string) (*backend.Conn, error) {
	return u.DialSender(ctx, login, kind, startup, func(system string, timeline uint64) error {
		if m := u.Memory(); !m.mayBeOf(Place{System: system}) || m.Timeline != 0 && timeline != m.Timeline {
			return fmt.Errorf("%w: the server at its address is of another cluster or timeline", backend.ErrNotPrimary)
		}
		return nil
	})
}
