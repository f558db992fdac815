package prepared

import (
	"container/list"
	"sync"
)

// Most clients never use an unnamed statement again once it has run, and an idle client must not hold much memory.
const (
	maxUnnamed = 256 << 10 // a longer one then goes on the Shelf
	maxShelved = 32 << 20
)

// Shelf keeps the latest such statements of all clients. It is safe for concurrent use, and its zero value is empty.
type Shelf struct {
	mu     sync.Mutex
	places list.List // of *Statement, oldest first
	size   int
}

func (s *Shelf) put(st *Statement) *list.Element {
	s.mu.Lock()
	defer s.mu.Unlock()
	place := s.places.PushBack(st)
	for s.size += len(st.SQL); s.size > maxShelved; {
		s.remove(s.places.Front())
	}
	return place
}

// take returns nil if newer statements have pushed this one out.
func (s *Shelf) take(place *list.Element) *Statement {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.remove(place)
}

func (s *Shelf) remove(place *list.Element) *Statement {
	st, kept := s.places.Remove(place).(*Statement)
	if kept {
		s.size, place.Value = s.size-len(st.SQL), nil
	}
	return st
}
