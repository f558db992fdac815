package session

import (
	"cmp"
	"errors"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/reach"
)

// settle runs when the backend has no transaction open. It moves what the client's statements have left
// into the session, then releases the backend, or pins it if something cannot move. It returns an error only
// if state is lost, and the session must end.
func (s *session) settle() error {
	l := s.link
	s.setRunning(nil)
	l.unnamed = nil                                               // between transactions the session replaces it without telling the backend
	if l.replay && l.failed && !l.probed && !s.sequences.wanted { // bad rows must stay cheap
		l.probed, l.drawn = true, true
		s.score(0)
	}
	err := s.collect()
	s.reportParams()

	switch {
	case l.broken != nil && !s.pinned && !l.leftState():
		s.sequences = sequences{} // better no value than an old one
		s.discard()
		return nil
	case l.broken != nil:
		return s.loseState(l.broken)
	case isRefusal(err): // a probe failed; the next settling tries again
		s.m.log.Warn("could not read a session's state", "client", s.client.Raw.RemoteAddr(), "code", asServerError(err).Code)
		s.holds |= holdsUnread
		l.transaction = transaction{footprint: l.footprint, lent: l.lent, channel: l.channel}
	case err != nil:
		return s.loseState(err)
	default:
		s.holds &^= holdsUnread
		l.reset()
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

// collect probes for each kind of state that the statements could have left.
func (s *session) collect() error {
	l := s.link
	if err := s.resolve(); err != nil {
		return err
	}
	r := &l.reach
	if r.Effects.Has(classify.Opaque) {
		s.holds |= holdsOpaque
	}
	if r.Effects.Has(classify.Resets) {
		if err := s.restoreStartup(); err != nil {
			return err
		}
	}
	if r.Effects.Has(classify.Deallocates) {
		if err := s.probeStatements(); err != nil {
			return err
		}
	}
	if len(l.lent) > 0 {
		if err := s.reclaimStatements(); err != nil {
			return err
		}
	}
	if !l.probed && (r.MayDraw() || s.holds&holdsTemporary != 0 && l.fills()) {
		if err := s.probeSequences(); err != nil {
			return err
		}
	}
	if err := s.probeSettings(&r.Footprint); err != nil {
		return err
	}
	if err := s.settleChannels(r.Effects); err != nil {
		return err
	}
	if r.Effects.Has(classify.Holds|classify.MayHold) || s.pinned && r.Effects.Has(classify.Releases) {
		return s.probeHolds()
	}
	return nil
}

// resolve works out all that the statements reached, by a catalog that is fresh enough.
func (s *session) resolve() error {
	l := s.link
	ownDDL := l.footprint.Effects.Has(classify.ChangesSchema)
	if ownDDL {
		s.schemaChanged()
	}
	var err error
	if l.bound && s.catalogStale() {
		err = s.refreshCatalog(l.footprint.Refs)
	}
	s.catalog.Resolve(&l.footprint, &l.reach)
	if !ownDDL && l.reach.Effects.Has(classify.ChangesSchema) {
		s.schemaChanged()
	}
	return err
}

// refreshCatalog tries twice, since the client's own statement timeout or a late cancel can hit it.
func (s *session) refreshCatalog(refs []classify.Ref) (err error) {
	for range 2 {
		s.m.metrics.probes.catalog.Inc()
		err = s.catalog.Refresh(s.ask, refs)
		if errors.Is(err, reach.ErrForbidden) {
			s.m.log.Warn("probing after every call and write", "database", s.client.Login.Database, "cause", err)
			return nil
		}
		if !isRefusal(err) {
			break
		}
	}
	return err
}

// vet brings the catalog up to date for a transaction's first statement, so that what must be done before
// that runs is known. Later statements are judged by it as it stands, until the session settles.
func (s *session) vet(st *statement) error {
	l := s.link
	if !l.untouched {
		return nil
	}
	summary := s.summaryOf(st)
	if !summary.Effects.Has(classify.ChangesSchema) && !s.catalog.Has(&summary.Footprint, classify.ChangesSchema) {
		l.vetted = len(summary.Refs)
	}
	if !s.catalog.Stale(&summary.Footprint, s.connected) {
		return nil
	}
	if err := s.refreshCatalog(st.summary.Refs); !isRefusal(err) && err != nil {
		l.broken = cmp.Or(l.broken, err)
		return errBackendLost
	}
	if s.cancelled.Load() {
		l.fail(errCancelled())
	}
	return nil
}

func (s *session) catalogStale() bool {
	l := s.link
	l.stale = l.stale || len(l.footprint.Refs) != l.vetted && s.catalog.Stale(&l.footprint, s.connected)
	l.vetted = len(l.footprint.Refs)
	return l.stale
}

func (s *session) schemaChanged() {
	s.m.engine.SchemaChanged()
	s.catalog.Changed()
}

func (s *session) keepOrRelease() error {
	if s.holds == 0 {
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
