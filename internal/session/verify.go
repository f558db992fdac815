package session

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/reach"
	"pgcarpool/internal/sqltext"
)

// What a transaction has left behind is worked out from the catalog, which DDL from elsewhere may have
// outdated. So before a backend is released, the session makes sure of every definition that it acted on.

// arm queues what the backend's watch needs before a transaction.
func (s *session) arm() {
	if s.barred() {
		return
	}
	for _, sql := range s.link.watch.Arm() {
		s.link.queueAsk(sql)
	}
}

// queueQuietProbe asks whether the backend has read any definition. A Sync must follow.
func (s *session) queueQuietProbe() {
	l := s.link
	l.listened, l.quiet = true, false
	if l.mayDefer() {
		l.execute(backend.Undeferred, op{hidden: true, asked: true})
	}
	l.execute(reach.QuietSQL, op{hidden: true, asked: true, listens: true})
}

// resolve works out all that the statements reached, and whether they may have reached more.
func (s *session) resolve() error {
	l, f := s.link, &s.link.footprint
	ownDDL := f.Effects.Has(classify.ChangesSchema)
	if ownDDL {
		s.schemaChanged()
	}
	signs, err := s.confirm()
	reading := s.catalog.Reading()
	if err == nil && s.hasRun() {
		reading, err = s.catalog.Complete(s.askCatalog, f, &l.watch)
	}
	l.reach.Reset()
	if s.noteForbidden(err) { // what other roles have read cannot be verified, so anything may have run besides
		reading.Widen(f, &l.reach)
		reading, l.reading, err = nil, nil, nil
	}
	reading.Widen(f, &l.reach)
	reading.Mention(f, &l.reach)
	outdated := l.reading != nil && l.reading.Differs(reading)
	if outdated { // they may have run under the old definitions
		l.reading.Widen(f, &l.reach)
		l.probed = false
	}
	s.weigh(signs, outdated && (!l.quiet || l.reach.Effects.Has(classify.Unread)))
	if l.unsure && err == nil {
		s.catalog.Renew(s.askCatalog, &l.watch, signs)
	}
	if !ownDDL && l.reach.Effects.Has(classify.ChangesSchema) {
		s.schemaChanged()
	}
	return err
}

// weigh decides what to do about definitions that may have run and gone unread. changed says that the comparison
// has found DDL, and that the first reading does not cover what the backend acted on.
func (s *session) weigh(signs reach.Signs, changed bool) {
	l, f := s.link, &s.link.footprint
	// No reading has temporary definitions, so what they have left is looked for when they are dropped.
	temporary := s.holds&holdsTemporary != 0
	ran := f.MayRun() || temporary
	l.unsure = l.unsure || ran && changed || l.watch.MayHaveMissed(signs, ran, l.reading)
	l.stained = l.stained || l.unsure || temporary
	// Only closing the backend removes all that a function can leave. The other signs are too common for that.
	if f.Runs && changed || f.MayRun() && signs.MayHaveMissedFunction() {
		l.reach.Effects |= classify.Unknown
		l.probed, l.spoiled = false, true
	}
}

// confirm brings the catalog up to date for the statements that have run, which mostly takes nothing.
func (s *session) confirm() (signs reach.Signs, err error) {
	l := s.link
	if s.barred() {
		l.watch.Trip()
		return 0, reach.ErrForbidden
	}
	if l.footprint.Effects.Has(classify.ChangesSchema | classify.MayHold) { // DDL, so no need to ask
		l.quiet = false
	} else if !l.listened {
		s.queueQuietProbe()
		l.sync(op{hidden: true, asked: true})
		if err := s.exchange(); err != nil {
			return 0, err
		}
	}
	if !l.quiet {
		signs = l.watch.Examine(s.askCatalog, &l.footprint)
		l.drawn = true // by a table that has been dropped since, for all that is known
	}
	if !s.hasRun() || l.watch.Covers(&l.footprint) {
		return signs, nil
	}
	if err = s.verify(&l.footprint); l.footprint.MayRun() {
		signs |= l.watch.Changes(s.askCatalog)
	}
	return signs, err
}

