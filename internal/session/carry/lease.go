package carry

import "github.com/pgcarpool/pgcarpool/internal/plain"

// Lease is what the session knows of a client's hold on its backend. The packages below this one only read it.
type Lease struct {
	Holds     Holds
	Owns      bool         // the client is the backend's owner, or about to be
	Shares    bool         // unproved code makes no owner
	HasSchema bool         // the backend is known to have committed its temporary schema
	Since     plain.Moment // when it asked for a backend for its present transaction
	Discarded plain.Moment // when it last discarded its plans

	// Since its state was last saved.
	Failed   bool // a statement has failed
	Ended    bool // a transaction has ended, and the lease went on
	Mixed    bool // a Query has come inside a pipeline
	Detached bool // a transaction has been prepared

	User, DefaultRole, DefaultPath string // of the login, and what RESET gives
}

// Leaseholder gives the present Lease.
type Leaseholder interface{ Lease() Lease }

// NoRole is the value of the setting role while none has been taken.
const NoRole = "none"
