package session

import (
	"errors"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// doubt is the doom of a session whose backend was lost behind statements that were proved to leave nothing,
// while the server could not be asked whether those proofs still held.
type doubt struct {
	error // why the backend was lost

	verdicts []*plain.Verdict
	since    plain.Moment
}

// doubtState closes a lost backend that may have had state after all, and returns the session's doom.
func (s *session) doubtState() error {
	l := s.link
	d := doubt{l.broken, slices.Clone(l.reach.verdicts), s.doubtedSince()}
	if !slices.ContainsFunc(d.verdicts, func(v *plain.Verdict) bool { return v.Verified() <= d.since }) {
		return s.loseState(l.broken)
	}
	s.forgetDraws()
	s.discard()
	return d
}

// settleDoubt comes ahead of a request. It asks the server again, and waits for that as the request would.
func (s *session) settleDoubt() {
	d, doubted := errors.AsType[doubt](s.doom)
	if !doubted || s.nextIs(wire.MsgTerminate) {
		return
	}
	s.setState(Waiting)
	now := slices.Clone(d.verdicts)
	changed, err := s.refresh(s.asideFor(s.m.pool.Patience(pool.Session)), d.since, now)
	// After a restart every definition counts as changed. A function may then have had a third body meanwhile.
	lasts := func(v *plain.Verdict) bool { return kindsOf(v).Has(lasting) || changed && v.Kinds.Has(plain.RunsCode) }
	if s.doom = nil; err != nil || slices.ContainsFunc(slices.Concat(d.verdicts, now), lasts) {
		s.doom = s.loseState(d.error)
	}
}
