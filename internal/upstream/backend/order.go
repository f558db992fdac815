package backend

import (
	"iter"
	"slices"
)

// InOrder yields the settings in an order in which a backend that has none can take them: the encoding first,
// since the other values are in it, and the role after all that it might not be allowed to set.
func (s Settings) InOrder() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		one := func(name string) bool {
			value, set := s.Get(name)
			return !set || yield(name, value)
		}
		if s == (Settings{}) || !one(settingEncoding) {
			return
		}
		last := lastSettings()
		for name, value := range s.All() {
			if name != settingEncoding && !slices.Contains(last, name) && !yield(name, value) {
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

// lastSettings are set after all others, in this order.
func lastSettings() []string { return []string{settingAuthorization, settingRole, settingTimeout} }

// Size returns the bytes in the names and values.
func (s Settings) Size() int { return len(s.text()) }
