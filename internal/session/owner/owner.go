// Package owner decides which statements bind a client to its backend for good. It does no I/O.
//
// Code that is not proved may leave anything, and much of that can be neither read nor reset. So its client becomes the
// backend's owner: it keeps that until it leaves or sends DISCARD ALL, and then the backend is closed.
//
// Applications use pg_backend_pid() as a key to their rows, and as the target of a signal. So a client whose statement may
// call it keeps its backend until it leaves, and that is then closed: the ID never names another client.
package owner

import (
	"errors"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// Policy is the operator's choice about unproved code.
type Policy struct {
	Shares bool // it makes an owner only if it is known to leave what cannot be listed
}

// Makes reports whether a statement makes its client an owner.
func (p Policy) Makes(v *plain.Verdict) bool {
	return v.Level == plain.Owner && !v.Unread && (v.Kinds.Has(plain.Unlistable) || !p.Shares)
}

// PinsAhead reports whether a statement gets its pin before it runs, when a refusal loses nothing.
func (p Policy) PinsAhead(v *plain.Verdict) bool {
	return v.Kinds.Has(plain.Keeps|plain.KnowsPID) || p.Makes(v)
}

// CallsPID is the cause of a client that is bound only by its process ID.
var CallsPID = plain.Cause{Why: "may call pg_backend_pid(), which must name this session alone"}

// Cause returns why a statement binds its client for good, if it does.
func (p Policy) Cause(v *plain.Verdict) plain.Cause {
	switch {
	case p.Makes(v):
		return v.Cause
	case v.Kinds.Has(plain.KnowsPID):
		return CallsPID
	}
	return plain.Cause{}
}

// Claim is how sure it is that a transaction has run code that makes an owner.
type Claim uint8

// The claims.
const (
	None Claim = iota
	Sent       // the server has not answered since. It may yet turn out to be no SQL at all
	Sure
)

// Raise follows one more such statement.
func (c *Claim) Raise() { *c = min(*c+1, Sure) }

// Answer takes each reply for the client, with its error if it is one.
func (c *Claim) Answer(e *wire.Error) {
	if *c != Sent {
		return
	}
	if *c = Sure; e != nil && e.Field('R') == "scanner_yyerror" && e.Field('W') == "" {
		*c = None
	}
}

// ExplainPin adds to the refusal of a pin why the client needs one.
func ExplainPin(err error, cause plain.Cause) error {
	refusal, refused := errors.AsType[pool.PinRefusal](err)
	if cause == (plain.Cause{}) || !refused {
		return err
	}
	e := *refusal.Err
	e.Detail = "This session needs one, since " + Describe(cause) + "."
	e.Hint = "If that leaves nothing in the session, name the function in plain-functions. Or set unproved-code=share, or raise max-backends."
	if cause == CallsPID {
		e.Hint = "If the ID is only logged, name pg_backend_pid, or the function that calls it, in plain-functions. Or raise max-backends."
	}
	return &e
}

// Describe returns a cause as valid text.
func Describe(cause plain.Cause) string { return strings.ToValidUTF8(cause.String(), "?") }
