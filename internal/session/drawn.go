package session

import (
	"time"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/carry"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/lease"
	"pgcarpool/internal/upstream/pool"
)

// How long a probe of sequences waits for each lock. It holds those of the sequences that it has read, so it lets go
// before the default deadlock_timeout could make a migration the victim.
const (
	firstLockWait = time.Millisecond
	laterLockWait = 500 * time.Millisecond
)

func (l *link) draws() carry.Draws {
	r := &l.reach
	inserts := r.Effects.Has(classify.Creates|classify.ChangesSchema) && l.footprint.Does(classify.Fill)
	functionCreates := r.Effects.Has(classify.Creates) && !l.footprint.Effects.Has(classify.Creates)
	drops := r.MayDraw() && (inserts || functionCreates)
	return carry.Draws{Named: r.Sequences, Unnamed: r.Effects.Has(classify.Draws), Drops: drops}
}

// streak tells kinds of transaction apart by the statements that may draw. Kinds that collide only choose the other probe.
func (s *session) streak() *carry.Streak {
	return s.catalog.streaks.Of(s.link.kind + uint64(len(s.link.reach.Sequences)))
}

// queueSequenceProbe reads the drawn values ahead of a scrub, or has its test read them. That cannot tell which of
// two sequences lastval is from.
func (s *session) queueSequenceProbe(test *lease.Test) {
	l := s.link
	s.m.metrics.probes.sequences.Inc()
	l.undefer()
	if d := l.draws(); d.Unnamed || len(d.Named) > 1 || l.failed || !l.replaySince.IsZero() || !s.streak().Sure() {
		l.execute(s.sequences.ProbeSQL(d, firstLockWait), op{hidden: true, asked: true})
	} else {
		test.Sequences = d.Named
	}
}

// finishSequenceProbe takes the answer to a queued probe.
func (s *session) finishSequenceProbe() {
	l := s.link
	if l.probing {
		drewAll := s.sequences.Absorb(l.answer.rows, l.draws())
		if !l.failed || l.answer.err != nil {
			s.streak().Note(drewAll)
		}
	}
	l.probing, l.answer = false, answer{}
}

// preparedLockSQL has a row if a prepared transaction keeps a sequence from being read.
const preparedLockSQL = `SET LOCAL search_path = pg_catalog, pg_temp; SELECT FROM pg_lock_status() JOIN pg_sequence ON seqrelid = relation
WHERE pid IS NULL AND mode NOT IN ('AccessShareLock', 'RowExclusiveLock') LIMIT 1`

// probeSequences waits for a locked sequence as long as a statement may wait for a backend.
func (s *session) probeSequences() error {
	const untimed = "SET LOCAL statement_timeout = 0; "
	s.m.metrics.probes.sequences.Inc()
	d, deadline := s.link.draws(), time.Now().Add(s.m.pool.Patience(pool.Session))
	rows, err := s.ask(untimed + s.sequences.ProbeSQL(d, firstLockWait))
	if wire.HasCode(err, wire.CodeLockTimeout) {
		if held, _ := s.ask(preparedLockSQL); len(held) > 0 { // it may be for this client to end it, so the backend keeps the values
			return err
		}
	}
	for wire.HasCode(err, wire.CodeLockTimeout) && time.Now().Before(deadline) && !s.aborted.Load() {
		rows, err = s.ask(untimed + s.sequences.ProbeSQL(d, laterLockWait))
	}
	if isRefusal(err) { // as where PL/pgSQL is not allowed; better no value than an old one
		s.sequences = carry.Sequences{}
		return nil
	}
	s.sequences.Absorb(rows, d)
	return err
}

// forgetDraws is for a backend that is lost before its values are read. No value is better than an old one.
func (s *session) forgetDraws() {
	if s.link.reach.MayDraw() {
		s.sequences = carry.Sequences{}
	}
}
