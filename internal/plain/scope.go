package plain

import (
	"maps"
	"slices"
)

// variable is one of a body's variables or parameters.
type variable struct {
	datatype datatype
	timeless bool     // its type is known to hold no time
	intact   bool     // see keepsIntact
	integers []string // those fields of a trigger's row
}

// state is what variables hold at some point of a body. One that is missing is not known.
type state map[*variable]value

// widen adds what the variables hold on another way to the same point. It reports which have changed.
func (s state) widen(other state) (changed []*variable) {
	for v, held := range other {
		if old, known := s[v]; known {
			if s[v] = old.or(held); !s[v].equal(old) {
				changed = append(changed, v)
			}
		}
	}
	return changed
}

// scope is the variables that a point of a body sees. A nil scope has none.
type scope struct {
	names   []map[string]*variable // from the outermost block in
	labels  []string               // likewise; the first is the function's name
	state   state
	watches []state // all that has been assigned in each enclosing block and loop, which may be left at any point
}

func (s *scope) enter(label string) {
	s.names, s.labels = append(s.names, map[string]*variable{}), append(s.labels, label)
}

func (s *scope) leave() { s.names, s.labels = s.names[:len(s.names)-1], s.labels[:len(s.labels)-1] }

func (s *scope) find(name string) *variable {
	for i := 0; s != nil && i < len(s.names); i++ {
		if v := s.names[len(s.names)-1-i][name]; v != nil {
			return v
		}
	}
	return nil
}

// declare makes a variable, and gives it one or more names.
func (s *scope) declare(t datatype, held value, names ...string) *variable {
	if s.state == nil {
		s.state = state{}
	}
	if len(s.names) == 0 {
		s.enter("")
	}
	v := &variable{datatype: t}
	s.state[v] = held
	for _, name := range names {
		s.names[len(s.names)-1][name] = v
	}
	return v
}

// labelled finds a variable behind its block's label. A nearer variable of the label's name may be a record.
func (s *scope) labelled(label, name string) *variable {
	for i := 0; s != nil && i < len(s.names); i++ {
		at := len(s.names) - 1 - i
		if v := s.names[at][label]; v != nil && (v.datatype == otherType || v.datatype >= rowType) {
			return nil
		} else if v := s.names[at][name]; v != nil && s.labels[at] == label {
			return v
		}
	}
	return nil
}

// valueOf returns the value of a variable's name, which may follow a label.
func (s *scope) valueOf(parts ...string) value {
	var v *variable
	switch len(parts) {
	case 1:
		v = s.find(parts[0])
	case 2:
		if row := s.find(parts[0]); row != nil && slices.Contains(row.integers, parts[1]) && !slices.Contains(s.labels, parts[0]) &&
			s.state[row].equal(rowFrom(0)) { // or it may have been given a row of another type
			return number
		}
		v = s.labelled(parts[0], parts[1])
	}
	if v != nil {
		if held, known := s.state[v]; known {
			return held
		}
	}
	return unknown
}

func (s *scope) assign(name string, held value) {
	if v := s.find(name); v != nil {
		s.store(v, v.datatype.hold(held).carrying(nil))
	}
}

func (s *scope) store(v *variable, held value) {
	s.state[v] = held
	for _, watch := range s.watches {
		if old, known := watch[v]; known {
			watch[v] = old.or(held)
		}
	}
}

// isRecord reports whether a name may stand for a row of no fixed type.
func (s *scope) isRecord(name string) bool {
	v := s.find(name)
	return v != nil && (v.datatype == recordType || v.datatype == polymorphicType)
}

// mayChangeType reports whether a name stands for a record that can have another type when this point is next reached.
func (s *scope) mayChangeType(name string) bool {
	held := s.valueOf(name)
	return s.isRecord(name) && (len(held.alts) > 1 || held.isUnknown())
}

// forget gives any value to each variable of a name, since a label may pick any of them.
func (s *scope) forget(name string) {
	for _, names := range s.names {
		if v := names[name]; v != nil {
			s.store(v, v.datatype.hold(unknown))
		}
	}
}

// watch runs some statements, and returns what the variables may hold at any point of them.
func (s *scope) watch(run func()) state {
	all := s.copyState()
	s.watches = append(s.watches, all)
	run()
	s.watches = s.watches[:len(s.watches)-1]
	return all
}

// size is the work of copying and comparing the state, in bytes.
func (s *scope) size() (size int) {
	for _, held := range s.state {
		size += 16 * len(held.alts)
	}
	return size
}

func (s *scope) copyState() state {
	all := make(state, len(s.state))
	maps.Copy(all, s.state)
	return all
}
