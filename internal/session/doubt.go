package session

import (
	"errors"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/status"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// doubt is the doom of a session whose backend was lost behind statements that were proved to leave nothing,
// before it had shown that those proofs still held.
type doubt struct {
	error // why the backend was lost

	verdicts []*plain.Verdict
	since    plain.Moment
}

// doubtState closes a lost backend that may have had state after all, and returns the session's doom.
func (s *session) doubtState() error {
	l := s.link
	d := doubt{l.Broken, l.Work.Reach.ToRefresh(), s.link.DoubtedSince()}
	s.link.Sequences.Lose()
	s.discard()
	return d
}

// settleDoubt comes ahead of a request. It asks the server again, and waits for that as the request would.
func (s *session) settleDoubt() {
	d, doubted := errors.AsType[doubt](s.txn.Doomed())
	if !doubted || s.in.NextIs(wire.MsgTerminate) {
		return
	}
	s.setState(status.Waiting)
	now, err := s.proveAgain(d)
	changed := !slices.EqualFunc(now, d.verdicts, (*plain.Verdict).HasStampsOf) // a function may then have had a third body meanwhile
	lasts := func(v *plain.Verdict) bool {
		return reach.KindsOf(v).Has(reach.Lasting) || changed && v.Kinds.Has(plain.RunsCode)
	}
	s.txn.Doom(nil)
	if err != nil || slices.ContainsFunc(slices.Concat(d.verdicts, now), lasts) {
		s.txn.Doom(s.loseState(d.error))
	}
}

// proveAgain keeps asking while the server is down, for as long as a request may wait for a backend.
func (s *session) proveAgain(d doubt) (now []*plain.Verdict, err error) {
	ctx, deadline := s.signals.Context(), time.Now().Add(s.m.pool.Patience(pool.Session))
	for ; ; time.Sleep(pause) {
		now = slices.Clone(d.verdicts)
		_, err = s.catalog.Refresh(s.asideFor(time.Until(deadline)), d.since, now)
		if err == nil || ctx.Err() != nil || s.m.draining() || time.Now().After(deadline) {
			return now, err
		}
	}
}
