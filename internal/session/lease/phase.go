package lease

import "fmt"

// Phase is where a client is with respect to a backend.
type Phase uint8

// The phases. Only the first has no backend.
const (
	None      Phase = iota // between backends
	Running                // the client's messages go to a backend
	Saving                 // no transaction is open, and what the client has left is being read
	Scrubbing              // a scrub has been queued
	Pinned                 // something cannot move, so the client keeps the backend between transactions
)

func (p Phase) String() string {
	return [...]string{"none", "running", "saving", "scrubbing", "pinned"}[p]
}

type event uint8

const (
	attach  event = iota // a backend is leased
	run                  // a message of the client's is queued
	pass                 // the check behind it has passed
	save                 // the backend is idle, and what the client has left is to be read
	scrub                // a scrub is queued
	keep                 // state is found that cannot move
	release              // a check or a scrub is confirmed
	drop                 // the backend is closed
)

// exit is an event's way out of a phase, if it has one.
type exit struct {
	to   Phase
	open bool
}

func to(p Phase) exit { return exit{p, true} }

// exits lists where each event leads from each phase. Any other is a bug.
var exits = [...][drop + 1]exit{
	None:      {attach: to(Running)},
	Running:   {run: to(Running), pass: to(Running), save: to(Saving), scrub: to(Scrubbing), release: to(None), drop: to(None)},
	Saving:    {save: to(Saving), scrub: to(Scrubbing), keep: to(Pinned), drop: to(None)},
	Scrubbing: {save: to(Saving), release: to(None), drop: to(None)},
	Pinned:    {run: to(Running), drop: to(None)},
}

func (p *Phase) fire(e event) {
	next := exits[*p][e]
	if !next.open {
		panic(fmt.Sprintf("event %d in a lease that is %v", e, *p))
	}
	*p = next.to
}
