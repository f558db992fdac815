package pool

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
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
	l := p.ledger
	snap := Snapshot{Max: max(l.Limits().Backends, l.Places()), Budget: l.Places(), Paused: p.gate.Paused(), Primary: p.upstream.Primary()}
	byLogin := map[ledger.Key]LoginInfo{}
	for g := range l.Groups() {
		key := g.Key()
		key.Own = false // the proxy's own backends count with those of its role's clients
		if info := byLogin[key].plus(g); len(g.Slots()) > 0 || info.Clients > 0 || info.Waiting > 0 {
			byLogin[key] = info
		}
	}
	snap.Logins = slices.SortedFunc(maps.Values(byLogin), func(a, b LoginInfo) int {
		return cmp.Or(cmp.Compare(a.Database, b.Database), cmp.Compare(a.User, b.User))
	})
	for _, s := range p.ledger.Slots() {
		info := BackendInfo{Database: s.Key().Database, User: s.Key().User, Class: s.Class(), State: stateName(s), Since: s.Since()}
		if s.Conn() != nil {
			info.PID = s.Conn().PID
		}
		snap.Backends = append(snap.Backends, info)
	}
	return snap
}

func (info LoginInfo) plus(g *ledger.Group) LoginInfo {
	info.Database, info.User = g.Key().Database, g.Key().User
	info.Clients += g.Clients().Count()
	for _, s := range g.Slots() {
		switch stateName(s) {
		case "idle":
			info.Idle++
		case "pinned":
			info.Pinned++
		case "busy", "opening":
			info.Busy++
		}
	}
	waiting, longest := g.Waiting(time.Now())
	info.Waiting, info.LongestWait = info.Waiting+waiting, max(info.LongestWait, longest)
	if refusal := g.Refusal(); refusal != nil {
		info.Refusal = refusal.Err.Message
	}
	return info
}

func stateName(s *ledger.Slot) string {
	switch {
	case s.Pinned():
		return "pinned"
	case s.Out():
		return "busy"
	case s.State() == ledger.Idle:
		return "idle"
	case s.State() == ledger.Dialing:
		return "opening"
	}
	return "closing"
}
