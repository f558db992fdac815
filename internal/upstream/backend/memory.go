package backend

// Memory is what a node has learnt about primaries, as a new process inherits it. Without it, an upgrade could lead back to an old one.
type Memory struct {
	Primary  string
	System   string
	Timeline uint64
	Left     []string
}

// Memory returns what is known now.
func (u *Upstream) Memory() Memory {
	u.mu.Lock()
	defer u.mu.Unlock()
	return Memory{u.primary.address, u.lineage.system, u.lineage.timeline, u.left}
}

// Recall must come before the first dial.
func (u *Upstream) Recall(m Memory) {
	u.lineage, u.left = lineage{m.System, m.Timeline}, m.Left
	u.prefer(m.Primary)
}
