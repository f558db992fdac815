package merge

import "pgcarpool/internal/pool"

const (
	largeRow = 16 << 10 // a larger row goes in its shape's line for large rows
	hugeRow  = 64 << 10 // a larger one is not screened
)

func (s *shape) initLarge() {
	policy := s.engine.policy()
	policy.Eager, policy.MaxBytes, policy.MaxFlights = true, 512<<10, s.engine.pool.Limit(pool.Large)
	s.large.init(s.engine, s.scope, s, policy)
	s.large.class = pool.Large
}
