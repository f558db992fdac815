package ending

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// A server can fail any query or write, and clients allow for that. It never refuses a valid SET, so they go on as if
// that had worked. A request that gets no backend is therefore failed with an ERROR only if it is of the first kind,
// or is in a transaction that the client then rolls back. Any other ends the session with FATAL, and nothing behind it runs.

// Stake is what later requests lose if one does not run.
type Stake uint8

// The stakes, from the lowest.
const (
	NothingAtStake Stake = iota // an insert, or a statement that is proved to leave nothing in the session
	Awaited                     // perhaps a lock or the like. The session goes on only if its client is waiting for the answer
	OnlyNamed                   // the name of a statement that psycopg takes for prepared, which outlasts a timeout
	Assumed                     // what drivers take for done once they have sent it
	Counted                     // the same, and they do not even roll back
)

// Statement is what is known of one that will not run.
type Statement struct {
	*classify.Summary
	Sets      bool // it changes a setting, or executes a statement that may leave something in the session
	Leaves    bool // it may leave something else there
	Savepoint bool // it makes one in a block, and psycopg has counted that already
}

func (st Statement) stake() Stake {
	harmless := []classify.Verb{classify.Insert, classify.Begin, classify.Start, classify.Commit, classify.Rollback}
	switch verb := st.Only(); {
	case st.Sets, st.Has(classify.Deallocate, classify.DeallocateAll):
		return Assumed
	case st.Count == 0, slices.Contains(harmless, verb):
		return NothingAtStake
	case st.Savepoint:
		return Counted
	case st.Leaves, !st.Runs && verb != classify.Copy && verb != classify.Execute:
		return Awaited
	}
	return NothingAtStake
}

// Refusal follows a request that will not reach the server, up to its Sync.
type Refusal struct {
	Cause *wire.Error // nil until the request has been refused
	stake Stake
	opens bool // it would have left a transaction open
}

// Client is the state of the one that is refused.
type Client struct {
	Cancelled bool // it has cancelled the request
	InBlock   bool
	Working   bool        // it has a backend that does not rest
	Attached  bool        // it has any backend, or listens
	Followed  func() bool // it sends a request behind this one, without waiting for the answer. Finding out may take a while
}

// Add takes one of the request's statements.
func (r *Refusal) Add(st Statement) {
	r.Raise(st.stake())
	r.opens = st.Opens || r.opens && !st.Has(classify.Commit, classify.Rollback)
}

// Raise takes the stake of another of its messages.
func (r *Refusal) Raise(stake Stake) { r.stake = max(r.stake, stake) }

// Stake returns that of all its messages so far. A server can cancel anything, and whoever asks for that reads the answer.
func (r *Refusal) Stake(c Client) Stake {
	switch code := r.Cause.Code; {
	case code == wire.CodeCancelled && (r.stake == OnlyNamed || c.Cancelled && r.stake != Counted):
		return min(r.stake, Awaited)
	case code == sqlerr.CodeAborted && r.stake == Counted, code == sqlerr.CodeNoSavepoint: // as on a server
		return NothingAtStake
	}
	return r.stake
}

// Strands reports whether the refusal leaves a failed block that no server has.
func (r *Refusal) Strands(c Client) bool { return !c.Working && (c.InBlock || r.opens) }

// ReliedOn reports whether the client could go on as if the whole request had run.
func (r *Refusal) ReliedOn(c Client) bool {
	stake := r.Stake(c)
	return stake == Awaited && c.Followed() || stake > Awaited || r.opens && c.Working
}

// AtFirst judges the request before it has had an error: Fail or Fatal. whole says that all of it has been added.
func (r *Refusal) AtFirst(c Client, whole bool) Outcome {
	if stake := r.Stake(c); stake == Counted || !r.Strands(c) && (stake > Awaited || whole && r.ReliedOn(c)) {
		return Fatal
	}
	return Fail
}

// AtLast judges the request at its end, when it has had an ERROR. A second error would leave psycopg stuck, so the
// next request is told instead, unless the client has something that others wait for.
func (r *Refusal) AtLast(c Client) Outcome {
	switch {
	case r.Stake(c) != Counted && (r.Strands(c) || !r.ReliedOn(c)):
		return Fail
	case c.Attached:
		return Fatal
	}
	return FailAndDoom
}

// Refused returns the FATAL error for a session that ends since a request got cause.
func Refused(cause *wire.Error) *wire.Error {
	e := cause.WithSeverity("FATAL")
	if e.Code == sqlerr.CodeUnsent { // after which a session always goes on
		e = wire.Fatalf("08006", "%s", e.Message)
	}
	e.Detail = "Neither this request nor any behind it has run. The session ends, since later statements could rely on it."
	return e
}
