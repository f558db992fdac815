package cancel

import (
	"context"
	"math/rand/v2"
)

// Kin are the other processes that a node has after an upgrade. A request reaches only the newest.
type Kin struct {
	Seat, Seats int // this one's place among them
	Deliver     func(context.Context, Key) (found bool)
}

// SetKin must come before the first Register.
func (r *Registry) SetKin(kin Kin) { r.kin = kin }

// Deliver takes a request from one of the kin.
func (r *Registry) Deliver(key Key) (found bool) { return r.deliver(key) == "delivered" }

// drawSlot keeps to slots that none of the kin draws, while those are sparse, so that KILL names one client.
func (r *Registry) drawSlot() uint32 {
	if seats := r.kin.Seats; seats > 0 && 2*seats*len(r.entries) < 1<<slotBits {
		return uint32(rand.N(1<<slotBits/seats)*seats + r.kin.Seat)
	}
	return rand.Uint32N(1 << slotBits)
}
