package pool

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

const (
	codeTooMany     = "53300"
	codeUnavailable = "57P03"

	// The server's functions that admit a role, and admit it to a database.
	routineOfRole     = "InitializeSessionUserId"
	routineOfDatabase = "CheckMyDatabase"
)

var (
	errClosed  = wire.Errorf(codeUnavailable, "the proxy is shutting down")
	errPaused  = wire.Errorf(codeUnavailable, "the proxy is paused")
	errDrained = wire.Fatalf("57P01", "terminating connection due to administrator command: the proxy is paused, and shutting down")
	errFenced  = wire.Fatalf("57P01", "terminating connection because its role or database has been made read-only, and its backends have ended")
	errResumed = wire.Errorf("57014", "the pause was ended before all statements had finished")
	errBusy    = wire.Errorf(codeTooMany, "too many different logins are being checked; try again")
)

// unavailable is what a client hears of an outage. The cause names hosts, so it stays in the log.
func unavailable() *wire.Error {
	e := wire.Errorf(codeUnavailable, "the proxy cannot reach a usable database")
	e.Hint = "The proxy's log gives the cause."
	return e
}

// overdue counts a request of q that has waited too long, and explains why.
func (p *Pool) overdue(q *queue) error {
	if q.pins && !p.mayPin(q.group) {
		return p.refusePin(q.group)
	}
	p.metrics.refusals.WithLabelValues("timeout").Inc()
	switch {
	case p.held(q.kind), p.holdsDials(q.group):
		return errPaused
	case p.outage.Cause != nil, q.group.unanswered.length > 0:
		return unavailable()
	}
	e := wire.Errorf(codeTooMany, "no database connection became free in the proxy within %s", p.patience(q.class))
	switch {
	case q.group.refusal != nil:
		e.Detail = "The database refuses further connections for this login: " + q.group.refusal.Err.Message
	case p.budget.size < p.ceiling():
		e.Detail = "The database has reached max_connections."
	case p.limitsOf(q.group, q.kind).reached():
		e.Hint = "Shorten transactions, or raise --max-database-backends or --max-role-backends."
	default:
		e.Hint = "Shorten transactions, or raise --max-backends."
	}
	return e
}

func loginReplaced(key groupKey) error {
	return wire.Fatalf("28000", `the role "%s" or the database "%s" of this session has been dropped or renamed, or the server replaced or restored`, key.user, key.database)
}

// defaultsLost is what a client hears when the server no longer accepts a default that it logged in with.
func defaultsLost(r *backend.Refusal) error {
	e := r.Err.WithSeverity("FATAL")
	e.Hint = "The role's defaults have changed, and this session's can no longer be given to a backend. Connect again."
	return e
}

// relayed is what a client hears of a refusal. A connection limit may pass, so it ends only the statement.
func relayed(r *backend.Refusal) *wire.Error {
	if r.Err.Code == codeTooMany {
		return r.Err.WithSeverity("ERROR")
	}
	return r.Err
}

// PinRefusal is the error of a pin for which there is no room.
type PinRefusal struct{ Err *wire.Error }

func (r PinRefusal) Error() string { return r.Err.Error() }
func (r PinRefusal) Unwrap() error { return r.Err }

// refusesOptions reports whether a refusal is of a login's parameters, which the server reads after it has admitted the role.
func refusesOptions(r *backend.Refusal) bool {
	return r.Late && !slices.Contains([]string{"InitPostgres", routineOfRole, routineOfDatabase}, r.Routine())
}

// serverFull reports whether a refusal is about max_connections. The limits of
// a role and of a database share its code, and differ in the reporting function.
func serverFull(r *backend.Refusal) bool {
	return r.Err.Code == codeTooMany && r.Routine() != routineOfRole && r.Routine() != routineOfDatabase
}
