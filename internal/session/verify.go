package session

import (
	"cmp"
	"errors"
	"strings"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/reach"
)

// What a transaction has left behind is worked out from the catalog, which DDL from elsewhere may have
// outdated. So before a backend is released, the session makes sure of every definition that it acted on.

// arm queues what the backend's watch needs before a transaction.
func (s *session) arm() {
	if s.catalog.Closed() {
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
	if s.param("default_transaction_read_only") == "on" {
		l.execute(reach.Undeferred, op{hidden: true, asked: true})
	}
	l.execute(reach.QuietSQL, op{hidden: true, asked: true, listens: true})
}

// resolve works out all that the statements reached.
func (s *session) resolve() error {
	l := s.link
	ownDDL := l.footprint.Effects.Has(classify.ChangesSchema)
	if ownDDL {
		s.schemaChanged()
	}
	err := s.confirm()
	s.catalog.Resolve(&l.footprint, &l.reach)
	outdated := l.reading != nil && l.reading.Differs(s.catalog.Reading())
	if outdated { // they may have run under the old definitions
		l.reading.Widen(&l.footprint, &l.reach)
		l.probed = false
	}
	if l.footprint.Runs && !l.quiet && (outdated || ownDDL && l.mayHaveDropped()) { // or under ones that nobody has read
		l.reach.Effects |= classify.Unknown
		l.probed, l.spoiled = false, true
	}
	if !ownDDL && l.reach.Effects.Has(classify.ChangesSchema) {
		s.schemaChanged()
	}
	return err
}

// mayHaveDropped reports whether the transaction's own DDL can have taken a definition away. One that makes a
// temporary table is taken to drop or roll back no other table, or each such transaction would cost a backend.
func (t *transaction) mayHaveDropped() bool {
	effects := t.footprint.Effects
	return t.footprint.Drops || (effects.Has(classify.Releases) || t.undone || t.failed) && !effects.Has(classify.Holds)
}

// confirm brings the catalog up to date for the statements that have run, which mostly takes nothing.
func (s *session) confirm() error {
	l := s.link
	if s.catalog.Closed() {
		l.watch.Trip()
		return nil
	}
	if !l.listened {
		s.queueQuietProbe()
		l.sync(op{hidden: true, asked: true})
		if err := s.exchange(); err != nil {
			return err
		}
	}
	if !l.quiet {
		l.watch.Trip()
		l.drawn = true // by a table that has been dropped since, for all that is known
	}
	if !l.bound || l.watch.Covers(&l.footprint) {
		return nil
	}
	return s.verify(&l.footprint)
}

// vet verifies a transaction's first statement before it runs, so that what must be done beforehand is known.
// That is needed if it calls or writes something new, or reads a sequence that it may draw from.
func (s *session) vet(st *statement) error {
	l, f := s.link, &s.summaryOf(st).Footprint
	if l.untouched && (s.catalog.Unvetted(f) || f.Effects.Has(classify.ReadsSequences) && f.Fills()) {
		l.watch.Trip()
		if err := s.verify(f); !isRefusal(err) && err != nil {
			l.broken = cmp.Or(l.broken, err)
			return errBackendLost
		}
		if s.cancelled.Load() {
			l.fail(errCancelled())
		}
	}
	l.reading = cmp.Or(l.reading, s.catalog.Reading())
	return nil
}

// verify tries twice, since the client's own statement timeout or a late cancel can hit it.
func (s *session) verify(f *classify.Footprint) (err error) {
	for range 2 {
		s.m.metrics.probes.catalog.Inc()
		err = s.catalog.Verify(s.askCatalog, f, &s.link.watch)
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

// askCatalog is a reach.Ask.
func (s *session) askCatalog(sql string, args ...string) ([][]string, error) {
	if len(args) == 0 {
		return s.ask(strings.Join(append(reach.Shield(), sql), ";"))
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
