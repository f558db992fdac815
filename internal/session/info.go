package session

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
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

// published is the part of a session that other goroutines may read.
type published struct {
	state       atomic.Uint32
	activity    activity
	backend     atomic.Uint32
	application atomic.Pointer[string]
	pin         atomic.Pointer[pinInfo]
}

type pinInfo struct {
	reason string
	since  time.Time
}

func (s *session) state() State { return State(s.published.state.Load() &^ sweptFlag) }

// Clients lists the sessions, oldest first.
func (m *Manager) Clients() []ClientInfo {
	m.mu.Lock()
	infos := make([]ClientInfo, 0, len(m.sessions))
	for _, s := range m.sessions {
		infos = append(infos, s.info())
	}
	m.mu.Unlock()
	slices.SortFunc(infos, func(a, b ClientInfo) int {
		return cmp.Or(a.Connected.Compare(b.Connected), cmp.Compare(a.PID, b.PID))
	})
	return infos
}

func (s *session) info() ClientInfo {
	info := ClientInfo{
		PID: s.pid, User: s.client.Login.User, Database: s.client.Login.Database,
		Addr: s.client.Raw.RemoteAddr().String(), TLS: s.client.Conn != s.client.Raw,
		State: s.state(), BackendPID: s.published.backend.Load(), Connected: s.connected,
	}
	info.InState, info.Spent = s.published.activity.read(info.State)
	if name := s.published.application.Load(); name != nil {
		info.Application = *name
	}
	if pin := s.published.pin.Load(); pin != nil {
		info.PinReason, info.PinnedSince = pin.reason, pin.since
	}
	return info
}
