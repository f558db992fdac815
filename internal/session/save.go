package session

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"pgcarpool/internal/session/carry"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/hint"
	"pgcarpool/internal/session/lease"
	"pgcarpool/internal/upstream/pool"
)

// save runs when the backend has no transaction open. It moves what the client's statements have left into the
// session, and pins the backend if something cannot move. It returns an error only if state is lost, and the session
// must end.
func (s *session) save() error {
	l := s.link
	var before hint.Moment
	tripped, unseen, expected := false, false, s.leftState()
	if s.lease.Phase() == lease.Scrubbing {
		_ = s.exchange() // a loss shows below

		if s.lease.Refused() {
			return s.keepSettings()
		}

		// A scrub that was skipped or cancelled, or has lost its backend, has found nothing. It gets one more try.
		unseen = l.tripped()
		tripped = unseen || l.saved
		if l.retested = l.answer.err != nil; l.retested {
			l.signs.Note(hint.All)
		}
		l.probing = l.probing && !s.scrubSkipped()
		s.finishSequenceProbe()
	}
	if tripped { // the hint was wrong or old, for all that is known
		s.m.metrics.probes.tripped.Inc()
		l.reach.Effects |= classify.Unknown
		before = hint.Now()
	}
	s.lease.Save()
	l.unnamed = nil // between transactions the session replaces it without telling the backend
	version := l.reach.Version(hint.All)
	unseen = unseen && !s.loadedLibrary()
	err := s.collect(before)
	if unseen || tripped && l.reach.Version(hint.All) != version { // it may have run a definition that neither hint has
		l.unfit = true
	}
	if isRefusal(err) { // mostly a lock or a half-dropped object, which is over in a moment
		err = s.collect(0)
	}
	l.saved = true
	s.reportParams()

	switch {
	case l.broken != nil && s.holds == 0 && !s.leftState():
		s.forgetDraws()
		s.discard()
		return nil
	case l.broken != nil && s.holds == 0 && !expected && s.listener == nil: // the loss is only a doubt, which can wait
		s.doom, s.habit = s.loseState(l.broken), outOfHabit
		return nil
	case l.broken != nil:
		return s.loseState(l.broken)
	case isRefusal(err): // the next saving tries again
		s.m.log.Warn("could not read a session's state", "client", s.client.Raw.RemoteAddr(), "code", asServerError(err).Code)
		s.holds |= carry.Unread
	case err != nil:
		return s.loseState(err)
	default:
		s.holds &^= carry.Unread
	}
	if s.holds == 0 {
		return nil
	}
	return s.pin()
}

// keepSettings pins a client that has a setting which no other backend would take, as when a function has made it
// with its owner's rights. The scrub's test has shown that there is nothing else to save.
func (s *session) keepSettings() error {
	l := s.link
	l.signs.Note(hint.All)
	l.answer.err = nil // it came after all that was asked
	s.finishSequenceProbe()
	s.lease.Save()
	s.reportParams()
	s.holds |= carry.Setting
	return s.pin()
}

// scrubSkipped reports whether a scrub has stopped only because the COMMIT ahead of it failed.
func (s *session) scrubSkipped() bool { return s.link.failed && s.link.answer.err == nil }

// tripped reports whether the test of the last scrub has found the backend other than expected.
func (l *link) tripped() bool { return l.answer.err != nil && l.answer.err.Code == codeRefused }

// leftState reports whether the statements may have left something that the session cannot go on without.
func (s *session) leftState() bool {
	r := &s.link.reach
	native := func(name classify.Name) bool {
		return s.statements.Named[name] != nil && s.statements.Named[name].Native
	}
	return r.Effects.Has(classify.Lasting&^classify.Prepares|classify.Creates) || len(r.Settings) > 0 || slices.ContainsFunc(s.link.lent, native)
}

func (s *session) loseState(cause error) error {
	s.m.metrics.ended.stateLost.Inc()
	s.m.log.Warn("ending a session whose state cannot be kept", "client", s.client.Raw.RemoteAddr(), "cause", cause)
	s.discard()
	e := asServerError(cause).WithSeverity("FATAL")
	e.Detail = "The last statement has completed, but the session's state could not be kept."
	return e
}

