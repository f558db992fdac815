package merge

import (
	"hash/maphash"
	"slices"
	"sync/atomic"
	"unique"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// maxSpellings bounds how often one template enters the table, so that
// statements with a new comment each time do not sweep it.
const maxSpellings = 16

// spelling is a prepared statement, exactly as a client sends it.
type spelling struct {
	scope    unique.Handle[scope]
	sql      string
	declared []uint32
	formats  wire.Formats
	template *template
	literals []sqltext.Literal
}

// spellings finds the template of a prepared statement without lexing it.
// Each hash has one place, and a newcomer takes it.
type spellings struct {
	seed   maphash.Seed
	places [1 << 14]atomic.Pointer[spelling]
}

func (s *spellings) place(st *statement) *atomic.Pointer[spelling] {
	hash := maphash.Bytes(s.seed, st.sql) + maphash.Comparable(s.seed, st.scope) + uint64(len(st.formats))
	for _, oid := range st.declared {
		hash = 31*hash + uint64(oid)
	}
	return &s.places[hash%uint64(len(s.places))]
}

func (s *spellings) find(st *statement) *spelling {
	known := s.place(st).Load()
	if known == nil || known.scope != st.scope || known.sql != string(st.sql) ||
		!slices.Equal(known.declared, st.declared) || !slices.Equal(known.formats, st.formats) {
		return nil
	}
	return known
}

func (s *spellings) add(st *statement, t *template, literals []sqltext.Literal) {
	if t.spellings.Load() >= maxSpellings || len(st.sql) > keepText {
		return
	}
	t.spellings.Add(1)
	literals = slices.Clone(literals)
	for i := range literals {
		literals[i].Value = slices.Clone(literals[i].Value)
	}
	s.place(st).Store(&spelling{st.scope, string(st.sql), slices.Clone(st.declared), slices.Clone(st.formats), t, literals})
}

func (s *spellings) forget(which func(*template) bool) {
	for i := range s.places {
		if known := s.places[i].Load(); known != nil && which(known.template) {
			s.places[i].CompareAndSwap(known, nil)
		}
	}
}
