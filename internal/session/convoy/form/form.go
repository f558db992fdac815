// Package form knows reads without their values: which texts are one form, whether that may ride in a convoy, and how it has fared there.
// It has no socket or clock.
package form

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// Form is a read without its values, under one set of settings. It is safe for concurrent use.
type Form struct {
	Key     string
	Lane    uint64 // that has it
	CopyKey string // under which a backend keeps it for that lane. No client's text has a zero
	Dialect sqltext.Dialect
	SQL     []byte
	Types   []uint32
	Summary classify.Summary
	Claim   plain.Statement

	// Obstacle says why its text can never ride, if that is so.
	Obstacle string

	// Generic says that a plan for all values fails wherever a plan for some would. The server computes what it can while it
	// plans, so that 1 / $1 fails for a zero even if no row is found. That cannot happen to a value whose comparison only picks rows.
	Generic bool

	// Loose says that it stands for all texts that differ from SQL in their literals and comments. Each read is then parsed by itself.
	Loose bool

	Standing
	Counts *Counts

	spawned     atomic.Int32
	proof       atomic.Pointer[Proof]
	description atomic.Pointer[merge.Description]
}

// Proof is the latest verdict on a form, and what follows from that.
type Proof struct {
	*plain.Verdict
	Obstacle string   // why it does not let the form ride
	Tables   []string // the names of those that it reads
	Custom   bool     // each read needs a plan of its own, since one for all would lock every partition, or keep a function's result
}

// New returns the form that a key names.
func New(key []byte, d sqltext.Dialect) *Form {
	f := &Form{Key: string(key), Dialect: d, Generic: true}
	sql, types, _ := bytes.Cut(bytes.Clone(key), []byte{0})
	for oid := range slices.Chunk(types, 4) {
		f.Types = append(f.Types, binary.BigEndian.Uint32(oid))
	}
	return f.read(sql)
}

// NewLoose returns the loose form of a statement.
func NewLoose(key, sql []byte, types []uint32, d sqltext.Dialect) *Form {
	return (&Form{Key: string(key), Dialect: d, Types: slices.Clone(types), Loose: true}).read(bytes.Clone(sql))
}

// Spawn reports whether one more of a loose form's texts may have a form of its own. Each takes a statement on every backend.
func (f *Form) Spawn() bool {
	const most = 16
	return f.spawned.Load() < most && f.spawned.Add(1) <= most
}

func (f *Form) read(sql []byte) *Form {
	d := f.Dialect
	f.SQL, f.Claim = sql, plain.Parse(sql, d, f.Types)
	f.Summary.Classify(sql, d)
	s := newScanner(sql, d)
	for s.next() {
		if s.token.Kind == sqltext.Param {
			f.Generic = f.Generic && (s.isCompared() && s.isDecisive() || s.isCount()) && !f.isConverted(&s)
		} else if s.is(s.last, "for") && s.is(s.token, "update", "share", "no", "key") {
			f.Obstacle = "it locks rows"
		}
	}
	f.Generic = f.Generic && !s.computes
	switch text := &f.Summary; {
	case text.Count != 1:
		f.Obstacle = "it is not one statement"
	case f.Obstacle != "":
	case !text.Plannable || text.Writes || len(text.Commands) > 0 || text.Signal.Function != "":
		f.Obstacle = NotARead
	case !f.Loose && text.Strings && len(classify.ClockLiterals(sql, d)) > 0:
		f.Obstacle = "it has a literal such as 'now' or 'today', which a shared statement would keep"
	}
	return f
}

// NotARead is the obstacle of a statement that writes, or that its session must see to.
const NotARead = "it is no plain read"

// isConverted reports whether a parameter may have one type and be cast to another.
func (f *Form) isConverted(s *scanner) bool {
	ahead, text := s.lexer, s.lexer.Text(s.token)
	declared := slices.ContainsFunc(f.Types, func(oid uint32) bool { return oid != 0 })
	return ahead.Is(ahead.Next(), "::") && (declared || bytes.Count(f.SQL, text) > 1)
}

// Describe returns the form's last description if that equals a new one, so that its statements share one.
func (f *Form) Describe(desc *merge.Description) *merge.Description {
	if last := f.description.Load(); last != nil && slices.Equal(last.Params, desc.Params) && slices.Equal(last.Fields, desc.Fields) {
		return last
	}
	f.description.Store(desc)
	return desc
}

// Proof returns the latest, or nil.
func (f *Form) Proof() *Proof { return f.proof.Load() }

// Judge takes a verdict on the form.
func (f *Form) Judge(v *plain.Verdict) *Proof {
	p := f.proof.Load()
	if p == nil || p.Verdict != v {
		p = &Proof{Verdict: v, Obstacle: obstacleIn(v), Tables: v.Tables(), Custom: f.Summary.Params && v.HasParents() || v.MayFold()}
		f.proof.Store(p)
	}
	return p
}

func obstacleIn(v *plain.Verdict) string {
	trace := traceOf(v)
	if trace == "" && v.Kinds.Has(plain.RunsCode) && (!v.Held().Covered || !v.Held().Undoable) {
		return "it runs a function that raises notices, or whose plans cannot be shared"
	}
	return trace
}

// traceOf says why a read may show its transaction, or leave something that no rollback undoes. It is a whitelist.
func traceOf(v *plain.Verdict) string {
	switch {
	case v.Level == plain.Owner:
		return v.Cause.String()
	case v.Kinds.Has(plain.Writes | plain.Draws | plain.Definitions):
		return NotARead
	case v.Solitary != "":
		return "it reaches " + v.Solitary + ", which may show or change its transaction"
	case v.Level != plain.Plain || v.Kinds&^(plain.RunsCode|plain.ShowsCustom) != 0 || len(v.Locals)+len(v.Roles)+len(v.Schemas)+len(v.Rights) > 0:
		return "it may use or leave something of its session's own"
	}
	return ""
}
