package session

import (
	"context"
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// What the hub hears from a backend while a listener has it is that client's own. So the hub must have heard all that
// the backend has sent when such a lease begins, and when it ends.
//
// Before PostgreSQL 19 any answer of the shared backend shows that. Since then a commit wakes no listener that another
// is about to wake, and only a mark does.

// needsMark reports whether only a mark shows that the hub has heard all that the backend has sent.
func (l *link) needsMark() bool {
	const wakesLate = 19
	return l.unmarked && l.Conn.MayBeAtLeast(wakesLate)
}

// noteUnmarked follows a transaction.
func (l *link) noteUnmarked() {
	if !l.unmarked && !l.work.marked {
		l.unmarked = l.mayHaveNotified()
	}
}

func (l *link) mayHaveNotified() bool {
	return l.work.reach.Kinds.Has(plain.Notifies) || !l.risk(l.check.Passed()).Holds()
}

// errUnheard says that a listener needs another backend.
var errUnheard = errors.New("notifications of the backend's earlier clients may be still to come")

// hearOut waits until the hub has all that a newly leased backend has sent for other clients. As in
// catchUpNotifications, statement_timeout does not end that wait. leasing is the context of the wait for a backend.
func (s *session) hearOut(leasing context.Context, held *pool.Lease) error {
	l := s.link
	if s.listener == nil {
		return nil
	}
	ctx, stop := s.signals.Patience(0)
	defer stop()
	if !l.needsMark() {
		return s.listener.Sync(ctx)
	}
	channels, mark := setOf(s.listener.Channels()), relay.NewName()
	if len(channels) == 0 {
		return nil
	}
	if err := s.listener.ListenForMark(ctx, mark); err != nil {
		return err
	}
	defer s.listener.Unlisten(mark)
	_, err := s.ask(markSQL(mark, markPatience))
	if noneCanNotify(err) && !held.Irreplaceable(leasing) {
		return errUnheard
	} else if err == nil {
		err = s.listener.SyncTo(ctx, mark, channels)
	}
	l.unmarked = err != nil
	return err
}

// doWithoutMark reports whether a listener's transaction can end with no mark. It may have to keep its backend for that.
func (s *session) doWithoutMark() bool {
	if !s.link.needsMark() {
		return true
	}
	ctx, stop := context.WithTimeout(s.ctx, choreTimeout)
	defer stop()
	if s.lease.Count(ctx) != nil {
		return false
	}
	s.holds |= carry.Unmarked
	return true
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}
