package ledger

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
)

// CodeTooMany is the SQLSTATE of each limit on connections, the server's and the node's.
const CodeTooMany = "53300"

var errOvertaken = wire.Fatalf("57P03", "the database has been replaced or restored since this login began; connect again")

func loginReplaced(key Key) error {
	return wire.Fatalf("28000", `the role "%s" or the database "%s" of this session has been dropped or renamed, or the server replaced or restored`, key.User, key.Database)
}

// Relayed is what a client hears of a refusal. A connection limit may pass, so it ends only the statement.
func Relayed(r *backend.Refusal) *wire.Error {
	if r.Err.Code == CodeTooMany {
		return r.Err.WithSeverity("ERROR")
	}
	return r.Err
}

// timedOut explains why a request of q has waited in vain.
func (l *Ledger) timedOut(q *queue) error {
	switch {
	case l.held(q.kind), l.holdsDials(q.group):
		return gate.ErrPaused
	case l.gate.Down(), q.group.Unanswered(), l.gate.Unheard() && q.kind.ServesClients():
		return gate.Unavailable()
	}
	e := wire.Errorf(CodeTooMany, "no database connection became free in the proxy within %s", l.Patience(q.class))
	switch {
	case q.group.refusal != nil:
		e.Detail = "The database refuses further connections for this login: " + q.group.refusal.Err.Message
	case l.budget.size < l.limits.Backends:
		e.Detail = "The database has reached max_connections."
	case l.capsOf(q.group, q.kind).reached():
		e.Hint = "Shorten transactions, or raise --max-database-backends or --max-role-backends."
	default:
		e.Hint = "Shorten transactions, or raise --max-backends."
	}
	return e
}

// RefusesOptions reports whether a refusal is of a login's parameters, which the server reads after it has admitted the role.
func RefusesOptions(r *backend.Refusal) bool {
	return r.Late && !slices.Contains([]string{"InitPostgres", backend.RoutineOfRole, backend.RoutineOfDatabase}, r.Routine())
}
