// Package signal stands in for calls of pg_cancel_backend and pg_terminate_backend. It does no I/O.
//
// The process ID that a client gets at login is the node's own, and means nothing to the server. So a call with such an ID is
// replaced by a query that applies the server's rules about who may. The session signals the other client when that query's
// row has come, before anything more is sent.
package signal

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// permitSQL takes the OID of the target's role, the function's signature, the column's name, and a condition that uses any parameter. It fails with
// CodeRefused unless the caller may signal that role's sessions. Only a superuser may signal a superuser's.
// Like the server, pg_has_role goes by the present catalog and not by a snapshot. Only superusers have the role 0, which nobody is.
const permitSQL = `SELECT CASE WHEN %[4]s AND pg_catalog.has_function_privilege('pg_catalog.%[2]s', 'EXECUTE') AND (pg_catalog.pg_has_role(pg_catalog.oid '0', 'USAGE')
OR NOT pg_catalog.pg_has_role(pg_catalog.oid %[1]s, pg_catalog.oid '0', 'USAGE') AND (pg_catalog.pg_has_role(pg_catalog.oid %[1]s, 'USAGE') OR pg_catalog.pg_has_role('pg_signal_backend', 'USAGE'))) THEN true
ELSE pg_catalog.current_setting('pgcarpool refuses a signal')::pg_catalog.bool END AS %[3]s`

// selfSQL takes the function's name, the column's, and such a condition. The server stops the statement itself, as it would directly.
const selfSQL = "SELECT pg_catalog.%s(pg_catalog.pg_backend_pid()) AS %s WHERE %s"

// CodeRefused is the error of a query that finds that its caller may not signal.
const CodeRefused = "42704"

// Target is a client that can be signalled.
type Target struct {
	Role         string // its OID
	Cancel, Kill func()
}

// Call is a statement that is nothing but such a call.
type Call struct {
	PID uint32 // of a client's login

	function, column string
	condition        string // true, and it uses the parameter if there is one
}

// Read returns the call of a statement with parameters of some types, if that is aimed at a client of a node. b is nil for a Query.
func Read(text *classify.Summary, types []uint32, b *wire.Bind) (c Call, found bool) {
	if text.Signal.Function == "" || text.Count != 1 {
		return c, false
	}
	c = Call{text.Signal.PID, text.Signal.Function, text.Signal.Column, "true"}
	if c.PID == 0 && b != nil && len(b.Params) == 1 && !slices.ContainsFunc(types, isNoInteger) {
		c.PID, c.condition = pidOf(b), "$1::pg_catalog.int4 IS NOT NULL"
	}
	return c, cancel.IsClientPID(c.PID)
}

// SelfSQL returns the statement for a caller that is its own target.
func (c Call) SelfSQL() string { return fmt.Sprintf(selfSQL, c.function, c.column, c.condition) }

// Permit returns the statement for any other target, and what to do when its row has come.
func (c Call) Permit(t *Target) (sql string, act func()) {
	signature, act := "pg_cancel_backend(pg_catalog.int4)", t.Cancel
	if c.function == "pg_terminate_backend" {
		signature, act = "pg_terminate_backend(pg_catalog.int4, pg_catalog.int8)", t.Kill
	}
	return fmt.Sprintf(permitSQL, sqltext.QuoteLiteral(t.Role), signature, c.column, c.condition), act
}

// Unbound returns the call without its parameter.
func (c Call) Unbound() Call {
	c.condition = "true"
	return c
}

// isNoInteger reports whether a parameter's type is given, and its value may be another than its bytes suggest.
func isNoInteger(oid uint32) bool {
	return oid != 0 && oid != pgtype.UnknownOID && !value.IsInteger(oid)
}

// pidOf returns the one parameter of a Bind, or zero.
func pidOf(b *wire.Bind) uint32 {
	switch pid := b.Params[0]; {
	case !b.ParamFormats.Fits(1):
	case b.ParamFormats.At(0) != wire.Binary:
		n, _ := strconv.ParseUint(string(pid), 10, 31)
		return uint32(n)
	case len(pid) == 2 && pid[0] < 0x80: // a smallint that is not negative
		return uint32(binary.BigEndian.Uint16(pid))
	case len(pid) == 4:
		return binary.BigEndian.Uint32(pid)
	}
	return 0
}

// Denied returns the client's error in place of one with CodeRefused.
func Denied() *wire.Error {
	e := wire.Errorf("42501", "permission denied to signal that session")
	e.Detail = `That takes the privileges of its role or of "pg_signal_backend", or a superuser if its role is one.`
	return e
}
