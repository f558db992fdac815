package link

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/durable"
	"github.com/pgcarpool/pgcarpool/internal/session/ending"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// ErrUnreplicated says that a commit may not have reached a standby.
var ErrUnreplicated = errors.New("the commit stopped waiting for a standby")

// InBlock reports whether a transaction block is open after the queued messages, if none of them fails.
func (l *Link) InBlock() bool { return l.Work.Flight.InBlock(l.Txn) }

// Risk weighs the transaction's commits. checked says that the check behind them has passed.
func (l *Link) Risk(checked bool) durable.Risk {
	return durable.Risk{Commits: &l.Work.Commits, Reach: &l.Work.Reach, Backend: l.Conn, Spoiled: l.Residue.Spoiled() != residue.None, Checked: checked}
}

// inDoubt reports whether something has been committed that may not be durable, unless a check shows more.
func (l *Link) inDoubt() bool { return l.Risk(false).NeedsBarrier() }

// NothingCommits reports whether no message so far may have committed something that is yet to be secured.
func (l *Link) NothingCommits() bool {
	return l.Work.Flight.Commit != flight.CommitsEarly && !l.Work.Commits.MayHaveAny()
}

// NoteReply takes any reply for the client but an error.
func (l *Link) NoteReply(o *relay.Op, typ byte, body []byte) {
	st := cmp.Or(o.Stmt, o.Binds)
	controls := st != nil && onlyControls(st)
	l.Work.Commits.NoteReply(durable.Message{Splits: o.Splits, Controls: controls, Commits: controls && st.Summary.Only() == classify.Commit}, typ, body)
}

func onlyControls(st *prepared.Statement) bool {
	return st.Classified && len(st.Params()) == 0 &&
		slices.Contains([]classify.Verb{classify.Begin, classify.Start, classify.Commit, classify.Rollback}, st.Summary.Only())
}

// NoteError takes a client's message that has failed.
func (l *Link) NoteError(o *relay.Op) {
	calls := l.Work.Flight.Commit == flight.CommitsEarly
	if o.Kind == wire.MsgQuery {
		calls = o.Stmt != nil && !o.Stmt.Summary.Plannable
	}
	if o.Splits && calls && l.Work.Reach.Kinds.Has(plain.RunsCode) {
		l.Work.Commits.NoteFailedCall()
	}
}

// NoteFailed records that the client is being given an error.
func (l *Link) NoteFailed() {
	l.Work.Flight.Fail(l.Ops.Pending(), l.Txn)
	l.Work.Commits.NoteRollback()
	l.Work.Failed, l.Output.Completed, l.Listening.Answered = true, false, true
}

// Notice takes a NoticeResponse.
func (l *Link) Notice(o *relay.Op, body []byte) {
	switch {
	case backend.UndurableNotice(wire.DecodeError(body)) && (o == nil || !o.Asked || l.Work.Commits.Any()):
		l.Work.Commits.Interrupted = true
	case o != nil && o.Asked:
		if e := wire.DecodeError(body); e.Severity == "INFO" {
			l.Answer.Rows = append(l.Answer.Rows, []string{e.Message})
		}
	case o != nil && o.Hidden && !o.Notices:
	default:
		l.Output.Notice(o, body)
	}
}

// EndThwarted rolls back a transaction whose COMMIT the server has skipped. Drivers count on a COMMIT that fails to do that.
func (l *Link) EndThwarted() error {
	if l.Work.Flight.Stop != flight.Thwarted || !l.Txn.Failed() {
		return nil
	}
	if err := l.RollBack(); !sqlerr.IsRefusal(err) {
		return err
	}
	return nil
}

// Fate judges by the messages that were written, and the replies that were read.
func (l *Link) Fate() ending.Fate {
	switch {
	case l.inDoubt():
		return ending.Uncertain
	case !l.Sent:
		return ending.Unsent
	case wire.HasCode(l.Broken, sqlerr.CodeIdle): // the server was still waiting for the request
		return ending.RolledBack
	case l.Undecided, l.Work.Flight.Stop != flight.Unstopped, l.readsOnStandby():
		return ending.RolledBack
	case l.mayCommit():
		return ending.Uncertain
	}
	return ending.RolledBack
}

func (l *Link) mayCommit() bool { return l.Work.Flight.MayHaveCommitted(l.Work.Mixed) }

// readsOnStandby reports whether a commit would have taken both a promotion and a mistake of the proofs.
func (l *Link) readsOnStandby() bool {
	return l.Conn.Param("in_hot_standby") == "on" && l.StoresNothing()
}

// StoresNothing reports whether the transaction's statements are proved only to read.
func (l *Link) StoresNothing() bool {
	return !l.Work.Reach.Kinds.Has(reach.Stores | reach.HiddenSkips | plain.Notifies)
}

// LeftState reports whether the statements may have left something that the session cannot go on without.
func (l *Link) LeftState() bool {
	return l.Work.Reach.Kinds.Has(reach.Lasting) || l.Statements.HasNative()
}

func (l *Link) mayHaveNotified() bool {
	return l.Work.Reach.Kinds.Has(plain.Notifies) || !l.Risk(l.Check.Passed()).Holds()
}

// NoteCutShort takes the message at which the server has certainly stopped.
func (l *Link) NoteCutShort(o *relay.Op) {
	l.Work.Flight.CutShort(o, o.Kind == wire.MsgQuery && !l.Work.Mixed && !l.MayMisread(o.Stmt))
}

// MayMisread reports whether the server may find other statements in a Query than the session has.
func (l *Link) MayMisread(query *prepared.Statement) bool {
	return query == nil || bytes.ContainsRune(query.SQL, ';') && (!l.holder.Env.ASCIISafe && !sqltext.IsASCII(query.SQL) || l.Work.Mixed && l.Work.Statements.Adjusted)
}

// OutlivePreparing comes before a message that a server may fail too, while the statements prepared ahead of it stay.
// A frozen one cannot stay without its backend.
func (l *Link) OutlivePreparing() {
	if !l.Work.Reach.Kinds.Has(plain.Statements) {
		l.Work.Flight.Named = 0
	}
}
