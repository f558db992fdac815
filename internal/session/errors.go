package session

import (
	"errors"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// Why a session ends. It may also end with a *wire.Error, which is sent to the client as FATAL.
var (
	errClientLeft = errors.New("the client has left")
	errReset      = errors.New("the stream to the client is broken")
	errExited     = errors.New("the client has had its own error as FATAL, under exit_on_error")
	errTold       = errors.New("the client has been told of a lost backend")
)

// Where the server would raise the same error, these use its words.

func errCancelled() *wire.Error { return relay.Cancelled() }

func errTimedOut() *wire.Error {
	return wire.Errorf(wire.CodeCancelled, "canceling statement due to statement timeout")
}

func errMalformed() *wire.Error { return wire.Errorf("08P01", "invalid message format") }

func errShutdown() *wire.Error {
	e := wire.Fatalf(codeTerminated, "terminating connection due to administrator command")
	e.Detail = "pgcarpool is shutting down. It has run nothing that it has not answered."
	return e
}

func errKilled() *wire.Error {
	return serverError("FATAL", codeTerminated, "terminating connection due to administrator command", "postgres.c", "ProcessInterrupts")
}

func errTooManyCommands() *wire.Error {
	e := wire.Errorf("54000", "this query has more commands such as PREPARE, DEALLOCATE and RESET than pgcarpool can follow")
	e.Hint = "Send them a thousand at a time."
	return e
}

func errResultChanged() *wire.Error {
	return serverError("ERROR", "0A000", "cached plan must not change result type", "plancache.c", "RevalidateCachedQuery")
}

func errAborted() *wire.Error {
	const message = "current transaction is aborted, commands ignored until end of transaction block"
	return serverError("ERROR", "25P02", message, "postgres.c", "exec_describe_statement_message")
}

const codeTerminated, codeIdle, codeTransactionTimeout = "57P01", "57P05", "25P04"

func errIdle() *wire.Error {
	return serverError("FATAL", codeIdle, "terminating connection due to idle-session timeout", "postgres.c", "ProcessInterrupts")
}

// serverError also names the server's routine, by which drivers know to prepare a statement again.
func serverError(severity, code, message, file, routine string) *wire.Error {
	msg, _ := (&pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: code, Message: message, File: file, Routine: routine,
	}).Encode(nil)
	return wire.DecodeError(msg[wire.HeaderLen:])
}

func errUnsent() *wire.Error {
	return wire.Errorf("08001", "the backend went away before the statement was sent; nothing has run")
}

func errUncertain() *wire.Error { return wire.Uncertain() }

// asServerError returns err in a form fit for a client.
func asServerError(err error) *wire.Error {
	if e, ok := errors.AsType[*wire.Error](err); ok {
		return e
	}
	return wire.Errorf("08006", "pgcarpool could not reach the database")
}

// isRefusal reports whether err is the answer of a living server.
func isRefusal(err error) bool {
	_, refused := wire.Refusal(err)
	return refused
}

// withSeverity keeps a server's error whole if it already has the severity.
func withSeverity(e *wire.Error, severity string) *wire.Error {
	if e.Severity == severity {
		return e
	}
	return e.WithSeverity(severity)
}