// vet verifies a statement before it runs, so that what must be done beforehand is known, and what is dropped
// soon after. For a transaction's first, that is needed if it calls or writes something new, or reads a sequence
// that it may draw from. Later ones need a second backend, so only a name that is new to the node counts.
func (s *session) vet(st *statement) error {
	l, summary := s.link, s.summaryOf(st)
	if s.barred() {
		return nil
	}
	f := &summary.Footprint
	novel := s.catalog.Meet(summary, l.footprint.Refs)
	first := l.untouched && (novel || s.catalog.Unvetted(f) || f.Effects.Has(classify.ReadsSequences) && f.Fills())
	if first {
		l.watch.Changes(s.askCatalog)
		l.watch.Trip()
		if err := s.verify(f); !isRefusal(err) && err != nil {
			l.broken = cmp.Or(l.broken, err)
			return errBackendLost
		}
		s.arm()
	} else if novel {
		s.verifyAside(f)
	}
	if (first || novel) && s.cancelled.Load() {
		l.fail(errCancelled())
	}
	l.reading = cmp.Or(l.reading, s.catalog.Reading())
	return nil
}

// verifyAside verifies on another backend, since the client's would show its uncommitted definitions to all.
// If that fails, nothing is lost that the check after the transaction can find.
func (s *session) verifyAside(f *classify.Footprint) {
	ctx, cancel := context.WithTimeout(s.waitContext(), choreTimeout)
	defer cancel()
	s.m.metrics.probes.catalog.Inc()
	_ = s.catalog.Verify(func(sql string, args ...string) ([][]string, error) {
		for _, arg := range args {
			sql = strings.Replace(sql, "$1", sqltext.QuoteLiteral(arg), 1)
		}
		return s.m.pool.ScriptAs(ctx, s.client.Login, reach.Shielded(sql))
	}, f, new(reach.Watch))
}

// noteReach keeps what a statement reaches by a reading that is neither the transaction's first nor, perhaps, its last.
func (s *session) noteReach(f *classify.Footprint) {
	if l := s.link; l.reading.Differs(s.catalog.Reading()) {
		var r reach.Reach
		s.catalog.Resolve(f, &r)
		l.footprint.Add(&r.Footprint)
	}
}

// verify tries twice, since the client's own statement timeout or a late cancel can hit it.
func (s *session) verify(f *classify.Footprint) (err error) {
	for range 2 {
		s.m.metrics.probes.catalog.Inc()
		err = s.catalog.Verify(s.askCatalog, f, &s.link.watch)
		if s.noteForbidden(err) || !isRefusal(err) {
			break
		}
	}
	return err
}

// barred reports whether the server has refused to show its catalog to this session, too lately to be asked again.
func (s *session) barred() bool {
	return !s.forbidden.IsZero() && time.Since(s.forbidden) < time.Second
}

// noteForbidden reports whether err is such a refusal, and bars the session if it is new.
func (s *session) noteForbidden(err error) bool {
	forbidden := errors.Is(err, reach.ErrForbidden)
	if forbidden && !s.barred() {
		s.forbidden = time.Now()
		if minute := s.forbidden.Unix() / 60; s.m.warned.Swap(minute) != minute {
			s.m.log.Warn("probing after every query", "database", s.client.Login.Database, "user", s.client.Login.User, "cause", err)
		}
	}
	return forbidden
}

// askCatalog is a reach.Ask.
func (s *session) askCatalog(sql string, args ...string) ([][]string, error) {
	if len(args) == 0 {
		return s.ask(reach.Shielded(sql))
	}
	l, own := s.link, op{hidden: true, asked: true}
	for _, statement := range reach.Shield() {
		l.execute(statement, own)
	}
	l.execute(sql, own, args...)
	l.sync(own)
	return s.takeAnswer()
}

func (s *session) schemaChanged() {
	s.m.engine.SchemaChanged()
	s.catalog.Changed()
}
