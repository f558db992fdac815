package session

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/convoy"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/request"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// mayRide reports whether a request that begins with st may be one of reads, which mean the same in a convoy.
func (s *session) mayRide(st *prepared.Statement) bool {
	env := &s.env
	return s.rider.Considers(st) && s.mayMerge() && !s.listener.HasListened() && env.IdleTimeout == 0 && !env.ExitsOnError() && !env.Watched.Stale()
}

// legs appends the statements of the current request, of which st is the first.
func (s *session) legs(to []convoy.Leg, st *prepared.Statement) []convoy.Leg {
	to = append(to, convoy.Leg{Request: &s.current, Statement: st, Bind: &s.bind})
	for i := 0; s.current.Continues && i < len(s.followers); i++ {
		f := &s.followers[i]
		to = append(to, convoy.Leg{Request: &f.Request, Statement: f.st, Bind: &f.bind})
	}
	return to
}

// board puts the current request in a convoy, if it may ride. Then answerRead must follow.
func (s *session) board(st *prepared.Statement) bool {
	r := &s.current
	if r.Continues && !s.batchReads || !s.mayRide(st) || s.readsLost(st) || s.signals.Cancelled() || !r.Simple && !s.statements.MayMerge(st) ||
		!s.rider.Board(s.legs(make([]convoy.Leg, 0, sqltext.MaxStatements), st), s.in.Docked) {
		return false
	}
	s.beginMerging(st.SQL)
	return true
}

// answerRead waits for the convoy, and answers the request unless it must pass through.
func (s *session) answerRead(st *prepared.Statement) (done bool, err error) {
	legs, fits := s.legs(make([]convoy.Leg, 0, sqltext.MaxStatements), st), s.rider.Await()
	s.endMerging(true)
	for i, leg := range legs {
		fits = fits && leg.Statement.Fits(s.rider.Answer(i).Description)
	}
	if !fits || s.signals.Killed.Load() {
		s.rider.Alight(false)
		return false, nil
	}
	bookmark := s.rider.Answer(0).Bookmark
	for i := range legs {
		bookmark.Unlogged = bookmark.Unlogged || s.rider.Answer(i).Verdict.Unlogged
	}
	s.tellUpTo(bookmark)
	s.habit.Note(s.rider.Answer(0).Packed && s.current.Size <= dockedRequest)
	for i, leg := range legs {
		if i > 0 {
			s.turnTo(&s.followers[i-1])
		}
		s.appendRead(leg.Request, leg.Statement, s.rider.Answer(i))
	}
	s.rider.Alight(true)
	return true, s.finish(legs[len(legs)-1].Request)
}

// appendRead appends all replies to the messages of one statement.
func (s *session) appendRead(r *request.Request, st *prepared.Statement, answer *convoy.Answer) {
	if r.Binds {
		if answer.Strings {
			s.statements.NoteUse(st)
		}
		st.Bound, st.Kept = true, 0 // its own copy may not have heard of a name that this has met
	}
	if answer.Verdict.Kinds.Has(plain.RunsCode) {
		s.history.NoteLibraries(answer.Verdict)
	}
	if s.acknowledge(r, st, answer.Description); r.Simple {
		s.out = wire.AppendRowDescription(s.out, answer.Description.Fields, nil)
	}
	s.out, r.Returned = append(s.out, answer.Replies...), r.Runs()
}

// rerunVerdicts returns those on the reads that the current request has run unconfirmed.
func (s *session) rerunVerdicts() (verdicts []*plain.Verdict) {
	for _, claim := range s.rider.Rerun().Claims {
		verdicts = append(verdicts, s.prove(claim, nil))
	}
	return verdicts
}

// lookUpRerun reads their definitions again, while the backend is idle. It fails only if that is lost.
func (s *session) lookUpRerun() error {
	if _, _ = s.catalog.Refresh(s.askCatalog, s.rider.Rerun().Since, s.rerunVerdicts()); s.link.Broken != nil {
		return relay.ErrLost
	}
	return nil
}

// refusesRerun fails the request, unless those reads are now shown to have left nothing.
func (s *session) refusesRerun() bool {
	doubted := func(v *plain.Verdict) bool { return v.Verified() <= s.rider.Rerun().Since || !v.EndsWithRollback() }
	switch {
	case !slices.ContainsFunc(s.rerunVerdicts(), doubted):
		return false
	case s.signals.Cancelled():
		s.link.Fail(sqlerr.Cancelled())
	default:
		s.link.Fail(wire.Errorf("40001", "this read was rolled back, and pgcarpool cannot run it again, since a definition may have changed while it ran"))
	}
	return true
}
