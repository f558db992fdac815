package backend

// With Config.Standby, what this package calls the primary is the standby in use. The node stays with it until it fails
// or is promoted. No client outlives a change of it, since the next may not have replayed what that client has read.

// notStandby is the ErrNotPrimary of such an upstream.
type notStandby struct{}

func (notStandby) Error() string { return "it is not a standby" }

func (notStandby) Unwrap() error { return ErrNotPrimary }
