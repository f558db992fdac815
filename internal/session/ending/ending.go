// Package ending decides what a client is told when its request cannot run or its backend is lost, and whether its
// session goes on. It has no socket, lock or clock.
//
// Some drivers take a FATAL error or a closed socket for a stale connection, and send the statement again without
// telling the application. None does so after ERROR and ReadyForQuery, so that is how a statement ends that may have
// committed. The session then ends too, since the statement could still commit after the client's next one.
package ending

import "errors"

// Why a session ends. It may also end with a *wire.Error, which is sent to the client as FATAL.
var (
	ErrClientLeft = errors.New("the client has left")
	ErrReset      = errors.New("the stream to the client is broken")
	ErrClose      = errors.New("the client could not take an error, and connects again after a close")
	ErrExited     = errors.New("the client has had its own error as FATAL, as under exit_on_error")
	ErrTold       = errors.New("the client has been told of a lost backend")
	ErrDraining   = errors.New("the node is draining")
	ErrSeenOff    = errors.New("the client has been told of the drain")
	ErrUnheeded   = errors.New("the client of a draining node goes by the close alone")
)

// Outcome is what becomes of a request and its session.
type Outcome uint8

// The outcomes. After the first three, the client stays connected.
const (
	GoOn        Outcome = iota // the client is told nothing
	Fail                       // the request ends in ERROR and ReadyForQuery
	FailAndDoom                // the same, and the next request is told why the session ends
	FailAndEnd                 // the same, and the session ends
	Fatal                      // FATAL, and the close
	Exit                       // the close, behind a FATAL error that the client has
	Close                      // the close alone
	Reset                      // a reset, which drivers take for an unknown outcome
)

// Stays reports whether the client stays connected.
func (o Outcome) Stays() bool { return o <= FailAndDoom }
