package session

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/merge"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// statement is a client's prepared statement, or the text of its simple Query.
type statement struct {
	sql      []byte
	declared []uint32
	parsing  backend.Settings   // the session's when it was parsed
	source   []byte             // the whole PREPARE, if that made it
	desc     *merge.Description // what its Parse fixed; nil if that is not known

	summary    *classify.Summary // valid if classified
	classified bool
	digest     digest    // valid if not zero
	prepared   *prepared // where it was last prepared
	unnamed    bool
	native     bool // made by PREPARE in this lease, so that the backend has it under the client's name
}

// digest identifies what a statement means, so that clients can share one on a backend.
type digest [16]byte

// set makes st a copy of what p prepares. It reuses st's memory.
func (st *statement) set(p *wire.Parse) {
	*st = statement{
		classified: st.classified && bytes.Equal(st.sql, p.SQL), summary: st.summary, unnamed: len(p.Name) == 0,
		sql: append(st.sql[:0], p.SQL...), declared: append(st.declared[:0], p.Params...),
	}
}

// params returns the types with which the statement must be prepared again.
func (st *statement) params() []uint32 {
	if st.desc != nil {
		return st.desc.Params
	}
	return st.declared
}

// identity covers the result's type, so that a client that prepares after DDL does not share with one that
// prepared before. The statement must have been classified.
func (st *statement) identity() digest {
	if st.digest != (digest{}) {
		return st.digest
	}
	if st.summary.Clock || st.summary.Has(classify.Execute) { // its meaning is its client's alone
		rand.Read(st.digest[:])
		return st.digest
	}
	var buf [512]byte
	text := wire.AppendParameterDescription(wire.AppendString(buf[:0], st.sql), st.params())
	if st.desc != nil {
		for _, f := range st.desc.Fields {
			text = binary.BigEndian.AppendUint64(wire.AppendString(text, f.Name), uint64(f.Type)<<32|uint64(uint32(f.Modifier)))
		}
	}
	sum := sha256.Sum256(text)
	st.digest = digest(sum[:len(digest{})])
	return st.digest
}

// sameResult is the server's test of whether a prepared statement survives DDL.
func sameResult(a, b []wire.Field) bool {
	return slices.EqualFunc(a, b, func(a, b wire.Field) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Modifier == b.Modifier
	})
}

// statements holds a client's prepared statements. The unnamed one has the empty name.
type statements struct {
	unnamed *statement
	named   map[classify.Name]*statement
	size    int        // of the named ones' text
	spare   *statement // for drivers that prepare anew for each row
}

// maxSpare is the longest text whose memory is kept for reuse.
const maxSpare = 2048

func (all *statements) get(name []byte) *statement {
	if len(name) == 0 {
		return all.unnamed
	}
	return all.named[classify.NameOf(name)]
}

// put stores st, or removes the name if st is nil. It returns what the name stood for.
func (all *statements) put(name []byte, st *statement) (old *statement) {
	if len(name) == 0 {
		old, all.unnamed = all.unnamed, st
		return old
	}
	key := classify.NameOf(name)
	if old = all.named[key]; old != nil {
		all.size -= len(old.sql)
		delete(all.named, key)
	}
	if st != nil {
		if all.named == nil {
			all.named = map[classify.Name]*statement{}
		}
		all.named[key] = st
		all.size += len(st.sql)
	}
	return old
}

// create returns a statement that is not yet stored.
func (all *statements) create(p *wire.Parse, parsing backend.Settings) *statement {
	st := all.spare
	if all.spare = nil; st == nil {
		st = new(statement)
	}
	st.set(p)
	st.parsing = parsing
	return st
}

// recycle takes a statement that nothing refers to any more.
func (all *statements) recycle(st *statement) {
	if st != nil && cap(st.sql) <= maxSpare {
		all.spare = st
	}
}

func (all *statements) dropNamed() { all.named, all.size = nil, 0 }

// roomFor returns an error if the client may not keep one more named statement of this length.
func (s *session) roomFor(length int) *wire.Error {
	cfg := &s.m.cfg
	if len(s.statements.named) < cfg.MaxStatements && s.statements.size+length <= cfg.maxMessage() {
		return nil
	}
	e := wire.Errorf("54000", "a client may keep %d prepared statements, of %d MiB in all", cfg.MaxStatements, cfg.MaxMessageMB)
	e.Hint = "Close some, or raise pgcarpool's max-client-statements or max-message-mb."
	return e
}