// collect reads each kind of state that the statements could have left. It may be repeated.
func (s *session) collect(before hint.Moment) error {
	l, r := s.link, &s.link.reach
	if s.review(before); l.broken != nil {
		return errBackendLost
	}
	if temporary := s.holds&carry.Temporary != 0; temporary && r.Effects.Has(classify.Releases) {
		r.Effects |= classify.Unknown // the hint has no temporary definitions, so what they have left is looked for as they go
	} else if temporary {
		r.Effects |= classify.Draws
	}
	l.thorough = r.Effects&classify.Unknown == classify.Unknown
	var unasked error
	if l.thorough {
		var effects classify.Effects
		effects, unasked = hint.Extensions(s.askCatalog)
		if r.Effects |= effects; unasked == nil && !r.Effects.Has(classify.Taints) {
			effects, unasked = hint.Origins(s.askCatalog)
			r.Effects |= effects
		}
	}
	l.unfit = l.unfit || r.Effects.Has(classify.Taints)
	s.lease.KeptTypes = s.lease.KeptTypes || r.Effects.Has(classify.KeepsTypes) || !l.unfit && l.thorough && s.mayKeepTypes()
	if r.Effects.Has(classify.Opaque) || (r.Effects.RunsData() || r.Effects.Has(classify.Mentions)) && s.takeSparePin() {
		s.holds |= carry.Opaque
	}
	if l.thorough {
		r.Defaults = append(r.Defaults, classify.Default{Name: applicationName})
	}
	unsettled := s.settleChannels(r.Effects) // first, so that no other failure leaves the backend listening beside the hub
	if unsettled != nil && !isRefusal(unsettled) {
		return unsettled
	}
	if err := s.restoreName(&r.State); err != nil {
		return err
	}
	// Sequences are read even if that fails, or a session that is pinned for it would give their old values.
	err := s.settleStatements()
	if r.MayDraw() {
		err = cmp.Or(s.probeSequences(), err)
	}
	if err != nil {
		return err
	}
	if l.thorough {
		err = s.probeAllSettings()
	} else {
		err = s.probeSettings(&r.State)
	}
	if err = cmp.Or(err, unsettled, unasked); err != nil {
		return err
	}
	if r.Effects.Has(classify.Holds|classify.MayHold|classify.Creates) || s.holds != 0 && r.Effects.Has(classify.Releases) {
		return s.probeHolds()
	}
	return nil
}

// takeSparePin is for a client that only may need one. It reports whether pins are plenty, and the backend now counts as one.
func (s *session) takeSparePin() bool {
	atOnce, stop := context.WithCancel(s.ctx)
	stop()
	few := func(server pool.ConnectionLimits) bool { return s.m.pool.FewPins(s.client.Login, server) }
	return s.lease.Count(atOnce) == nil && few(pool.ConnectionLimits{}) && few(s.connectionLimits())
}

// connectionLimits returns none if the role may not read them.
func (s *session) connectionLimits() (limits pool.ConnectionLimits) {
	rows, _ := s.askCatalog("SELECT rolconnlimit, datconnlimit FROM pg_roles, pg_database WHERE rolname = SESSION_USER AND datname = current_database()")
	for _, row := range rows {
		limits.Role, _ = strconv.Atoi(row[0])
		limits.Database, _ = strconv.Atoi(row[1])
	}
	return limits
}

func (s *session) probeHolds() error {
	s.m.metrics.probes.holds.Inc()
	rows, err := s.ask(carry.HoldsSQL)
	if err == nil {
		s.holds, s.link.hadTemporary = s.holds.Probed(rows)
		s.hadTemporary = s.hadTemporary || s.link.hadTemporary
	}
	return err
}

// awaitPin waits for room for a pin while the backend and the client last. The statement has run, so a cancel does not end the wait.
func (s *session) awaitPin() error {
	l := s.link
	s.setRunning(l.conn) // for an abort to close
	defer s.setRunning(nil)
	for !s.lease.Counted() {
		s.setState(Waiting)
		ctx, cancel := context.WithCancel(s.ctx)
		stop := l.watch(cancel)
		err := s.lease.Count(ctx)
		spoke := stop()
		if cancel(); spoke && s.receive() != nil {
			return l.broken
		} else if !spoke && err != nil {
			return err
		}
	}
	return nil
}

// pin keeps the backend between transactions.
func (s *session) pin() error {
	s.lease.Rest()
	if err := s.awaitPin(); err != nil {
		return s.loseState(err)
	}
	s.lease.Keep()
	s.link.nextTransaction(s.holds)
	info := pinInfo{reason: s.holds.String(), since: time.Now()}
	if old := s.published.pin.Load(); old != nil {
		info.since = old.since
	}
	s.published.pin.Store(&info)
	return nil
}
