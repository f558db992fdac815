// Package prepared keeps a client's prepared statements, and the copies of them that backends have. It does no I/O.
package prepared

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/upstream/backend"
)

// Statement is a client's prepared statement, or the text of its simple Query.
type Statement struct {
	SQL      []byte
	Declared []uint32
	Parsing  backend.Settings   // the session's when it was parsed
	Source   []byte             // the whole PREPARE, if that made it
	Desc     *merge.Description // what its Parse fixed; nil if that is not known

	Summary    *classify.Summary // valid if Classified
	Classified bool
	digest     Digest // valid if not zero
	Copy       *Copy  // where it was last prepared
	Signal     func() // what it does when it has completed, if it stands in for pg_cancel_backend or the like
	Unnamed    bool
	Bound      bool // a backend has been given a Bind of it
	Native     bool // made by PREPARE in this lease, so that the backend has it under the client's name
}

// Digest identifies what a statement means, so that clients can share one on a backend.
type Digest [16]byte

// set makes st a copy of what p prepares. It reuses st's memory.
func (st *Statement) set(p *wire.Parse) {
	*st = Statement{
		Classified: st.Classified && bytes.Equal(st.SQL, p.SQL), Summary: st.Summary, Unnamed: len(p.Name) == 0,
		SQL: append(st.SQL[:0], p.SQL...), Declared: append(st.Declared[:0], p.Params...),
	}
}

// Params returns the types with which the statement must be prepared again.
func (st *Statement) Params() []uint32 {
	if st.Desc != nil {
		return st.Desc.Params
	}
	return st.Declared
}

// Identity covers the result's type, so that a client that prepares after DDL does not share with one that
// prepared before. The statement must have been classified.
func (st *Statement) Identity() Digest {
	if st.digest != (Digest{}) {
		return st.digest
	}
	if st.Summary.Clock || st.Summary.Has(classify.Execute) { // its meaning is its client's alone
		rand.Read(st.digest[:])
		return st.digest
	}
	var buf [512]byte
	text := wire.AppendParameterDescription(wire.AppendString(buf[:0], st.SQL), st.Params())
	if st.Desc != nil {
		for _, f := range st.Desc.Fields {
			text = binary.BigEndian.AppendUint64(wire.AppendString(text, f.Name), uint64(f.Type)<<32|uint64(uint32(f.Modifier)))
		}
	}
	sum := sha256.Sum256(text)
	st.digest = Digest(sum[:len(Digest{})])
	return st.digest
}

// SameResult is the server's test of whether a prepared statement survives DDL.
func SameResult(a, b []wire.Field) bool {
	return slices.EqualFunc(a, b, func(a, b wire.Field) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Modifier == b.Modifier
	})
}

// Statements holds a client's prepared statements. The unnamed one has the empty name.
type Statements struct {
	unnamed *Statement
	Named   map[classify.Name]*Statement
	size    int        // of the named ones' text
	spare   *Statement // for drivers that prepare anew for each row
}

// maxSpare is the longest text whose memory is kept for reuse.
const maxSpare = 2048

// Get returns what a name stands for, or nil.
func (all *Statements) Get(name []byte) *Statement {
	if len(name) == 0 {
		return all.unnamed
	}
	return all.Named[classify.NameOf(name)]
}

// Put stores st, or removes the name if st is nil. It returns what the name stood for.
func (all *Statements) Put(name []byte, st *Statement) (old *Statement) {
	if len(name) == 0 {
		old, all.unnamed = all.unnamed, st
		return old
	}
	key := classify.NameOf(name)
	if old = all.Named[key]; old != nil {
		all.size -= len(old.SQL)
		delete(all.Named, key)
	}
	if st != nil {
		if all.Named == nil {
			all.Named = map[classify.Name]*Statement{}
		}
		all.Named[key] = st
		all.size += len(st.SQL)
	}
	return old
}

// Create returns a statement that is not yet stored.
func (all *Statements) Create(p *wire.Parse, parsing backend.Settings) *Statement {
	st := all.spare
	if all.spare = nil; st == nil {
		st = new(Statement)
	}
	st.set(p)
	st.Parsing = parsing
	return st
}

// Recycle takes a statement that nothing refers to any more.
func (all *Statements) Recycle(st *Statement) {
	if st != nil && cap(st.SQL) <= maxSpare {
		all.spare = st
	}
}

// maxUnnamed is the longest unnamed statement that is kept once it has run. An idle client must not hold much memory.
const maxUnnamed = 256 << 10

// Trim runs between transactions.
func (all *Statements) Trim() {
	if st := all.unnamed; st != nil && st.Bound && len(st.SQL) > maxUnnamed {
		all.unnamed = nil
	}
}

// DropNamed drops all but the unnamed one.
func (all *Statements) DropNamed() { all.Named, all.size = nil, 0 }

// Size returns the length of the named statements' texts.
func (all *Statements) Size() int { return all.size }

// Described records what the server has said of a statement.
func (st *Statement) Described(desc *merge.Description) { st.Desc, st.digest = desc, Digest{} }
