package backend

import "time"

// Memory is what a node has learnt about primaries, as a new process inherits it. Without it, an upgrade could lead back to an old one.
type Memory struct {
	Place
	Left     []string
	Former   []Place
	Rivals   Rivals
	LSN, XID uint64
	Alive    time.Time
	Wrote    time.Time
	Run      Start
	Contest  Contest
}

// Memory returns what is known now.
func (u *Upstream) Memory() Memory {
	u.mu.Lock()
	defer u.mu.Unlock()
	return Memory{u.place(), u.left, u.former, u.rivals, u.history.kept.lsn, u.history.kept.xid, u.history.alive, u.history.wrote, u.history.run, u.contest}
}

// Recall must come before the first dial. If the primary was working, that dial looks for no better one.
func (u *Upstream) Recall(m Memory, working bool) {
	u.primary, u.lineage, u.inherited = identity{address: m.Address}, m.lineage(), working
	u.left, u.former, u.rivals = m.Left, m.Former, m.Rivals
	u.history.kept, u.history.alive, u.history.wrote = position{m.LSN, m.XID}, m.Alive, m.Wrote
	u.history.confirmed = progress{u.history.kept, m.Wrote}
	u.history.run, u.contest = m.Run, m.Contest
	u.prefer(m.Address)
}
