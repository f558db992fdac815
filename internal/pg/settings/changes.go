package settings

import "slices"

// standalone are settings that any role may change, and whose new value depends on nothing that the session has had.
var standalone = []string{
	ApplicationName, SearchPath, StatementTimeout,
	"timezone", "intervalstyle", "extra_float_digits", "client_min_messages", "lock_timeout", "idle_in_transaction_session_timeout",
}

// ChangesTo returns what takes a session that has s to want, and reports whether that is sure to need no reset.
func (s Set) ChangesTo(want Set) (changes Set, enough bool) {
	_, role := s.Get(Role)
	_, user := s.Get(SessionAuthorization)
	var params []Param
	for name := range s.Outside(want) {
		if params = append(params, Param{name, Unset}); !slices.Contains(standalone, name) {
			return Set{}, false
		}
	}
	for name, value := range want.All() {
		if had, set := s.Get(name); set && had == value {
			continue
		}
		// A custom setting may be a library's, which only the login's own role may make.
		if params = append(params, Param{name, value}); !slices.Contains(standalone, name) && (!IsCustom(name) || role || user || value == Unset) {
			return Set{}, false
		}
	}
	return Set{}.WithAll(params...), true
}
