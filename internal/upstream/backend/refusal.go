package backend

import (
	"errors"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Method is how a server authenticates a login.
type Method uint8

const (
	Unreached Method = iota // the attempt ended before the server chose
	Trust                   // it asked for nothing
	Cleartext
	MD5
	SCRAM
)

// Refusal is a server's "no" to a login. Any other error of a dial means that no usable server was reached.
type Refusal struct {
	Err    *wire.Error
	Method Method
	Late   bool // it came after authentication had succeeded
	Unfit  bool // the secret was missing or of the wrong form, and was never sent
}

func (r *Refusal) Error() string { return r.Err.Error() }

// Routine returns the name of the server's function that refused.
func (r *Refusal) Routine() string { return routine(r.Err) }

// The server's functions that admit a role, and admit it to a database.
const (
	RoutineOfRole     = "InitializeSessionUserId"
	RoutineOfDatabase = "CheckMyDatabase"
)

// ServerFull reports whether it is about max_connections. The limits of a role and of a database share its code, and differ in the reporting function.
func (r *Refusal) ServerFull() bool {
	return r.Err.Code == "53300" && r.Routine() != RoutineOfRole && r.Routine() != RoutineOfDatabase
}

func routine(e *wire.Error) string {
	var full pgproto3.ErrorResponse
	if full.Decode(e.Append(nil)[wire.HeaderLen:]) != nil {
		return ""
	}
	return full.Routine
}

func (r *Refusal) Unwrap() error { return r.Err }

// IsLoginRefusal reports whether err is a server's "no" to a login.
func IsLoginRefusal(err error) bool {
	_, refused := errors.AsType[*Refusal](err)
	return refused
}
