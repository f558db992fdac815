// Package txn is where a client is in the protocol: its transaction block, its pipeline, and whether its session can go on.
// It has no socket, lock or clock.
//
// A block is either a server's or the node's. The node keeps one until its first statement, so that an empty block
// holds no backend, and it keeps one that has failed for want of a backend. It can open either on any backend.
package txn

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// maxSavepoints bounds those that are deferred with a BEGIN.
const maxSavepoints = 64

// State belongs to one client. Its zero value is between transactions.
type State struct {
	phase     phase
	away      bool  // from Postpone to Resume, when phase is the backend's
	postponed phase // and this the client's
	block     block

	inPipeline bool // extended messages have gone to a backend, and their Sync has not
	skipping   bool // after an error, messages are dropped until a Sync
	doom       error
}

// block is what the node has answered of a transaction block.
type block struct {
	begin         string
	locals        []string // SET LOCAL commands that a backend has run, ahead of any savepoint
	savepoints    []string // quoted names, oldest first
	origin        Origin
	keepsSnapshot bool
	portal        bool // the last of these commands has left the unnamed portal
	rewound       bool // the client has rolled back to one of the savepoints
	missed        bool // it is stranded, and later transactions could rely on what it has not done
}

// Origin is how a deferred block was opened.
type Origin uint8

// The origins.
const (
	Begun    Origin = iota // by a request of its own
	Reopened               // by a BEGIN behind the end of the last block
	Chained                // by AND CHAIN. A failure does not undo its modes, as it does those of a BEGIN
)

// Status returns the status for a ReadyForQuery.
func (s *State) Status() byte {
	return [phases]byte{idle: wire.TxIdle, deferred: wire.TxOpen, open: wire.TxOpen, stranded: wire.TxFailed, failed: wire.TxFailed}[s.phase]
}

// Idle reports whether there is no block.
func (s *State) Idle() bool { return s.phase == idle }

// Open reports whether there is a block that has not failed, deferred or not.
func (s *State) Open() bool { return s.phase == open || s.phase == deferred }

// Failed reports whether there is a block that has failed, stranded or not.
func (s *State) Failed() bool { return s.phase == failed || s.phase == stranded }

// Deferred reports whether the next backend is owed a BEGIN. That stays so while it is postponed.
func (s *State) Deferred() bool { return s.phase == deferred || s.postponed == deferred }

// Stranded reports whether the block has failed, and no server has it.
func (s *State) Stranded() bool { return s.phase == stranded }

// Between reports whether the client is outside any transaction, so that its next request starts one.
func (s *State) Between() bool { return s.phase == idle && !s.MidRequest() }

// MidRequest reports whether the client's next message continues a request.
func (s *State) MidRequest() bool { return s.inPipeline || s.skipping }

// Ready takes the body of a server's ReadyForQuery, and reports whether that is valid.
func (s *State) Ready(body []byte) bool {
	switch string(body) {
	case string(wire.TxIdle):
		s.phase.fire(readyIdle)
	case string(wire.TxOpen):
		s.phase.fire(readyOpen)
	case string(wire.TxFailed):
		s.phase.fire(readyFailed)
	default:
		return false
	}
	s.skipping = false
	return true
}

// EndRequest comes with the ReadyForQuery that the client is sent.
func (s *State) EndRequest() {
	s.inPipeline, s.skipping = false, false
	if s.phase == idle {
		s.block = block{}
	}
}

// Defer takes a BEGIN that the node has answered, or one that stands for a chain.
func (s *State) Defer(sql string, origin Origin) {
	s.phase.fire(begin)
	modes := strings.ToUpper(sql)
	s.block = block{begin: sql, origin: origin, keepsSnapshot: strings.Contains(modes, "REPEATABLE") || strings.Contains(modes, "SERIALIZABLE")}
}

// Fresh reports whether the block is empty and came with the end of the last, so that its client counts as between transactions.
func (s *State) Fresh() bool {
	return s.phase == deferred && s.block.origin != Begun && !s.MidRequest()
}

// Begun reports whether a deferred block came from a BEGIN of its own.
func (s *State) Begun() bool { return s.Deferred() && s.block.origin == Begun }

// Postpone makes the state that of an idle backend, for the node's own queries ahead of the client's block.
func (s *State) Postpone() {
	if !s.away {
		s.phase, s.postponed, s.away = idle, s.phase, true
	}
}

// Resume undoes Postpone, if that is in force.
func (s *State) Resume() {
	if s.away {
		s.phase, s.postponed, s.away = s.postponed, idle, false
	}
}

// Begin returns the statement that opens the node's block on a backend.
func (s *State) Begin() string { return cmp.Or(s.block.begin, "BEGIN") }

