package session

import (
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
)

// A client that has learnt its backend's process ID keeps that backend while there are plenty, so that the ID names its work.
// Afterwards the backend is closed, so that the ID names nobody else's.

// noteShownPID follows a statement that is about to run.
func (s *session) noteShownPID(summary *classify.Summary) {
	if summary.ShowsPID {
		s.shownPID, s.link.shown = s.link.conn.PID, true
	}
}

// keepShown follows a transaction whose state has been saved.
func (s *session) keepShown() {
	l, kept := s.link, s.holds&carry.Shown != 0
	if s.holds &^= carry.Shown; l.shown && s.holds == 0 && !l.unfit && l.broken == nil && (kept || s.takeSparePin()) && s.lease.Plenty() && l.broken == nil {
		s.holds = carry.Shown
	}
}

// onlyShown reports whether nothing else pins the client, which is between transactions.
func (s *session) onlyShown() bool {
	return s.holds == carry.Shown && s.lease.Phase() == lease.Pinned && s.between()
}

// yieldShown gives such a backend up if it is needed, or the node is paused.
func (s *session) yieldShown() error {
	if !s.onlyShown() || s.lease.Plenty() {
		return nil
	}
	s.lease.Run()
	s.lease.Save()
	s.holds = 0
	return s.giveBack()
}
