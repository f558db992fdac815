package lease

import "fmt"

// Phase is where a client is with respect to a backend.
type Phase uint8

// The phases. The first three have no backend.
const (
	None      Phase = iota // outside a transaction
	Begun                  // BEGIN has been answered, and goes to the server with the next message
	Failed                 // that transaction got no backend, and waits for its client to end it
	Running                // the client's messages go to a backend
	Saving                 // no transaction is open, and what the client has left is being read
	Scrubbing              // a scrub has been queued
	Pinned                 // something cannot move, so the client keeps the backend between transactions
)

func (p Phase) String() string {
	return [...]string{"none", "begun", "failed", "running", "saving", "scrubbing", "pinned"}[p]
}

type event uint8

const (
	begin   event = iota // the proxy answers a BEGIN
	fail                 // the begun transaction cannot reach a backend
	end                  // the client ends a transaction that has no backend
	attach               // a backend is leased
	run                  // a message of the client's is queued
	pass                 // the check behind it has passed
	save                 // the backend is idle, and what the client has left is to be read
	scrub                // a scrub is queued
	keep                 // state is found that cannot move
	release              // a check or a scrub is confirmed
	drop                 // the backend is closed
)

// exits lists where each event leads from each phase. Any other is a bug.
var exits = [...]map[event]Phase{
	None:      {begin: Begun, attach: Running, fail: Failed},
	Begun:     {attach: Running, fail: Failed, end: None},
	Failed:    {end: None},
	Running:   {run: Running, pass: Running, save: Saving, scrub: Scrubbing, release: None, drop: None},
	Saving:    {save: Saving, scrub: Scrubbing, keep: Pinned, drop: None},
	Scrubbing: {save: Saving, release: None, drop: None},
	Pinned:    {run: Running, drop: None},
}

func (p *Phase) fire(e event) {
	next, ok := exits[*p][e]
	if !ok {
		panic(fmt.Sprintf("event %d in a lease that is %v", e, *p))
	}
	*p = next
}
