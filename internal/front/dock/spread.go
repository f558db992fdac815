package dock

import (
	"sync"
	"time"
)

const spreadTick = time.Millisecond

// spreader hands kicked connections to the crew, as their line lets them go.
type spreader struct {
	crew  *crew
	began time.Time

	mu      sync.Mutex
	line    line[*Conn]
	ticking bool // a timer is set
	leaving []*Conn
}

func (s *spreader) add(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serve(s.line.add(s.leaving, c, time.Since(s.began)))
}

func (s *spreader) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ticking = false
	s.serve(s.line.take(s.leaving, time.Since(s.began)))
}

func (s *spreader) serve(leaving []*Conn) {
	s.crew.add(leaving...)
	clear(leaving)
	if s.leaving = leaving[:0]; s.line.len() > 0 && !s.ticking {
		s.ticking = true
		time.AfterFunc(spreadTick, s.tick)
	}
}
