package session

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/durable"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/pipeline"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
)

// Package durable decides which commits wait for the barrier. Here it gets its facts, and the session waits.

var errUnreplicated = errors.New("the commit stopped waiting for a standby")

// risk weighs the transaction's commits. checked says that the check behind them has passed.
func (l *link) risk(checked bool) durable.Risk {
	return durable.Risk{Commits: &l.work.commits, Reach: &l.work.reach, Backend: l.Conn, Spoiled: l.residue.Spoiled() != residue.None, Checked: checked}
}

// inDoubt reports whether something has been committed that may not be durable, unless a check shows more.
func (l *link) inDoubt() bool { return l.risk(false).NeedsBarrier() }

// nothingCommits reports whether no message so far may have committed something that is yet to be secured.
func (l *link) nothingCommits() bool {
	return l.work.flight.Commit != flight.CommitsEarly && !l.work.commits.MayHaveAny()
}

// noteAdmitted takes a statement that has been accounted for, and is about to be sent. It is nil for a FunctionCall.
func (s *session) noteAdmitted(st *prepared.Statement) error {
	l := s.link
	autocommit := s.txn.Idle() && !l.work.flight.Block.Opens() && (st == nil || !st.Summary.Opens)
	l.work.commits.Admit(s.holds&carry.Temporary != 0, !l.work.commits.Mergeable() && autocommit && s.holds == 0 && s.couldMerge(st))
	commits := autocommit || st != nil && st.Summary.Has(classify.Commit)
	switch {
	case !l.nothingCommits():
	case commits && !l.work.flight.Executed && barrier.MarksMatter(l.Conn) && (!l.risk(true).Proved() || !s.expectsCheck(st) || s.m.barrier.StandbyAway(l.Conn)): // a check may fail
		l.work.ticket = s.m.barrier.FreshTicketFor(s.signals.Context(), l.Conn)
		return s.link.Hear()
	default:
		l.work.ticket = barrier.TicketFor(l.Conn)
	}
	return nil
}

// couldMerge reports whether a statement in autocommit is not known never to merge.
func (s *session) couldMerge(st *prepared.Statement) bool {
	if s.offered {
		return s.merger.CouldHaveMerged()
	}
	if st == nil || !st.Summary.Writes || st.Summary.Only() == classify.Insert {
		return false
	}
	l := s.link
	if !s.env.ASCIISafe || !barrier.MarksMatter(l.Conn) { // its text cannot be read, or a barrier waits for no standby
		return true
	}
	away := s.m.barrier.StandbyAway(l.Conn)
	l.CaughtUp = l.CaughtUp || away // a cancel may find the backend idle
	return s.merger.CouldMerge(st.SQL, st.Params(), st == &s.query, away)
}

// noteReply takes any reply for the client but an error.
func (l *link) noteReply(o *relay.Op, typ byte, body []byte) {
	st := cmp.Or(o.Stmt, o.Binds)
	l.work.commits.NoteReply(durable.Message{Splits: o.Splits, Controls: st != nil && onlyControls(st)}, typ, body)
}

func onlyControls(st *prepared.Statement) bool {
	return st.Classified && len(st.Params()) == 0 &&
		slices.Contains([]classify.Verb{classify.Begin, classify.Start, classify.Commit, classify.Rollback}, st.Summary.Only())
}

// noteError takes a client's message that has failed.
func (l *link) noteError(o *relay.Op) {
	calls := l.work.flight.Commit == flight.CommitsEarly
	if o.Kind == wire.MsgQuery {
		calls = o.Stmt != nil && !o.Stmt.Summary.Plannable
	}
	if o.Splits && calls && l.work.reach.Kinds.Has(plain.RunsCode) {
		l.work.commits.NoteFailedCall()
	}
}

// secure returns once all that the replies so far have committed is durable. checked says that the check behind those
// transactions has passed. The client's backend may be busy.
func (s *session) secure(checked bool) error {
	l := s.link
	if risk := l.risk(checked); risk.NeedsBarrier() {
		if risk.Outruns() {
			l.Conn.NoteStray()
		}
		if err := s.awaitBarrier(checked); err != nil {
			l.work.commits.Interrupted = true // so that the loss is uncertain
			return l.Lose(err)
		}
	}
	l.work.commits.NoteSecured()
	return nil
}

func (s *session) awaitBarrier(checked bool) error {
	l := s.link
	// The client's own cancel has come too late for what is committed. Anybody else's is meant to end the wait.
	if l.work.commits.Interrupted && (!s.signals.Cancelled() || l.Broken != nil) {
		return errUnreplicated
	}
	risk, mayReset := l.risk(checked), l.work.reach.Kinds.Has(plain.Relaxes|plain.AnySetting)
	doubt := barrier.Doubt{
		Ticket: l.work.ticket, OnDisk: risk.OnDisk(),
		Applies: risk.MayApply(s.signals.Cancelled()) || l.Conn.Applies(s.env.Settings) || mayReset && l.Conn.Applies(s.env.Given),
		Spared:  func() bool { return risk.Spared(s.stillCannotSkip) },
		Read:    func() bool { return risk.Read() && s.stillHolds() },
	}
	for {
		ctx := s.signals.Context()
		if s.ctx.Err() != nil || s.signals.Aborted.Load() || s.signals.Killed.Load() {
			return context.Canceled
		}
		switch err := s.m.barrier.Secure(ctx, l.Conn, doubt); {
		case err != nil && ctx.Err() != nil:
		case wasCancelled(err) && !l.work.reach.Kinds.Has(reach.Stores) && !s.m.barrier.StandbyAway(l.Conn): // it was not meant for this read
		case errors.Is(err, barrier.ErrNoBackend) && s.txn.Idle() && l.Ops.Head() == nil && l.Ops.State() == pipeline.Synced:
			s.m.pool.TellUnchecked(&s.client.Told)
			return doubt.SecureBy(s.runBarrier)
		default:
			return err
		}
	}
}

