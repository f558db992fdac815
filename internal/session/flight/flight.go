// Package flight follows a request from its first message to its ReadyForQuery: what it does to the transaction block,
// whether it may have committed, and what its client is still owed. It has no socket, lock or clock.
package flight

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/pipeline"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/txn"
)

// Request is what the statements since the last ReadyForQuery may do. Methods that take ops are given the unanswered ones.
type Request struct {
	Stage  Stage
	Commit Commit
	Block  Block
	Stop   Stop
	Copy   Copy
	Lone   Lone

	Executed bool // something has run since the last end of a transaction among them
	Aborted  bool // the server has ended the backend before it came to the request's end
	Exited   bool // it has done so for the request's own error, under exit_on_error
	Named    int  // statements that the client has asked to prepare under a name, since it last asked to run one
	Noticed  int  // where the last notice ends in the unsent replies, so that no search for the last reply need go further back
}

// InBlock reports whether a transaction block is open after the queued messages, if none of them fails.
func (r *Request) InBlock(before *txn.State) bool {
	return r.Block.Opens() || !before.Idle() && !r.Block.Closes()
}

// Run takes a text that is about to run. Nil stands for one that leaves the transaction as it is.
func (r *Request) Run(text *classify.Summary, before *txn.State) {
	r.Executed = text == nil || !text.Has(classify.Commit, classify.Rollback) || text.Count > 1 || !r.InBlock(before)
	if text != nil && text.Has(classify.Commit) {
		r.Commit = CommitsEarly
	}
	r.Block = r.Block.after(text)
}

// End takes the last message, which the server answers with ReadyForQuery.
func (r *Request) End(before *txn.State) {
	r.Stage = max(r.Stage, AtMessage)
	if r.Executed && !r.InBlock(before) {
		r.Commit = max(r.Commit, CommitsAtEnd)
	}
}

// Fail takes the client's error for the first of ops.
func (r *Request) Fail(ops []relay.Op, before *txn.State) {
	r.Stop = Stopped
	if r.failsBlock(ops, before) {
		r.Stop = StoppedInBlock
	}
}

// failsBlock reports whether that leaves a failed block. The server skips the statements behind it, and a COMMIT that
// fails has ended its block.
func (r *Request) failsBlock(ops []relay.Op, before *txn.State) bool {
	for i, o := range ops {
		switch {
		case o.Hidden || o.Stmt == nil || r.Converted():
		case o.Kind == wire.MsgExecute:
			return !o.Splits && (i > 0 || o.Stmt.Summary.Only() != classify.Commit)
		case o.Kind == wire.MsgQuery:
			return openAt(o.Stmt.Summary, o.Done, !before.Idle())
		}
	}
	return r.InBlock(before)
}

// openAt reports whether a block outlasts the failure of a Query's statement.
func openAt(text *classify.Summary, failing int, open bool) bool {
	for _, c := range text.Commands {
		if ends := c.Verb == classify.Commit || c.Verb == classify.Rollback; ends && c.Index <= failing {
			open = open && c.Index < failing && !c.Bare && !c.Prepares // it chains
		} else if c.Index < failing {
			open = open || c.Verb == classify.Begin || c.Verb == classify.Start
		}
	}
	return open
}

// CutShort takes the message at which the server has certainly stopped. sure says that a Query's statements are known.
func (r *Request) CutShort(o *relay.Op, sure bool) {
	r.Aborted = !pipeline.EndsInReady(o.Kind)
	if o.Kind == wire.MsgQuery && sure && precedesCommits(o) {
		r.Commit = CommitsNothing
	}
}

// precedesCommits reports whether a Query has yet to come to anything that commits. Its last tag follows its own commit.
func precedesCommits(o *relay.Op) bool {
	text := o.Stmt.Summary
	if text.Has(classify.Commit) {
		first := slices.IndexFunc(text.Commands, func(c classify.Command) bool { return c.Verb == classify.Commit })
		return first >= 0 && o.Done < text.Commands[first].Index
	}
	return o.Done < text.Count && (!o.Splits || text.Plannable || text.Only() == classify.Copy || text.Only() == classify.Execute)
}

// MayHaveCommitted judges a request that has been sent and has had no error. mixed says that a Query has come inside a
// pipeline: PostgreSQL 18 then reports a block, and yet commits at the Sync.
func (r *Request) MayHaveCommitted(mixed bool) bool {
	return r.Commit == CommitsEarly || !r.Aborted && (r.Commit == CommitsAtEnd || mixed && r.Stage == AtSync)
}

// OwesReply reports whether the client waits for the answer to a message.
func (r *Request) OwesReply(ops []relay.Op) bool {
	return r.Stage != BetweenMessages || slices.ContainsFunc(ops, func(o relay.Op) bool { return !o.Hidden || o.Reason != nil })
}

// OwesOnlyReady reports whether the server has answered all of the client's messages ahead of its Sync.
func (r *Request) OwesOnlyReady(ops []relay.Op) bool {
	return r.Stage == AtSync && !slices.ContainsFunc(ops, func(o relay.Op) bool { return !o.Hidden && o.Kind != wire.MsgSync || o.Reason != nil })
}

// HalfPrepared reports whether the request has prepared a statement, has run none, and has not ended.
func (r *Request) HalfPrepared(ops []relay.Op) bool {
	done := r.Named
	for _, o := range ops {
		if o.Kind == wire.MsgParse && !o.Hidden && len(o.Name) > 0 {
			done--
		}
	}
	return done > 0 && r.OwesReply(ops)
}

// Converted reports whether the request is a Query that goes in the extended protocol.
func (r *Request) Converted() bool { return r.Lone == LoneQuery || r.Lone == ConvertedRead }

// IsLone reports whether it is one insert so far.
func (r *Request) IsLone() bool { return r.Lone == LoneExecute || r.Lone == LoneQuery }
