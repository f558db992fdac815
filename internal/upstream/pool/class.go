package pool

import "github.com/pgcarpool/pgcarpool/internal/upstream/backend"

// Class is a use of a backend. Each has its own share of the budget.
type Class uint8

const (
	Flush   Class = iota // flushes and their catalog look-ups
	Replay               // a row that runs alone
	Waiter               // a row that is known to wait for a lock, on a backend of its session's
	Session              // a client's statement or transaction
	Lookup               // checks of logins and of the primary
	Listen               // a shared listener, held for long
	Barrier              // the durable commit that others wait for
	classes
)

func (c Class) String() string {
	return [classes]string{"flush", "replay", "waiter", "session", "lookup", "listen", "barrier"}[c]
}

// Table identifies the table that a session's replay writes, so that a locked one holds up no other.
type Table uint64

// TwoPhase stands for a table in the requests of COMMIT PREPARED and ROLLBACK PREPARED. They have a place of their own
// in the budget, since all other backends may be waiting for their transaction's locks.
const TwoPhase Table = 1

// Prepares stands for a table in the requests that only prepare a statement. The thread that waits for one may also drive
// the transactions that hold all other backends.
const Prepares Table = 2

// Applies stands for a table in the requests of flushes whose commits wait for a standby's replay.
const Applies Table = 3

// Lowers is the same for flushes that set a lower level, since the login's default may be that one.
const Lowers Table = 4

// PreparesAtOnce is Prepares for a request that gives a kept place back if it would have to wait for a lock. So it may have any.
const PreparesAtOnce Table = 5

// waits reports whether the use's leases wait for something that the login's other writes do not need.
func (u use) waits() bool { return u.class == Waiter || u.class == Flush && u.table == Applies }

func (u use) prepares() bool {
	return u.class == Session && (u.table == Prepares || u.table == PreparesAtOnce)
}

func (u use) finishesPrepared() bool { return u.class == Session && u.table == TwoPhase }

// ofClients reports whether the class's leases last for as long as clients and their locks have it.
func (c Class) ofClients() bool { return c != Flush && c != Lookup && c != Barrier }

// kind says which backends serve the class.
func (c Class) kind() backend.Kind {
	return [classes]backend.Kind{
		Flush: backend.Flushing, Replay: backend.General, Waiter: backend.General, Session: backend.General,
		Lookup: backend.Internal, Listen: backend.Internal, Barrier: backend.Own,
	}[c]
}