func wasCancelled(err error) bool {
	e, ok := wire.Refusal(err)
	return ok && (e.Code == wire.CodeCancelled || backend.UndurableNotice(e))
}

// runBarrier is for a server that takes no new connection, as in a smart shutdown. The backend is idle.
func (s *session) runBarrier(sql string) error {
	l := s.link
	l.Reads = "" // its own reads are counted too
	if _, err := l.Ask(relay.Query{SQL: sql, Timed: true, Limit: relay.Forever}); err != nil || !l.work.commits.Interrupted {
		return err
	}
	return errUnreplicated
}

// beforeCommit comes behind a transaction's last statement. If that may have skipped a row, its commit would wait for a
// standby that is away, though it may only have read. Until then, its locks still tell.
func (s *session) beforeCommit() error {
	l := s.link
	if l.work.reach.Kinds.Has(lasts) || s.inBlock() || l.work.lent.unvetted { // otherwise vetRead follows
		if err := s.vetBeforeCommit(); err != nil {
			return err
		}
	}
	if !l.nothingCommits() || !s.m.barrier.StandbyAway(l.Conn) || !l.risk(false).LocksWouldTell() {
		return nil
	}
	if err := l.CatchUp(); err != nil {
		return relay.IgnoreSkip(err)
	}
	l.work.commits.NoteLocks(func() bool { return s.m.barrier.OnlyReads(s.signals.Context(), l.Conn) })
	return s.link.Hear()
}

// needsBeforeCommit reports whether a Query must go in the extended protocol, for beforeCommit to fit in.
func (s *session) needsBeforeCommit(query *prepared.Statement) bool {
	text := s.summaryOf(query)
	return text.Count == 1 && !text.Params && (text.Plannable && s.waitsThoughItReads(query) || s.writesByBorrowed(query) || s.env.Lent && commitsAtSync(text))
}

// waitsThoughItReads reports whether only beforeCommit can spare a text the wait for a standby.
func (s *session) waitsThoughItReads(query *prepared.Statement) bool {
	if !s.m.barrier.StandbyAway(s.link.Conn) || query.Summary.Writes {
		return false
	}
	v := s.resolve(query, nil)
	return (v.Kinds | s.lurkingSkips(v)).Has(reach.HiddenSkips) || durable.ReadsLazily(v.Kinds, s.link.Conn)
}

// maySkipUnlent reports whether an EXECUTE may skip a row by another statement than the session's, which may be nil.
func (s *session) maySkipUnlent(text *prepared.Statement, execute *classify.Command, lent *prepared.Statement) bool {
	for _, c := range slices.Backward(text.Summary.Commands) {
		if c.Verb == classify.Prepare && c.Name == execute.Name && c.Index < execute.Index {
			claim := plain.Query(text.SQL[c.Start:c.End], s.env.Dialect)
			return s.proveAhead(&claim, nil).Kinds.Has(plain.Skips | plain.SkipsAfterWrite | reach.HiddenSkips)
		}
	}
	return lent == nil // a function may have prepared it
}

// expectsCheck reports whether a check is likely to pass behind the commit of a statement that has been accounted for.
func (s *session) expectsCheck(st *prepared.Statement) bool {
	l := s.link
	return st != nil && st.Summary.Count == 1 && !st.Summary.Opens && s.mayCheck() && !l.work.reach.Kinds.Has(plain.Temporary|plain.Definitions) && l.check.IsSettled()
}

// stillCannotSkip is for statements that no check has confirmed. It judges them by the definitions that the server has now.
func (s *session) stillCannotSkip() bool {
	verdicts := s.link.work.reach.ToRefresh()
	_, err := s.catalog.Refresh(s.aside(), plain.Now(), verdicts)
	return err == nil && !s.link.work.reach.IsFull() && !slices.ContainsFunc(verdicts, func(v *plain.Verdict) bool { return durable.SkipsUnwritten(v.Kinds) })
}

// stillHolds is for such statements too. It reports whether the server has the definitions by which they were proved.
func (s *session) stillHolds() bool {
	if s.owns() || s.link.work.reach.FallsShort() {
		return false
	}
	changed, err := s.catalog.Refresh(s.aside(), plain.Now(), slices.Clone(s.link.work.reach.Verdicts))
	return !changed && err == nil && !s.catalog.IsForbidden()
}
