package session

import (
	"cmp"

	"pgcarpool/internal/session/classify"
)

// settle runs when the backend has no transaction open. It moves what the client's statements have left
// into the session, then releases the backend, or pins it if something cannot move. It returns an error only
// if state is lost, and the session must end.
func (s *session) settle() error {
	l := s.link
	s.setRunning(nil)
	l.unnamed = nil // between transactions the session replaces it without telling the backend
	err := s.collectPatiently()
	if l.replay && l.failed { // the server may have skipped its DISCARD
		l.drawn = true
		if l.faultCode == "" && (s.holds != 0 || err != nil) { // the backend stays, so no set-up will make up for that
			if _, failed := s.ask(discardSequences); isRefusal(failed) {
				return s.loseState(failed)
			}
		}
	}
	s.reportParams()

	switch {
	case l.broken != nil && !s.pinned && !l.leftState():
		s.sequences = sequences{} // better no value than an old one
		s.discard()
		return nil
	case l.broken != nil:
		return s.loseState(l.broken)
	case isRefusal(err) && !l.unrestored: // a probe failed; the next settling tries again
		s.m.log.Warn("could not read a session's state", "client", s.client.Raw.RemoteAddr(), "code", asServerError(err).Code)
		s.holds |= holdsUnread
		l.transaction = transaction{footprint: l.footprint, reading: l.reading, unsure: l.unsure, lent: l.lent, channel: l.channel}
	case err != nil:
		return s.loseState(err)
	default:
		s.holds &^= holdsUnread
		if l.reset(); s.holds&holdsTemporary != 0 { // what a temporary view would set is in no reading
			l.footprint.Locals = append(l.footprint.Locals, l.reach.Locals...)
		}
	}
	return s.keepOrRelease()
}

// leftState reports whether the statements may have left something that the session cannot go on without.
func (l *link) leftState() bool {
	return l.reach.Effects.Has(classify.Lasting) || len(l.reach.Settings) > 0 || len(l.lent) > 0
}

func (s *session) loseState(cause error) error {
	s.m.metrics.ended.stateLost.Inc()
	s.m.log.Warn("ending a session whose state cannot be kept", "client", s.client.Raw.RemoteAddr(), "cause", cause)
	s.discard()
	e := asServerError(cause).WithSeverity("FATAL")
	e.Detail = "The last statement has completed, but the session's state could not be kept."
	return e
}

// collect takes the state that the statements have left. If the catalog cannot be read, it takes all that can be
// found without, and still fails. It may be repeated.
func (s *session) collect() error {
	unread := s.resolve()
	if isRefusal(unread) {
		s.link.reach.Effects |= classify.Unknown
		s.link.probed = false
	} else if unread != nil {
		return unread
	}
	return cmp.Or(s.probe(), unread)
}

// probe probes for each kind of state that the statements could have left.
func (s *session) probe() error {
	l, r := s.link, &s.link.reach
	if r.Effects.Has(classify.Opaque) {
		s.holds |= holdsOpaque
	}
	if r.Effects.Has(classify.Resets) {
		err := s.restoreStartup(&r.Footprint)
		if l.unrestored = err != nil; l.unrestored {
			return err
		}
	}
	// Sequences are probed even if that fails, or a session that is pinned for it would give their old values.
	err := s.settleStatements()
	if l.unsure && !r.MayDraw() { // this costs little unless something has drawn
		r.Effects, l.probed = r.Effects|classify.Draws, false
	}
	if !l.probed && (r.MayDraw() || s.holds&holdsTemporary != 0 && l.footprint.Fills()) {
		err = cmp.Or(s.probeSequences(), err)
	}
	if err != nil {
		return err
	}
	if l.unsure {
		err = s.sweep()
	} else if err = s.probeSettings(&r.Footprint); err == nil {
		err = s.settleChannels(r.Effects)
	}
	if err != nil {
		return err
	}
	l.channel = channelChanges{} // or a repeat would deliver its notifications again
	if l.unsure || r.Effects.Has(classify.Holds|classify.MayHold) || s.pinned && r.Effects.Has(classify.Releases) {
		return s.probeHolds()
	}
	return nil
}

func (s *session) keepOrRelease() error {
	if s.holds == 0 {
		s.scrub()
		s.spareBackend()
		s.release()
		return nil
	}
	if err := s.pin(); err != nil {
		return s.loseState(err)
	}
	if old := s.published.pin.Load(); old.reason != s.holds.String() {
		s.published.pin.Store(&pinInfo{reason: s.holds.String(), since: old.since})
	}
	return nil
}
