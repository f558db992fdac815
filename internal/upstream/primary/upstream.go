package primary

import "github.com/pgcarpool/pgcarpool/internal/upstream/backend"

// The search for a primary is known by these names outside package backend.
type (
	Upstream    = backend.Upstream
	DialOptions = backend.DialOptions
	Change      = backend.Change
	Appointment = backend.Appointment
	Place       = backend.Place
	Memory      = backend.Memory
	Moment      = backend.Moment
	Herald      = backend.Herald
)

// So are these.
var (
	NewUpstream   = backend.NewUpstream
	ErrDemoted    = backend.ErrDemoted
	ErrNeedsPause = backend.ErrNeedsPause
)