// KeepsSnapshot reports whether that is known to ask for more than READ COMMITTED.
func (s *State) KeepsSnapshot() bool { return s.block.keepsSnapshot }

// AfterBegin returns the statements that must follow it.
func (s *State) AfterBegin() (statements []string) {
	if s.block.origin == Chained {
		statements = append(statements, "COMMIT AND CHAIN")
	}
	statements = append(statements, s.block.locals...)
	for _, name := range s.block.savepoints {
		statements = append(statements, "SAVEPOINT "+name)
	}
	return statements
}

// MayKeepLocal reports whether the node could repeat a SET LOCAL that comes next in its block.
func (s *State) MayKeepLocal() bool {
	return s.Open() && s.block.origin == Begun && len(s.block.savepoints) == 0 && len(s.block.locals) < maxSavepoints
}

// KeepLocal adds one to the statements that follow the BEGIN.
func (s *State) KeepLocal(sql string) { s.block.locals = append(s.block.locals, sql) }

// Locals returns those that it has added.
func (s *State) Locals() []string { return s.block.locals }

// Send notes that those statements have been queued.
func (s *State) Send() { s.phase.fire(send) }

// Retract undoes Send, if the backend has failed and the client has sent nothing since.
func (s *State) Retract() {
	s.phase.fire(retract)
	s.skipping = false
}

// Strand fails the block, or one that a refused request would have opened. No server has it any more.
func (s *State) Strand() { s.phase.fire(strand) }

// Mend takes back the failure of a statement of the node's own. The block is the client's again, or is lost with its backend.
func (s *State) Mend() { s.phase.fire(mend) }

// End ends the block without a server.
func (s *State) End() {
	s.phase.fire(end)
	s.block = block{}
}

// Lose takes the loss of a backend, and whether its request leaves the client in a block.
func (s *State) Lose(inBlock bool) {
	if inBlock {
		s.Strand()
	} else {
		s.End()
	}
}

// Miss notes that the client could take something in its stranded block for done. Only a rollback may follow.
func (s *State) Miss() { s.block.missed = true }

// Missed reports whether that is so.
func (s *State) Missed() bool { return s.block.missed && s.phase == stranded }

// Savepoint defers one, and reports whether it could.
func (s *State) Savepoint(name string) bool {
	if s.phase != deferred || s.HasSavepoint(name) || len(s.block.savepoints) == maxSavepoints {
		return false
	}
	s.block.savepoints = append(s.block.savepoints, name)
	return true
}

// HasSavepoint reports whether the node has answered one of that name.
func (s *State) HasSavepoint(name string) bool { return slices.Contains(s.block.savepoints, name) }

// Release drops a deferred savepoint and all later ones, and reports whether it could.
func (s *State) Release(name string) bool {
	at := slices.Index(s.block.savepoints, name)
	if s.phase != deferred || at < 0 {
		return false
	}
	s.block.savepoints = s.block.savepoints[:at]
	return true
}

// RollbackTo returns to a savepoint of a block that no server has, and reports whether it could.
func (s *State) RollbackTo(name string) bool {
	at := slices.Index(s.block.savepoints, name)
	if !moves[s.phase][rewind].allowed || at < 0 {
		return false
	}
	s.phase.fire(rewind)
	s.block = block{begin: s.block.begin, origin: s.block.origin, keepsSnapshot: s.block.keepsSnapshot, locals: s.block.locals, savepoints: s.block.savepoints[:at+1], rewound: true}
	return true
}

// Rewound reports whether the deferred block has been rolled back to a savepoint.
func (s *State) Rewound() bool { return s.block.rewound && s.phase == deferred }

// HasPortal reports whether the last deferred command has left the unnamed portal.
func (s *State) HasPortal() bool { return s.block.portal }

// SetPortal says whether it has.
func (s *State) SetPortal(left bool) { s.block.portal = left }

// InPipeline reports whether extended messages have gone to a backend, and their Sync has not.
func (s *State) InPipeline() bool { return s.inPipeline }

// SetInPipeline says whether they have.
func (s *State) SetInPipeline(in bool) { s.inPipeline = in }

// Skipping reports whether the request has failed, so that its messages are dropped until a Sync.
func (s *State) Skipping() bool { return s.skipping }

// SetSkipping says whether it has.
func (s *State) SetSkipping(skipping bool) { s.skipping = skipping }

// Doom notes that the session's state is lost, so that its next request gets cause and ends it. Nil lifts that.
func (s *State) Doom(cause error) { s.doom = cause }

// Doomed returns that cause, or nil.
func (s *State) Doomed() error { return s.doom }
