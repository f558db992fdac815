package sqlerr

import (
	"context"
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// From returns err in a form fit for a client.
func From(err error) *wire.Error {
	if e, ok := errors.AsType[*wire.Error](err); ok {
		return e
	}
	return wire.Errorf("08006", "pgcarpool could not reach the database")
}

// OfWait is From for a wait that ctx may have ended. A context whose cause is a *wire.Error gives that.
func OfWait(ctx context.Context, err error) *wire.Error {
	switch cause, given := errors.AsType[*wire.Error](context.Cause(ctx)); {
	case given:
		return cause
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return TimedOut()
	case ctx.Err() != nil:
		return Cancelled()
	}
	return From(err)
}

// IsRefusal reports whether err is the answer of a living server.
func IsRefusal(err error) bool {
	_, refused := wire.Refusal(err)
	return refused
}

// As returns e with a severity. A server's error that has it already stays whole.
func As(e *wire.Error, severity string) *wire.Error {
	if e.Severity == severity {
		return e
	}
	return e.WithSeverity(severity)
}
