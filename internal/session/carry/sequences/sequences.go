// Package sequences carries the values of lastval and currval from one of a client's backends to the next.
//
// No backend can be given a value (journal/sequence-values.md). So Give finds out which values the backend lacks, and an Editor
// rewrites a text's calls to fall back on the client's. Note follows each statement, and Take reads what the backend has drawn.
//
// The rewriting is frozen: a form that it does not cover fails with the server's 55000.
package sequences

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// Values is what outlasts a lease. Its zero value has none.
type Values struct {
	carry.Sequences
	roles []string // that the client has lately taken, and that may read its values. The latest comes first
}

// Forget makes lastval and currval fail, unless the backend has their values.
func (v *Values) Forget() { v.Sequences = carry.Sequences{} }

// NoteRoles takes those that a transaction has taken.
func (v *Values) NoteRoles(roles []string) {
	const most = 4
	for _, role := range roles {
		if role != plain.Unknown && role != carry.NoRole && !slices.Contains(v.roles, role) {
			v.roles = slices.Insert(v.roles[:min(len(v.roles), most-1)], 0, role)
		}
	}
}

// Work is what a Carrier knows of the present transaction. Its owner zeroes it when the client's state has been saved.
type Work struct {
	// Lasting says that the statement is bound to a portal that outlasts the next one.
	Lasting bool

	survey carry.Survey // for the text last given
	draws  drawsState
}

// Carrier stays with one backend.
type Carrier struct {
	Line    *relay.Line
	Reach   *reach.Set
	Work    *Work
	Execute func(st lease.Statement, o relay.Op, args ...string) // queues a statement that the backend keeps prepared

	// The client that has the backend.
	Values *Values
	Holder carry.Leaseholder

	undrawnAt  string // the line of the server's error for lastval before any draw, once that is known
	keepsDraws bool   // its owner may have drawn, which nobody reads back
	locked     bool   // the last probe has met a lock
}

const makesTables = plain.Temporary | plain.Definitions

// MayDraw reports whether the transaction may have drawn.
func (c *Carrier) MayDraw() bool { return c.Reach.Kinds.Has(plain.Draws) }

// Note takes a statement that is about to be accounted for. It forgets the values that unreadable code may have ended by
// the time of the statement's calls. Those of a lone write come before its triggers.
func (c *Carrier) Note(text *classify.Summary, v *plain.Verdict) {
	if c.Reach.MayDiscard || reach.MayDiscard(v) && (text.Count > 1 || !text.Plannable || !text.Writes) {
		c.Values.Forget()
	}
}

// Lose is for a backend that is lost before its values are read. No value is better than an old one.
func (c *Carrier) Lose() {
	if c.MayDraw() {
		c.Values.Forget()
	}
}

func (c *Carrier) whereDrawn(lease carry.Lease) carry.Draws {
	r := c.Reach
	undoes := r.Vanishes || lease.Failed || lease.Detached || r.Kinds.Has(plain.Statements)
	drops := c.MayDraw() && slices.ContainsFunc(r.Verdicts, func(v *plain.Verdict) bool {
		return v.Kinds.Has(plain.DefinesWithin) || r.Fills && v.Kinds.Has(makesTables) && (undoes || v.Level == plain.Owner)
	})
	return carry.Draws{Named: r.Sequences, Unnamed: r.Kinds.Has(plain.DrawsAny), Computed: r.Kinds.Has(plain.DrawsComputed), Drops: drops}
}
