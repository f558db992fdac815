package plain

import "maps"

// variable is one of a body's variables or parameters.
type variable struct {
	datatype datatype
	assigned bool // since the function began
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
	state   state
	watches []state // all that has been assigned in each enclosing block and loop, which may be left at any point
}

// ownTable is a variable that no body can name, for TG_RELID::regclass.
const ownTable = anyText

func (s *scope) enter() { s.names = append(s.names, map[string]*variable{}) }
func (s *scope) leave() { s.names = s.names[:len(s.names)-1] }

func (s *scope) find(name string) *variable {
	for i := 0; s != nil && i < len(s.names); i++ {
		if v := s.names[len(s.names)-1-i][name]; v != nil {
			return v
		}
	}
	return nil
}

// declare makes a variable, and gives it one or more names.
func (s *scope) declare(t datatype, held value, names ...string) {
	if s.state == nil {
		s.state = state{}
	}
	if len(s.names) == 0 {
		s.enter()
	}
	v := &variable{datatype: t}
	s.state[v] = held
	for _, name := range names {
		s.names[len(s.names)-1][name] = v
	}
}

func (s *scope) valueOf(name string) value {
	if v := s.find(name); v != nil {
		if held, known := s.state[v]; known {
			return held
		}
	}
	return unknown
}

// unchanged reports whether a name stands for one of the function's own variables, which has its first value.
func (s *scope) unchanged(name string) bool {
	v := s.find(name)
	return v != nil && v == s.names[0][name] && !v.assigned && len(s.watches) <= 1
}

func (s *scope) assign(name string, held value) {
	if v := s.find(name); v != nil {
		s.store(v, v.datatype.hold(held))
	}
}

func (s *scope) store(v *variable, held value) {
	s.state[v], v.assigned = held, true
	for _, watch := range s.watches {
		if old, known := watch[v]; known {
			watch[v] = old.or(held)
		}
	}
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

func (s *scope) copyState() state {
	all := make(state, len(s.state))
	maps.Copy(all, s.state)
	return all
}
