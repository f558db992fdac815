package session

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/durable"
	"github.com/pgcarpool/pgcarpool/internal/session/link"
	"github.com/pgcarpool/pgcarpool/internal/session/pipeline"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
)

// Package durable decides which commits wait for the barrier. Here it gets its facts, and the session waits.

// noteAdmitted takes a statement that has been accounted for, and is about to be sent. It is nil for a FunctionCall.
func (s *session) noteAdmitted(st *prepared.Statement) error {
	l := s.link
	autocommit := s.txn.Idle() && !l.Work.Flight.Block.Opens() && (st == nil || !st.Summary.Opens)
	l.Work.Commits.Admit(s.holds&carry.Temporary != 0, !l.Work.Commits.Mergeable() && autocommit && s.holds == 0 && s.couldMerge(st))
	commits := autocommit || st != nil && st.Summary.Has(classify.Commit)
	switch {
	case !l.NothingCommits():
	case commits && !l.Work.Flight.Executed && barrier.MarksMatter(l.Conn) && (!l.Risk(true).Proved() || !s.link.ExpectsCheck(st) || s.m.barrier.StandbyAway(l.Conn)): // a check may fail
		l.Work.Ticket = s.m.barrier.FreshTicketFor(s.signals.Context(), l.Conn)
		return s.link.Hear()
	default:
		l.Work.Ticket = barrier.TicketFor(l.Conn)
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

// secure returns once all that the replies so far have committed is durable. checked says that the check behind those
// transactions has passed. The client's backend may be busy.
func (s *session) secure(checked bool) error {
	l := s.link
	end := l.Work.Bookmark.LSN
	if l.Risk(checked).NeedsBarrier() {
		restart := s.holdIdleTimer()
		if err := s.awaitBarrier(checked, &end); err != nil {
			l.Work.Commits.Interrupted = true // so that the loss is uncertain
			return l.Lose(err)
		}
		defer restart()
	}
	if l.Work.Commits.MayHaveStored(l.Work.Reach.Kinds.Has(reach.Stores | plain.Unseen)) {
		s.m.pool.NoteWrite(backend.Bookmark{Generation: l.Conn.Generation, LSN: end})
	}
	l.Work.Commits.NoteSecured()
	return nil
}

// holdIdleTimer keeps the server from taking a client that awaits its reply for idle, unless it surely has no such timeout.
// Behind a Query inside a pipeline, the Sync that restarts the timer could commit.
func (s *session) holdIdleTimer() (restart func()) {
	if s.link.Work.Mixed || s.env.IdleTimeout == 0 && s.txn.Idle() && !s.link.Work.Reach.Kinds.Has(plain.Settings|plain.AnySetting) {
		return func() {}
	}
	return s.link.HoldIdleTimer()
}

func (s *session) awaitBarrier(checked bool, end *uint64) error {
	l := s.link
	if l.Work.Commits.Interrupted && l.Broken != nil {
		return link.ErrUnreplicated
	}
	risk, mayReset := l.Risk(checked), l.Work.Reach.Kinds.Has(plain.Relaxes|plain.AnySetting)
	doubt := barrier.Doubt{
		Ticket: l.Work.Ticket, OnDisk: risk.OnDisk(), End: end,
		Applies: risk.MayApply(s.signals.Cancelled()) || l.Conn.Applies(s.env.Settings) || mayReset && l.Conn.Applies(s.env.Given),
		Spared:  func() bool { return risk.Spared(s.stillCannotSkip) },
		Read:    func() bool { return risk.Read() && s.stillHolds() },
	}
	for began := time.Now(); ; {
		ctx := s.signals.Context()
		if s.ctx.Err() != nil || s.signals.Aborted.Load() || s.signals.Killed.Load() {
			return context.Canceled
		}
		doubt.StandsIn = s.txn.Idle() && l.Ops.Head() == nil && l.Ops.State() == pipeline.Synced
		switch err := s.m.barrier.Secure(ctx, l.Conn, doubt); {
		case err != nil && ctx.Err() != nil:
		case !l.Work.Reach.Kinds.Has(reach.Stores) && s.m.barrier.Outlasts(err, l.Conn, time.Now()): // it was not meant for this read
		case s.m.barrier.Outlasts(err, l.Conn, began):
		case errors.Is(err, barrier.ErrNoBackend) && doubt.StandsIn:
			return doubt.SecureBy(s.link.RunBarrier)
		default:
			return err
		}
	}
}

// beforeCommit comes behind a transaction's last statement. If that may have skipped a row, its commit would wait for a
// standby that is away, though it may only have read. Until then, its locks still tell.
func (s *session) beforeCommit() error {
	l := s.link
	if l.Work.Reach.Kinds.Has(link.Lasts) || s.link.InBlock() || l.Work.Lent.Unvetted { // otherwise vetRead follows
		if err := s.vetBeforeCommit(); err != nil {
			return err
		}
	}
	if !l.NothingCommits() || !s.m.barrier.StandbyAway(l.Conn) || !l.Risk(false).LocksWouldTell() {
		return nil
	}
	if err := l.CatchUp(); err != nil {
		return relay.IgnoreSkip(err)
	}
	l.Work.Commits.NoteLocks(func() bool { return s.m.barrier.OnlyReads(s.signals.Context(), l.Conn) })
	return s.link.Hear()
}

// needsBeforeCommit reports whether a Query must go in the extended protocol, for beforeCommit to fit in.
func (s *session) needsBeforeCommit(query *prepared.Statement) bool {
	text := s.summaryOf(query)
	return text.Count == 1 && !text.Params && (text.Plannable && s.waitsThoughItReads(query) || s.writesByBorrowed(query) || s.env.Lent && link.CommitsAtSync(text))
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

// stillCannotSkip is for statements that no check has confirmed. It judges them by the definitions that the server has now.
func (s *session) stillCannotSkip() bool {
	verdicts := s.link.Work.Reach.ToRefresh()
	_, err := s.catalog.Refresh(s.aside(), plain.Now(), verdicts)
	return err == nil && !s.link.Work.Reach.IsFull() && !slices.ContainsFunc(verdicts, func(v *plain.Verdict) bool { return durable.SkipsUnwritten(v.Kinds) })
}

// stillHolds is for such statements too. It reports whether the server has the definitions by which they were proved.
func (s *session) stillHolds() bool {
	if s.owns() && (s.ranUnproved || !s.hasOwnBackend()) || s.link.Work.Reach.FallsShort() {
		return false
	}
	changed, err := s.catalog.Refresh(s.aside(), plain.Now(), slices.Clone(s.link.Work.Reach.Verdicts))
	return !changed && err == nil && !s.catalog.IsForbidden()
}
