package primary

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

// This file has the roll calls that no dial asks for.

// seekLimit is for a login at another host while the primary is late, since that host may be silent too.
const seekLimit = time.Second

// chooses reports whether this process has a primary, and others to compare it with.
func (u *Upstream) chooses() bool { return u.Generation() > 0 && !u.Config().Standby && !u.Follows() }

// newcomerTime is for how long a replication connection is new.
const newcomerTime = 3 * time.Second

// mayBeNewcomer reports whether the primary has a new replication connection, and a host has yet to be seen to follow it.
// That takes two sightings, and until then a failover to the host needs the operator.
func (u *Upstream) mayBeNewcomer(address string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	h, seen := &u.history, u.memory.Others[address]
	return h.senders.pids != "{}" && time.Since(h.attached) < newcomerTime && (seen.Follows != u.memory.Started || seen.At.Before(h.attached))
}

// scout asks one other host while the primary is in use. Where it matters, works checks the primary once that host has answered.
// It chooses nothing: a rival fails the next check, and the outage that follows calls the roll.
func (u *Upstream) scout(ctx context.Context, address string, nodes int, paused bool, works func() bool) {
	r := u.newRoll(u.ownCaller(), paused)
	defer r.close()
	i := slices.IndexFunc(r.answers, func(a answer) bool { return a.Address == address })
	if i <= 0 || r.answers[0].Address != r.primary || !u.chooses() {
		return
	}
	before := u.Memory().Progress // which a standby that keeps pace has reached when it answers
	r.answers[i] = u.lookAt(ctx, address, nodes)
	r.answers[0].Report = Report{Run: u.Memory().Run, State: Late}
	other, m := r.answers[i], u.Memory()
	doubtful := other.State == Writable || other.State == Standby && m.sighting(other.Run).Follows != m.Started
	if asked := time.Now(); !doubtful || works() {
		mark := u.LastMark()
		r.answers[0].LSN = u.flushed()
		r.answers[0].State, r.answers[0].Asked, r.answers[0].Stuck = Writable, asked, mark != nil && mark.Standby && mark.Absent
	}
	u.choosing.Lock()
	defer u.choosing.Unlock()
	if u.Generation() == r.generation {
		m = u.Memory()
		m.Progress = before
		u.note(ctx, m.note(r.reports(), paused))
	}
}

// seekSuccessor is for when a check of the primary is late, and does not wait for that. It reports whether it has found a primary.
func (u *Upstream) seekSuccessor(ctx context.Context, paused bool) (found bool) {
	r := u.newRoll(u.ownCaller(), paused)
	defer r.close()
	last := u.checked.Load()
	if r.answers[0].Address != r.primary || !u.chooses() {
		return false
	}
	if r.early = !u.silent.Load(); last == nil || !last.Unheard() { // a busy server needs no further login, unless it is about to be left
		r.record(0, answer{Report: silence(r.primary)})
	}
	seeking, stop := context.WithTimeout(ctx, seekLimit+lastChance)
	defer stop()
	if r.call(seeking); ctx.Err() != nil {
		return false
	}
	c, err := r.conclude(ctx)
	if err == nil {
		c.Quit()
	}
	return err == nil
}

// use takes the operator's word that a host is the primary, whatever the others are. It holds for this run of it.
func (u *Upstream) use(ctx context.Context, address string) error {
	r := u.newRoll(u.ownCaller(), false)
	defer r.close()
	r.orders.Named = address
	r.call(ctx)
	for _, a := range r.answers {
		if a.Address == address && a.conn == nil {
			return fmt.Errorf("%s cannot be used: %w", address, cmp.Or(a.err, ctx.Err()))
		}
	}
	c, err := r.conclude(ctx)
	if err == nil {
		c.Quit()
	}
	return err
}

// lookBack reads how far a primary that still answers has got, so that a successor which has all of that costs no client its session.
func (u *Upstream) lookBack(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, u.Config().ConnectTimeout)
	defer cancel()
	if last := u.checked.Load(); last != nil {
		if c, err := u.DialBeside(ctx, last); err == nil {
			_ = u.followHistory(ctx, c) // the last check then counts
			c.Quit()
		}
	}
}
