package session

import (
	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/link"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
)

// A statement may meet projections that its backend has read for another client. Those are vetted once it has run, and before it commits.

// writesByBorrowed reports whether a Query needs that place.
func (s *session) writesByBorrowed(query *prepared.Statement) bool {
	if !s.link.Residue.HasCode() || !link.CommitsAtSync(query.Summary) {
		return false
	}
	v := s.resolve(s.executedBy(query), nil)
	return v.Kinds.Has(link.Lasts) && s.link.Residue.Borrowed(v, &s.history) != nil
}

// areCurrent asks the server. Sessions that ask at the same time share the answer.
func (s *session) areCurrent(rows *plain.Verdict, ask catalog.Ask) bool {
	_, err := s.catalog.Refresh(ask, plain.Now(), []*plain.Verdict{rows})
	return err == nil && rows.Verified() != 0 && !s.catalog.IsForbidden()
}

// vet fails a transaction whose statements have been answered, unless what they have borrowed is current.
func (s *session) vet() bool {
	l := s.link
	current := s.areCurrent(l.Work.Borrowed, s.aside())
	if l.Work.Borrowed = nil; !current {
		l.Residue.Spoil(residue.OldProjection)
		l.Fail(residue.OldProjection.Refusal())
	}
	return current
}

// vetBeforeCommit is for a request that has yet to end.
func (s *session) vetBeforeCommit() error {
	if err := s.vetLent(); err != nil || s.link.Work.Borrowed == nil {
		return err
	} else if err := s.link.CatchUp(); err != nil {
		return err
	} else if !s.vet() {
		return s.link.CatchUp()
	}
	return s.link.Hear()
}

// vetInBlock is for one that has left a block open.
func (s *session) vetInBlock() error {
	if s.link.Work.Borrowed == nil || !s.txn.Open() || s.vet() {
		return nil
	}
	s.link.Sync(relay.Hidden())
	return s.link.Exchange()
}

// vetRead is for one that has ended its transaction, and has mostly given up its backend. Had it written, it would have been vetted by now.
func (s *session) vetRead(rows *plain.Verdict) {
	ask := s.aside()
	if s.link != nil {
		ask = s.askCatalog
	}
	if !s.areCurrent(rows, ask) {
		s.out = residue.OldProjection.Refusal().Append(s.out)
	}
}
