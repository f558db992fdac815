package pool

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Snapshot is the pool's state at one moment.
type Snapshot struct {
	Max      int // Config.MaxBackends, or the node's share of the server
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
	defer p.unlock()
	snap := Snapshot{Max: max(p.ceiling(), p.budget.places()), Budget: p.budget.places(), Paused: p.paused, Primary: p.upstream.Primary()}
	byLogin := map[groupKey]LoginInfo{}
	for key, g := range p.groups {
		key.own = false // the proxy's own backends count with those of its role's clients
		if info := g.addTo(byLogin[key]); len(g.slots) > 0 || info.Clients > 0 || info.Waiting > 0 {
			byLogin[key] = info
		}
	}
	snap.Logins = slices.SortedFunc(maps.Values(byLogin), func(a, b LoginInfo) int {
		return cmp.Or(cmp.Compare(a.Database, b.Database), cmp.Compare(a.User, b.User))
	})
	for _, s := range p.slots {
		info := BackendInfo{Database: s.group.key.database, User: s.group.key.user, Class: s.queue.class, State: s.stateName(), Since: s.since}
		if s.conn != nil {
			info.PID = s.conn.PID
		}
		snap.Backends = append(snap.Backends, info)
	}
	return snap
}

func (g *group) addTo(info LoginInfo) LoginInfo {
	info.Database, info.User = g.key.database, g.key.user
	info.Clients += g.members.Len()
	info.Idle += len(g.idle)
	for _, s := range g.slots {
		switch {
		case s.pinned:
			info.Pinned++
		case s.state == leased || s.state == dialing || s.state == converting:
			info.Busy++
		}
	}
	for _, q := range g.queues {
		if q.requests.Len() > 0 {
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
	return [...]string{dialing: "opening", converting: "opening", lingering: "closing", idle: "idle", leased: "busy", closing: "closing"}[s.state]
}
