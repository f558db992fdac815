package session

import (
	"context"
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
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
		s.published.shown.Store(s.shownPID)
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

func (s *session) hasPinnedState() bool { return s.holds&^carry.Shown != 0 }

// outliveShown takes the outcome of a read from a backend that rests. The loss of such a one costs its client nothing.
func (s *session) outliveShown(err error) error {
	if err == nil || s.link.broken == nil || !s.onlyShown() || wire.HasCode(s.link.broken, codeIdle) {
		return err
	}
	s.discard()
	return nil
}

// shownTo returns the login's ID of the one client that has learnt a backend's, if the server cannot signal it by that. Otherwise it returns pid.
func (s *session) shownTo(pid uint32) uint32 {
	var told []*session
	s.m.mu.Lock()
	for _, other := range s.m.sessions {
		if pid != 0 && other.published.shown.Load() == pid {
			told = append(told, other)
		}
	}
	s.m.mu.Unlock()
	if len(told) != 1 {
		return pid
	}
	if pin := told[0].published.pin.Load(); pin != nil && pin.reason == carry.Shown.String() && told[0].published.backend.Load() == pid {
		return told[0].pid
	}
	ctx, cancel := context.WithTimeout(s.ctx, asideTimeout)
	defer cancel()
	if rows, err := s.m.pool.QueryOwn(ctx, fmt.Sprintf("SELECT pid FROM pg_catalog.pg_stat_get_activity(%d)", pid)); err != nil || len(rows) > 0 {
		return pid
	}
	return told[0].pid
}
