package settings

import (
	"iter"
	"slices"
)

// InOrder yields the settings in an order in which a backend that has none can take them: the encoding first,
// since the other values are in it, and the role after all that it might not be allowed to set.
func (s Set) InOrder() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		one := func(name string) bool {
			value, set := s.Get(name)
			return !set || yield(name, value)
		}
		if s == (Set{}) || !one(ClientEncoding) {
			return
		}
		last := Last()
		for name, value := range s.All() {
			if name != ClientEncoding && !slices.Contains(last, name) && !yield(name, value) {
				return
			}
		}
		for _, name := range last {
			if !one(name) {
				return
			}
		}
	}
}

// Last returns those that are set after all others, in this order.
func Last() []string { return []string{SessionAuthorization, Role, StatementTimeout} }

// Size returns the bytes in the names and values.
func (s Set) Size() int { return len(s.text()) }
