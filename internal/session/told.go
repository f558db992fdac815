package session

import (
	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// tellUpTo comes ahead of the replies of a transaction. Without a bookmark they may tell of any commit so far.
func (s *session) tellUpTo(b backend.Bookmark) {
	if s.bounded = b.Generation != 0; s.bounded {
		s.tellUnlogged()
		s.m.pool.TellUpTo(&s.client.Told, b)
	}
}

// tellAny comes ahead of replies that nothing bounds.
func (s *session) tellAny() {
	s.tellUnlogged()
	s.m.pool.Tell(&s.client.Told)
}

// tellUnlogged notes what the replies may rest on that no commit has put in the log.
func (s *session) tellUnlogged() {
	if s.link == nil {
		return
	}
	reach := &s.link.Work.Reach
	if reach.Kinds.Has(plain.Draws | plain.DrawsAny | plain.Unseen) {
		s.client.Told.Drew(s.m.pool.Now())
	}
	if reach.Unlogged {
		s.client.Told.MetUnlogged()
	}
}

// tellNothing comes ahead of replies that follow from the session's own state.
func (s *session) tellNothing() { s.bounded = s.bounded || len(s.out) == 0 }

// tellKept comes ahead of replies that only have a description, which the merge engine may have kept.
func (s *session) tellKept(desc *merge.Description) {
	if desc != nil && desc.Learnt != 0 {
		s.client.Told.AsOf(desc.Learnt)
		s.tellNothing()
	}
}
