package schema

import (
	"maps"
	"runtime/debug"
	"slices"
	"sync"
)

// Set has the databases of one upstream. Its zero value is empty, and it is safe for concurrent use.
type Set struct {
	mu      sync.Mutex
	named   map[string]*Database
	clients map[string]int // of those that have any
	vouched []string
}

// fewUnused is how many databases are remembered without clients. Any of them may have been dropped.
const fewUnused = 8

// Join returns a client's database. Leave must follow.
func (s *Set) Join(name string) *Database {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.named == nil {
		s.named, s.clients = map[string]*Database{}, map[string]int{}
	}
	if s.named[name] == nil {
		if len(s.named) >= len(s.clients)+fewUnused {
			maps.DeleteFunc(s.named, func(name string, _ *Database) bool { return s.clients[name] == 0 })
		}
		s.named[name] = new(Database)
		s.named[name].Vouch(s.vouched)
	}
	s.clients[name]++
	return s.named[name]
}

// Leave undoes Join.
func (s *Set) Leave(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clients[name]--; s.clients[name] == 0 {
		delete(s.clients, name)
	}
}

// Vouch gives each database, present or future, the list of plain functions.
func (s *Set) Vouch(functions []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.vouched = functions
	for _, d := range s.named {
		d.Vouch(functions)
	}
}

// Trim empties the largest databases but one, while all together have too many definitions.
func (s *Set) Trim(spared *Database) {
	s.mu.Lock()
	all := slices.Collect(maps.Values(s.named))
	s.mu.Unlock()
	for _, d := range excessive(all, (*Database).Size, spared) {
		d.Empty()
	}
}

// excessive returns those to empty.
func excessive(all []*Database, size func(*Database) int, spared *Database) (chosen []*Database) {
	const most, limitEach = 1 << 20, 2 << 10 // each takes about a quarter of that
	sizes, excess := map[*Database]int{}, -int(min(most, debug.SetMemoryLimit(-1)/limitEach))
	for _, d := range all {
		sizes[d] = size(d)
		excess += sizes[d]
	}
	slices.SortFunc(all, func(a, b *Database) int { return sizes[b] - sizes[a] })
	for _, d := range all {
		if excess > 0 && d != spared {
			chosen, excess = append(chosen, d), excess-sizes[d]
		}
	}
	return chosen
}
