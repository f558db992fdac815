package session

// probeWasted reads the values that a failed replay has drawn, which lastval and currval must now give, if no
// probe went behind it. Bad rows must stay cheap, and whether one has drawn depends on how it failed. So each
// SQLSTATE has a streak of its own.
func (s *session) probeWasted() (found int, err error) {
	l := s.link
	if l.faultCode == "" {
		return 0, nil
	}
	streak := s.streakOf(l.faultCode)
	if s.sequencesNamed() && streak.Load() == sureStreak {
		s.m.metrics.probes.sequences.Inc()
		own := op{hidden: true, asked: true}
		l.execute(plainSQL(l.reach.Sequences), own)
		l.sync(own)
		if rows, err := s.takeAnswer(); !isRefusal(err) {
			return s.absorb(rows), err
		}
		advance(streak, false)
	}
	found, err = s.probeCautiously()
	advance(streak, found > len(l.reach.Sequences))
	return found, err
}
