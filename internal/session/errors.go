package session

import (
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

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
