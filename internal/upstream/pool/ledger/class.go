package ledger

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
	Barrier              // the durable commit that others wait for, one at a time, on the oldest idle backend of the proxy's own login
	Classes              // their number
)

func (c Class) String() string {
	return [Classes]string{"flush", "replay", "waiter", "session", "lookup", "listen", "barrier"}[c]
}

// Table identifies the table that a session's replay writes, so that a locked one holds up no other.
type Table uint64

// Purpose sets a request apart from the others of its class, in a queue of its own.
type Purpose uint8

const (
	Ordinary Purpose = iota

	// FinishPrepared is COMMIT PREPARED or ROLLBACK PREPARED. It has a place of its own in the budget, since all other
	// backends may be waiting for its transaction's locks.
	FinishPrepared

	// Prepare only prepares a statement. The thread that waits for it may also drive the transactions that hold all other backends.
	Prepare

	// PrepareAtOnce is Prepare, but gives a kept place back if it would have to wait for a lock. So it may have any.
	PrepareAtOnce

	// Convoy runs many clients' reads, so it does not wait behind each of their transactions.
	Convoy

	// AwaitReplay is a flush whose commit waits for a standby's replay.
	AwaitReplay

	// OtherLevel is a flush that sets a lower synchronous_commit, since its login's default may be remote_apply.
	OtherLevel

	// KeepSnapshot is a look-up that lasts as long as other backends' logins do.
	KeepSnapshot

	// apart is the ledger's, for Ordinary statements that are unlike all which fill the budget; see apart.go.
	apart
)

// waits reports whether the use's leases wait for something that the login's other writes do not need.
func (u use) waits() bool { return u.class == Waiter || u.class == Flush && u.purpose == AwaitReplay }

func (u use) prepares() bool {
	return u.class == Session && (u.purpose == Prepare || u.purpose == PrepareAtOnce)
}

func (u use) finishesPrepared() bool { return u.class == Session && u.purpose == FinishPrepared }

// ofClients reports whether the class's leases last for as long as clients and their locks have it.
func (c Class) ofClients() bool { return c != Flush && c != Lookup && c != Barrier }

// Kind says which backends serve the class.
func (c Class) Kind() backend.Kind {
	return [Classes]backend.Kind{
		Flush: backend.Flushing, Replay: backend.General, Waiter: backend.General, Session: backend.General,
		Lookup: backend.Internal, Listen: backend.Internal, Barrier: backend.Own,
	}[c]
}
