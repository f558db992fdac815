// Package status is what a node shows of its sessions: each one's state for the console, and the metrics of all.
package status

import (
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// ClientInfo is a snapshot of one session.
type ClientInfo struct {
	PID         uint32
	BackendPID  uint32 // the server's process that it holds now, or zero
	User        string
	Database    string
	Addr        string
	TLS         bool
	Application string
	State       State
	InState     time.Duration
	Spent       [states]time.Duration // in each state, since its login
	Connected   time.Time
	PinReason   string // empty unless the session keeps a backend to itself
	PinnedSince time.Time
	Merging     Text // empty unless a request is being merged
}

// State is what a session is doing.
type State uint32

// The states.
const (
	LoggingIn State = iota
	Idle
	Merging // its insert is with the merge engine
	Waiting // for a backend
	Active  // on a backend
	IdleInTransaction
	states
)

func (s State) String() string {
	return [...]string{"logging in", "idle", "merging", "waiting", "active", "idle in transaction"}[s]
}

// Status is the part of a session that other goroutines may read. Only the session changes it, but for Sweep.
type Status struct {
	state       atomic.Uint32
	since       atomic.Int64 // the plain.Moment of its last change
	spent       [states]atomic.Int64
	backend     atomic.Uint32
	application atomic.Pointer[string]
	pin         atomic.Pointer[pin]
	merging     merging

	passing plain.Moment // when its present request first wanted a backend, or zero
	series  *series      // nil until a request has passed through
}

type pin struct {
	reason string
	since  time.Time
}

// swept is set in Status.state if that has not changed since the last sweep.
const swept = 1 << 31

// State returns the present one.
func (s *Status) State() State { return State(s.state.Load() &^ swept) }

// SetState reads the clock only if the state changes. inPipeline says that the request goes on even if the session idles.
func (s *Status) SetState(state State, inPipeline bool) {
	old, passes := State(s.state.Swap(uint32(state))&^swept), state == Waiting || state == Active
	if !passes && !inPipeline {
		s.passing = 0
	}
	if begins := passes && s.passing == 0; begins || state != old {
		now := plain.Now()
		if began := s.since.Swap(int64(now)); began != 0 {
			s.spent[old].Add(int64(now) - began)
		}
		if begins {
			s.passing = now
		}
	}
}

// Sweep reports whether the session has waited for a backend, or been active on one, since the last Sweep.
func (s *Status) Sweep() bool {
	state := s.state.Load()
	busy := State(state&^swept) == Waiting || State(state&^swept) == Active
	return busy && s.state.CompareAndSwap(state, state|swept) && state&swept != 0
}

// SetBackend takes the process ID of the backend that the session holds, or zero.
func (s *Status) SetBackend(pid uint32) { s.backend.Store(pid) }

// SetApplication takes the session's application_name.
func (s *Status) SetApplication(name string) { s.application.Store(&name) }

// Pin says why the session keeps its backend. If it did so before, the time of that stays.
func (s *Status) Pin(reason string) {
	next := pin{reason, time.Now()}
	if old := s.pin.Load(); old != nil {
		next.since = old.since
	}
	s.pin.Store(&next)
}

// Unpin ends that.
func (s *Status) Unpin() { s.pin.Store(nil) }

// Fill completes a snapshot that has the facts of the client's login.
func (s *Status) Fill(info ClientInfo) ClientInfo {
	info.State, info.BackendPID, info.Merging = s.State(), s.backend.Load(), s.merging.copy()
	for i := range info.Spent {
		info.Spent[i] = time.Duration(s.spent[i].Load())
	}
	if since := plain.Moment(s.since.Load()); since != 0 {
		info.InState = time.Duration(plain.Now() - since)
	}
	info.Spent[info.State] += info.InState
	if name := s.application.Load(); name != nil {
		info.Application = *name
	}
	if pin := s.pin.Load(); pin != nil {
		info.PinReason, info.PinnedSince = pin.reason, pin.since
	}
	return info
}

// CountRequest measures a session's request that is ending, if it has passed through. idle says that it leaves no transaction open.
func (m *Metrics) CountRequest(s *Status, database, role string, idle bool) {
	if s.passing == 0 {
		return
	}
	if s.series == nil {
		s.series = m.traffic.join(database, role, m.logins)
	}
	s.series.seconds.Observe(time.Duration(plain.Now() - s.passing).Seconds())
	if s.passing = 0; idle {
		s.series.transactions.Inc()
	}
}

// Leave takes a session that has ended.
func (m *Metrics) Leave(s *Status) { m.traffic.leave(s.series) }
