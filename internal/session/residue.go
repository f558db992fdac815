package session

import (
	"context"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// suits reports whether a backend that has just been leased can serve a request. A loss shows at the next exchange.
func (s *session) suits(ctx context.Context, held *pool.Lease, n need) bool {
	b, first := &s.link.Residue, nothingRuns
	if n.first != nil && b.HasCode() {
		first = s.resolve(n.first, n.params)
	}
	r := residue.Request{
		Use: s.link.UseOf(first), Begun: s.txn.Deferred(), Opens: n.first != nil && s.summaryOf(n.first).Opens,
		HadTemporary: s.statements.HadTemporary, TempBuffers: b.HadTemporary && s.link.NeedsTempBuffers(n.first),
	}
	r.CommitsUnasked = first.Kinds.Has(plain.Projects) && s.link.CommitsUnasked(s.summaryOf(n.first), first)
	if definitions, since, mayReachNew := b.Doubts(&r); len(definitions) > 0 && !s.areUnchanged(definitions, since, mayReachNew) {
		b.Spoil(residue.Redefined)
	} else if b.TestsRights(first, true) {
		r.Roles = s.link.RolesFor(first)
		if q := b.Question(&r.Use, true); q != nil {
			rows, _ := s.askCatalog(q.SQL())
			b.Answer(q, rows)
		}
	}
	fit, why := b.Fit(&r)
	if s.lease.Borrowed = fit == residue.Borrow; fit == residue.Serve || fit == residue.Borrow && s.makesDo(ctx, held, n) {
		return true
	}
	b.Spoil(why)
	return false
}

// makesDo reports whether a request runs beside another client's empty temporary schema, since its backend could not be replaced.
func (s *session) makesDo(ctx context.Context, held *pool.Lease, n need) bool {
	full, last := held.WouldLosePlace()
	s.lease.ForWantOfRoom = full && (last || n.first == nil || !s.resolve(n.first, n.params).Kinds.Has(plain.Temporary))
	return s.lease.ForWantOfRoom || held.Irreplaceable(ctx)
}

// areUnchanged takes what residue.Doubts returns. The backend is idle.
func (s *session) areUnchanged(definitions []*plain.Verdict, since plain.Moment, mayReachNew bool) bool {
	stale := func(v *plain.Verdict) bool { return v.Verified() == 0 || reach.IsClosed(v) }
	if slices.ContainsFunc(definitions, stale) {
		return false
	}
	oldest := s.leasedAt
	for _, v := range definitions {
		oldest = min(oldest, v.Verified())
	}
	if mayReachNew && !s.catalog.WasQuiet(oldest, s.leasedAt) {
		since = max(since, s.link.Check.QuietSince(s.catalog.Database))
	}
	changed, err := s.catalog.Refresh(s.askCatalog, since, definitions)
	return !changed && err == nil && !slices.ContainsFunc(definitions, stale)
}

// distrustPlans follows a client's DISCARD, after which no backend's older plans may serve it.
func (s *session) distrustPlans() {
	s.merger.DiscardPlans()
	s.rider.DiscardPlans()
	s.history.DiscardPlans(plain.Now())
	s.statements.DiscardPlans()
}
