package txn

import "fmt"

// phase is where a client's transaction block is.
type phase uint8

const (
	idle     phase = iota // there is none
	deferred              // the node has answered its BEGIN, which no server has yet
	stranded              // it has failed, and no server has it
	open                  // a server has it, or its BEGIN is queued
	failed                // it has failed on a server
	phases
)

func (p phase) String() string {
	return [phases]string{"idle", "deferred", "stranded", "open", "failed"}[p]
}

type event uint8

const (
	// The server's ReadyForQuery, which may come in any phase.
	readyIdle event = iota
	readyOpen
	readyFailed

	begin   // the node answers a BEGIN
	send    // the deferred BEGIN is queued for a backend
	retract // the backend has not taken it
	strand  // the block fails, and is left without a server
	rewind  // the node answers a ROLLBACK TO
	mend    // the node takes back the failure of a statement of its own
	end     // the block ends without a server
	events
)

// move is where an event leads, if it can happen.
type move struct {
	to      phase
	allowed bool
}

func to(p phase) move { return move{p, true} }

// moves lists where each event leads from each phase. Any other is a bug.
//
// A server that is idle does not end a block that it never had: it has answered a query of the node's own.
var moves = [phases][events]move{
	idle:     {readyIdle: to(idle), readyOpen: to(open), readyFailed: to(failed), strand: to(stranded), end: to(idle), begin: to(deferred), retract: to(deferred), mend: to(open)},
	deferred: {readyIdle: to(deferred), readyOpen: to(open), readyFailed: to(failed), strand: to(stranded), end: to(idle), send: to(open), rewind: to(deferred), retract: to(deferred)},
	stranded: {readyIdle: to(stranded), readyOpen: to(open), readyFailed: to(failed), strand: to(stranded), end: to(idle), rewind: to(deferred)},
	open:     {readyIdle: to(idle), readyOpen: to(open), readyFailed: to(failed), strand: to(stranded), end: to(idle), retract: to(deferred), mend: to(open)},
	failed:   {readyIdle: to(idle), readyOpen: to(open), readyFailed: to(failed), strand: to(stranded), end: to(idle), retract: to(deferred), mend: to(open)},
}

func (p *phase) fire(e event) {
	next := moves[*p][e]
	if !next.allowed {
		panic(fmt.Sprintf("event %d in a transaction that is %v", e, *p))
	}
	*p = next.to
}
