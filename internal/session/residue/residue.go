// Package residue knows what a backend keeps of the clients that it has served, and what that means for the next. It has no
// socket, lock or clock.
//
// A scrub clears a backend's settings, locks and cursors. It leaves statements and plans unless it is told to drop them, and it
// cannot clear compiled code, a temporary schema or a loaded library at all. The rule for each is the same: it may serve a client
// only if a connection of that client's own could have it too. Otherwise the plans are dropped, or the backend is closed.
// Where a transaction shows that too late for another backend, its statement is refused.
package residue

import (
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// Backend is what one backend keeps. It belongs to whichever session has the lease.
type Backend struct {
	Statements
	HadTemporary bool // it has a temporary schema, which also fixes its temp_buffers

	code      *Code
	plans     plans
	libraries libraries // that it has been made to load
	spoiled   Reason
}

// New returns a backend that has no statement or plan of a client's. Its code may be from an earlier use.
func New(code *Code) Backend { return Backend{code: code} }

// Client is what a connection of one client's own would keep.
type Client struct {
	ID        uint64 // never used again, unlike its process ID, since a backend remembers it
	LoggedIn  plain.Moment
	Discarded plain.Moment // its last DISCARD of plans
	Unguarded plain.Moment // until then no look could confirm a plan for it

	Refused bool // a statement of its has met an Objection

	functions map[plain.FunctionName]bool // that it may have run since
	latestNew plain.Moment                // when it first ran the last of those
	libraries libraries                   // that its statements may have loaded
}

var clients atomic.Uint64

// NewClient returns one that has just logged in.
func NewClient(now plain.Moment) Client {
	return Client{ID: uint64(several) + clients.Add(1), LoggedIn: now}
}

// Profile is all of a session's settings that a plan or compiled code may hold.
type Profile struct{ Planning, Parsing settings.Set }

// Use is a client's statement on a backend, and the session's state ahead of it.
type Use struct {
	Client    *Client
	Statement *plain.Verdict
	May       plain.Kinds // all that the statement may do. An unproved one's own Kinds fall short of that
	Adjusts   bool        // the statement may change the Profile or the role
	Adjusted  bool        // an earlier one of its transaction may have
	Roles     []string    // under which it may run. They are needed only where TestsRights says so

	Edits          bool // it, or an earlier one of its transaction, may write to spatial_ref_sys
	CommitsUnasked bool // it may write and commit within one message

	Profile  Profile
	Settings settings.Set

	Now      plain.Moment
	Began    plain.Moment // its transaction
	Admitted plain.Moment // when the session came to the statement
	LastDDL  plain.Moment // through this node, in the client's database
}

// Request is the Use that begins a lease.
type Request struct {
	Use
	Begun        bool // the node has answered a BEGIN ahead of it
	Opens        bool // it opens a block itself
	HadTemporary bool // a connection of the client's own would have a temporary schema
	TempBuffers  bool // the client has another temp_buffers than the backend, or may be about to
}

// Reason is why a backend cannot serve a client. Its text is a metric's label.
type Reason string

// The reasons.
const (
	None            Reason = ""
	Owned           Reason = "owned"            // it has run unproved code, or logged in for one client
	LostCancel      Reason = "lost_cancel"      // a cancel may yet reach it
	Stray           Reason = "stray"            // it has run code that no proof has seen
	Redefined       Reason = "redefined"        // a definition has changed of which it may keep something
	TemporarySchema Reason = "temporary_schema" // the client must have none, or other temp_buffers
	CompileSettings Reason = "compile_settings" // those of PL/pgSQL
	OtherSettings   Reason = "settings"         // it has read a body under other settings or another path
	HiddenType      Reason = "hidden_type"      // a temporary object has the name of a type that it has looked up
	Right           Reason = "right"            // it has tested, for another role, a right that this one lacks
	UnknownRight    Reason = "unknown_right"    // the same, for a role of which that is not known
	OldProjection   Reason = "old_projection"   // it may have read other rows of spatial_ref_sys than the client would
	OthersCode      Reason = "others_code"      // it has compiled some for others, and the client has once been refused for that
	Full            Reason = "full"             // it keeps more than can be followed
)

// Spoil says that the backend must serve no other lease. The first reason stays.
func (b *Backend) Spoil(why Reason) {
	if b.spoiled == None {
		b.spoiled = why
	}
}

// Spoiled returns why the backend must serve no other lease, or None.
func (b *Backend) Spoiled() Reason { return b.spoiled }

// Fit is what becomes of a backend that a request has been given.
type Fit uint8

// The fits.
const (
	Serve  Fit = iota // once DropPlans has been heeded
	Borrow            // only if its login can open no other. The client must then make no temporary object
	Close
)

// Fit judges an idle backend, whose Doubts have been settled.
func (b *Backend) Fit(r *Request) (Fit, Reason) {
	if b.spoiled != None {
		return Close, b.spoiled
	}
	if why := b.code.objection(r); why != None {
		return Close, why
	}
	switch {
	case b.HadTemporary && r.TempBuffers:
		return Close, TemporarySchema
	case b.HadTemporary && !r.HadTemporary: // a client's first temporary object makes the server plan anew only if that needs a schema
		return Borrow, TemporarySchema
	case r.Client.Refused && (r.Begun || r.Opens) && b.code.users.others(r.Client): // or its next try would fare no better
		return Borrow, OthersCode
	}
	return Serve, None
}

// Ended is what a lease has done, as far as its transaction tells.
type Ended struct {
	Kinds   plain.Kinds
	Lists   bool // it may have left something that the server can list
	Checked bool // the check has confirmed its proofs
}

// Cleaning is what a backend needs before it returns to the pool.
type Cleaning uint8

// The cleanings.
const (
	ForgetDraws Cleaning = iota // its sequences' values, and the statements under the client's names
	Scrub                       // all that the server can list, but for the kept statements and plans
	ScrubAll                    // those too
)

// Cleaning returns what a lease has made necessary.
func (b *Backend) Cleaning(e Ended) Cleaning {
	switch {
	case !e.Checked, !b.Shared(), len(b.placed) > maxPlaced, e.Kinds.Has(plain.Statements):
		return ScrubAll
	case e.Lists:
		return Scrub
	}
	return ForgetDraws
}

// ScrubbedAll follows a ScrubAll that the server has confirmed.
func (b *Backend) ScrubbedAll() { b.Statements, b.plans = Statements{}, plans{} }
