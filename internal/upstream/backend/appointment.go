package backend

import (
	"context"
	"errors"
)

// Of a node's processes only the newest chooses the primary. It uses a new one only once the others have left the old.

// Appointment names the run of a server that a node uses. It is zero if the node may use none.
type Appointment struct {
	Place
	Started string // "" if the newest process has yet to meet it
}

func (c *Conn) appointment() Appointment { return Appointment{c.place(), c.server.started} }

// Herald makes an appointment known to the node's other processes.
type Herald func(context.Context, Appointment) error

// SetHerald must come before the first dial.
func (u *Upstream) SetHerald(herald Herald) { u.herald = herald }

// announce leaves standbys out, of which each process may use another.
func (u *Upstream) announce(ctx context.Context, a Appointment) error {
	u.mu.Lock()
	follows := u.appointed != nil
	u.mu.Unlock()
	if u.herald == nil || u.config.Standby || follows {
		return nil
	}
	return u.herald(ctx, a)
}

// Lead has this process choose from now on.
func (u *Upstream) Lead() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.appointed = nil
}

// Reannounce makes the present choice known.
func (u *Upstream) Reannounce(ctx context.Context) error {
	u.electing.Lock()
	defer u.electing.Unlock()
	var a Appointment
	u.mu.Lock()
	if u.Lists(u.primary.address) && !u.Lists(u.contest.By) {
		a = Appointment{u.place(), u.primary.started}
	}
	u.mu.Unlock()
	return u.announce(ctx, a)
}

// Follow lets dials reach only the appointed server. It reports whether that is not the one in use.
func (u *Upstream) Follow(a Appointment) (deposed bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if a.Started == "" && a.Place == u.place() {
		a.Started = u.primary.started
	}
	u.appointed, deposed = &a, a.Started != u.primary.started || a.Started == ""
	if deposed && a.Address != "" {
		u.moveTo(a.Place)
		u.prefer(a.Address)
	}
	return deposed
}

// checkAppointed needs u.mu.
func (u *Upstream) checkAppointed(c *Conn) error {
	if u.appointed != nil && u.appointed.Started != c.server.started {
		return errors.New("the node's newest process does not use it")
	}
	return nil
}

// Lists reports whether an address is among the hosts.
func (u *Upstream) Lists(address string) bool { return u.target.Load().placeOf(address) >= 0 }
