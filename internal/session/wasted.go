package session

import "pgcarpool/internal/session/classify"

// probeWasted reads the values that a failed replay has drawn, which lastval and currval must now give.
// Bad rows must stay cheap, and whether one has drawn depends on how it failed. So the probe waits for the
// error, and each SQLSTATE has a streak of its own.
func (s *session) probeWasted() error {
	l := s.link
	s.score(0)
	l.drawn = true // even if the row never ran, as the backend may have skipped its DISCARD too
	if l.faultCode == "" {
		return nil
	}
	streak := s.streakOf(classify.NewRef(classify.Call, l.faultCode))
	if s.sequencesNamed() && streak.Load() == sureStreak {
		s.m.metrics.probes.sequences.Inc()
		own := op{hidden: true, asked: true}
		l.execute(plainSQL(l.reach.Sequences), own)
		l.sync(own)
		if rows, err := s.takeAnswer(); !isRefusal(err) {
			s.absorb(rows)
			return err
		}
		advance(streak, false)
	}
	found, err := s.probeCautiously()
	advance(streak, found > len(l.reach.Sequences))
	return err
}
