package pool

import (
	"cmp"
	"slices"
	"time"
)

// Snapshot is the pool's state at one moment.
type Snapshot struct {
	Max      int // Config.MaxBackends
	Budget   int // below Max while the server is full
	Paused   bool
	Primary  string // its address
	Logins   []LoginInfo
	Backends []BackendInfo
}

// LoginInfo sums up one role in one database.
type LoginInfo struct {
	Database, User string
	Clients        int
	Idle           int
	Busy           int // leased and not pinned, or being opened
	Pinned         int
	Waiting        int
	LongestWait    time.Duration
	Refusal        string // why the database refuses it new backends, if it does
}

// BackendInfo describes one backend.
type BackendInfo struct {
	Database, User string
	PID            uint32 // 0 while it is being opened
	Class          Class  // of its current or last lease
	State          string // opening, idle, busy, pinned or closing
	Since          time.Time
}

// Snapshot returns the pool's state, with logins in order of database and user.
func (p *Pool) Snapshot() Snapshot {
	p.mu.Lock()
	defer p.mu.Unlock()
	snap := Snapshot{Max: p.config.MaxBackends, Budget: p.budget.size, Paused: p.paused, Primary: p.upstream.Primary()}
	for _, g := range p.groups {
		if len(g.slots) > 0 || g.members.Len() > 0 || g.waiting() {
			snap.Logins = append(snap.Logins, g.describe())
		}
	}
	slices.SortFunc(snap.Logins, func(a, b LoginInfo) int {
		return cmp.Or(cmp.Compare(a.Database, b.Database), cmp.Compare(a.User, b.User))
	})
	for _, s := range p.slots {
		info := BackendInfo{Database: s.group.key.database, User: s.group.key.user, Class: s.class, State: s.stateName(), Since: s.since}
		if s.conn != nil {
			info.PID = s.conn.PID
		}
		snap.Backends = append(snap.Backends, info)
	}
	return snap
}

func (g *group) describe() LoginInfo {
	info := LoginInfo{Database: g.key.database, User: g.key.user, Clients: g.members.Len(), Idle: len(g.idle)}
	for _, s := range g.slots {
		switch {
		case s.pinned:
			info.Pinned++
		case s.state == leased || s.state == dialing:
			info.Busy++
		}
	}
	for class := range classes {
		if q := &g.queues[class]; q.requests.Len() > 0 {
			info.Waiting += q.requests.Len()
			info.LongestWait = max(info.LongestWait, time.Since(q.head().arrived))
		}
	}
	if g.refusal != nil {
		info.Refusal = g.refusal.Err.Message
	}
	return info
}

func (s *slot) stateName() string {
	if s.pinned {
		return "pinned"
	}
	return [...]string{dialing: "opening", idle: "idle", leased: "busy", closing: "closing"}[s.state]
}
