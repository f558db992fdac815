package primary

import "time"

// Place is what a restart of a server leaves as it was. Each promotion starts a higher timeline.
type Place struct {
	Address  string `json:"Primary"`
	System   string // the cluster's identifier, or "" if the server does not tell
	Timeline uint64 // or 0, likewise
}

// succeeds reports whether p is known to have been promoted since other.
func (p Place) succeeds(other Place) bool {
	return p.mayBeOf(other) && other.Timeline != 0 && p.Timeline > other.Timeline
}

// mayBeOf reports whether the two are not known to be of different clusters.
func (p Place) mayBeOf(other Place) bool {
	return p.System == other.System || p.System == "" || other.System == ""
}

// Run is a server from its start to its stop. A promotion does not end it.
type Run struct {
	Place
	Started string // tells it from all others
}

// Resumption is where a server's last recovery ended. If it has had none, its latest checkpoint stands in. It is zero if the server does not tell.
type Resumption struct {
	LSN   uint64
	XID   uint64 // the next at its latest checkpoint, which may be older or newer
	Clean bool   // it has had none, so its log may have grown since it was restored or promoted
}

// Replay is how far a server has got as a standby. A promotion leaves it as it was. It is zero if the server does not tell.
type Replay struct {
	Received, Applied uint64
	Ended             string // the time of the last commit or rollback that it has applied, if it knows one
}

// State is what a host is, as far as a login has shown.
type State uint8

// A standby without hot_standby is Silent, and so is a server that refuses the login.
const (
	Unasked State = iota
	Silent
	Late // the primary, if it has not had connect-timeout to answer
	Standby
	ReadOnly
	Writable
)

// Report is one host's answer in a roll call. Its times are by this machine's clock.
type Report struct {
	Run
	State    State
	Asked    time.Time // when the login began
	Answered time.Time // when it had shown the state
	Born     time.Time // when the run began; zero if unknown
	LSN      uint64    // how far its log goes
	Slot     string    // its primary_slot_name
	Settled  uint64    // of a Standby: it had replayed the end of every transaction before this one
	Replay   Replay
	Outcomes Outcomes
	Torn     bool // nothing holds up a Standby's replay, and what it has yet to apply may be the start of one record
	Streams  bool // a Standby may be receiving a log, or another server sending its own

	// The rest is of a Writable one.
	Resumed   Resumption
	Fragment  uint64             // the end of a record past that, of which only the start had arrived; or 0
	Recalled  map[uint64]outcome // of the commits that the node has seen, where Outcomes do not reach
	Descends  bool               // it has been promoted, and is known to continue the primary's history
	Stuck     bool               // it can confirm nothing, for want of a synchronous standby
	Escapes   bool               // a commit that has waited for a standby may be on none that answers
	Objected  bool               // another node has said that it lacks commits
	Witnessed bool               // another node uses this run, and has evidence that covers the same hosts
	Ordered   bool               // by the operator's word
}

func (r Report) answers() bool { return r.State >= Standby }
