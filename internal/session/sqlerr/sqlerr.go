// Package sqlerr has the errors that a session raises itself. Where the server would raise the same one, it has the server's words.
package sqlerr

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// SQLSTATEs that sessions tell apart.
const (
	CodeUnsent             = "08001"
	CodeAborted            = "25P02"
	CodeIdleInTransaction  = "25P03"
	CodeTransactionTimeout = "25P04"
	CodeNoSavepoint        = "3B001"
	CodeTerminated         = "57P01"
	CodeIdle               = "57P05"
)

// Server returns an error that also names the server's routine, by which drivers know to prepare a statement again.
func Server(severity, code, message, file, routine string) *wire.Error {
	msg, _ := (&pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: code, Message: message, File: file, Routine: routine,
	}).Encode(nil)
	return wire.DecodeError(msg[wire.HeaderLen:])
}

// Cancelled is for a request that its client has cancelled while it waited in the node.
func Cancelled() *wire.Error {
	return wire.Errorf(wire.CodeCancelled, "canceling statement due to user request")
}

// TimedOut is the same for its statement_timeout.
func TimedOut() *wire.Error {
	return wire.Errorf(wire.CodeCancelled, "canceling statement due to statement timeout")
}

// Malformed is for a message that cannot be decoded.
func Malformed() *wire.Error { return wire.Errorf("08P01", "invalid message format") }

const terminating = "terminating connection due to administrator command"

// Shutdown is for the client of a draining node.
func Shutdown() *wire.Error {
	e := wire.Fatalf(CodeTerminated, terminating)
	e.Detail = "pgcarpool is shutting down. It has run nothing that it has not answered."
	return e
}

// Killed is for a client that is ended as by pg_terminate_backend.
func Killed() *wire.Error {
	return Server("FATAL", CodeTerminated, terminating, "postgres.c", "ProcessInterrupts")
}

// Idle is for a client's idle_session_timeout.
func Idle() *wire.Error {
	return Server("FATAL", CodeIdle, "terminating connection due to idle-session timeout", "postgres.c", "ProcessInterrupts")
}

// TooManyCommands is for a Query that the session cannot follow.
func TooManyCommands() *wire.Error {
	e := wire.Errorf("54000", "this query has more commands such as PREPARE, DEALLOCATE and RESET than pgcarpool can follow")
	e.Hint = "Send them a thousand at a time."
	return e
}

// ResultChanged is for a prepared statement whose result DDL has changed.
func ResultChanged() *wire.Error {
	return Server("ERROR", "0A000", "cached plan must not change result type", "plancache.c", "RevalidateCachedQuery")
}

// Aborted is for a statement in a failed transaction.
func Aborted() *wire.Error {
	const message = "current transaction is aborted, commands ignored until end of transaction block"
	return Server("ERROR", CodeAborted, message, "postgres.c", "exec_describe_statement_message")
}

// NoSavepoint is for a rollback to one that was not made. Its name is quoted.
func NoSavepoint(name string) *wire.Error {
	return Server("ERROR", CodeNoSavepoint, "savepoint "+name+" does not exist", "xact.c", "RollbackToSavepoint")
}

// Missed ends a session whose client takes a failed transaction's SET for done, since it does not roll back.
func Missed() *wire.Error {
	e := wire.Fatalf(CodeAborted, "this transaction got no backend, and later statements could rely on a setting or a lock that it has not made")
	e.Hint = "Connect again. End a transaction with ROLLBACK once it has failed."
	return e
}

// Unsent is for a request whose backend was lost before it was sent. The session always goes on.
func Unsent() *wire.Error {
	return wire.Errorf(CodeUnsent, "the backend went away before the statement was sent; nothing has run")
}

// Lent refuses a statement whose backend has not logged in as its client did, and whose definitions have changed meanwhile.
func Lent() *wire.Error {
	e := wire.Errorf("40001", "pgcarpool has run this statement on a backend without the session's startup parameters, and code that it may reach has changed meanwhile")
	e.Hint = "Run the statement again. To avoid this, raise max-backends, or make those settings by SET."
	return e
}
