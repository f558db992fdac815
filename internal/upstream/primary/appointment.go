package primary

import (
	"context"
	"errors"
)

// Of a node's processes only the newest chooses the primary. It uses a new one only once the others have left the old.

// Appointment names the run of a server that a node uses. It is zero if the node may use none.
type Appointment struct {
	Run               // its Started is "" if the newest process has yet to meet it
	Follows  string   // as in the newest process's Sighting of it as a standby
	Slot     string   // likewise
	Settled  uint64   // likewise
	Succeeds string   // the Started of the run before
	Shares   Heritage // and how much of that one's history a standby has shown it to have, after a crash
}

var errNotAppointed = errors.New("the node's newest process does not use it")

// Herald makes an appointment known to the node's other processes.
type Herald func(context.Context, Appointment) error

// SetHerald must come before the first dial.
func (u *Upstream) SetHerald(herald Herald) { u.herald = herald }

// Follows reports whether a newer process chooses for this one.
func (u *Upstream) Follows() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.appointed != nil
}

// announce leaves standbys out, of which each process may use another.
func (u *Upstream) announce(ctx context.Context, a Appointment) error {
	if u.herald == nil || u.Config().Standby || u.Follows() {
		return nil
	}
	return u.herald(ctx, a)
}

// Lead has this process choose from now on. If the last leader used no server, it needs evidence anew.
func (u *Upstream) Lead() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.appointed != nil && u.appointed.Address == "" {
		u.memory.Contested = true
	}
	u.appointed = nil
}

// Reannounce makes the present choice known.
func (u *Upstream) Reannounce(ctx context.Context) error {
	u.choosing.Lock()
	defer u.choosing.Unlock()
	var a Appointment
	u.mu.Lock()
	if m := u.memory; u.Lists(m.Address) && !m.Contested {
		a = Appointment{Run: Run{m.Place, u.started}}
	}
	u.mu.Unlock()
	return u.announce(ctx, a)
}

// Follow lets dials reach only the appointed server. It reports whether that is not the one in use.
func (u *Upstream) Follow(a Appointment) (deposed bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if a.Started == "" && a.Place == u.memory.Place {
		a.Started = u.started
	}
	u.appointed, deposed = &a, a.Started != u.started || a.Started == ""
	u.memory.Contested = false // the leader judges that
	if deposed && a.Address != "" {
		u.remember(u.memory.moveTo(a.Run))
		u.started = ""
	}
	return deposed
}

// mayUse needs u.mu.
func (u *Upstream) mayUse(r Run) bool { return u.appointed == nil || u.appointed.Started == r.Started }
