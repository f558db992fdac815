package settings

import (
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// Startup is a client's startup parameters, as it spelt them. It is immutable, and == is exact and cheap.
//
// Its statements run on backends that have logged in with them, since only then does every form of RESET return to
// them. See journal/startup-options.md.
type Startup struct {
	params Set // their names are not folded
}

// Options is the startup parameter that holds switches for the server.
const Options = "options"

// ReadStartup takes a client's parameters, other than user and database. named has its ApplicationName, if it gave one.
func ReadStartup(params map[string]string) (s Startup, named Set) {
	return WholeStartup(params).Split(func(name, _ string) bool { return name == ApplicationName })
}

// With returns s with further parameters.
func (s Startup) With(more Set) Startup {
	params := maps.Collect(s.params.All())
	maps.Insert(params, more.All())
	return WholeStartup(params)
}

// WholeStartup is ReadStartup with the ApplicationName left in, as for a backend that serves one client alone.
func WholeStartup(params map[string]string) Startup {
	var pairs strings.Builder
	for _, name := range slices.Sorted(maps.Keys(params)) {
		if name != Options || params[name] != "" {
			pairs.WriteString(name + "\x00" + params[name] + "\x00")
		}
	}
	return Startup{FromPairs(pairs.String())}
}

// Settings returns the settings that s makes by name.
func (s Startup) Settings() (all Set) {
	params := maps.Collect(s.params.All())
	options, _ := readOptions(params[Options])
	for _, o := range options {
		all = all.With(o.Name, o.Value)
	}
	for name, value := range s.params.All() {
		if name != Options {
			all = all.With(name, value)
		}
	}
	return all
}

// HasSwitches reports whether its options have others than -c, so that Settings lacks theirs.
func (s Startup) HasSwitches() bool {
	_, whole := readOptions(maps.Collect(s.params.All())[Options])
	return !whole
}

// Split takes the chosen settings out of s. Options with other switches than -c stay whole, for the server to read.
func (s Startup) Split(chosen func(name, value string) bool) (rest Startup, taken Set) {
	for name, value := range s.Settings().All() {
		if chosen(name, value) {
			taken = taken.With(name, value)
		}
	}
	if taken == (Set{}) {
		return s, taken
	}
	isTaken := func(name string) bool {
		_, ok := taken.Get(name)
		return ok
	}
	params := maps.Collect(s.params.All())
	maps.DeleteFunc(params, func(name, _ string) bool { return name != Options && isTaken(name) })
	if options, whole := readOptions(params[Options]); whole {
		params[Options] = WithOptions("", slices.DeleteFunc(options, func(o Param) bool { return isTaken(o.Name) }))
	}
	return WholeStartup(params), taken
}

// Movable reports whether a setting has the same effect from set_config as from a startup message, RESET aside.
// It is meant for Split.
func Movable(name, value string) bool {
	switch name {
	case ApplicationName:
		return true
	case "seed", SessionAuthorization, "transaction_isolation", "transaction_read_only", "transaction_deferrable", // ignored at login
		"log_connections", "log_disconnections", "local_preload_libraries", "session_preload_libraries": // taken only then
		return false
	}
	return !strings.ContainsFunc(value, func(r rune) bool { return r >= utf8.RuneSelf }) // or set_config converts its encoding
}

// Over returns the parameters of a login that has s on top of others.
func (s Startup) Over(others map[string]string) map[string]string {
	own := s.Settings()
	maps.DeleteFunc(others, func(name, _ string) bool {
		_, given := own.Get(name)
		return given && name != Options
	})
	for name, value := range s.params.All() {
		if name == Options {
			value = others[name] + " " + value
		}
		others[name] = value
	}
	return others
}

// readOptions returns the settings that the parameter "options" makes, and whether it has nothing else.
func readOptions(options string) (values []Param, whole bool) {
	for args := splitOptions(options); len(args) > 0; args = args[1:] {
		arg := args[0]
		switch {
		case arg == "-c" && len(args) > 1:
			args = args[1:]
			arg = args[0]
		case strings.HasPrefix(arg, "-c") || strings.HasPrefix(arg, "--"):
			arg = arg[2:]
		default:
			return nil, false
		}
		name, value, ok := strings.Cut(arg, "=")
		if !ok {
			return nil, false
		}
		values = append(values, Param{Name: strings.ReplaceAll(name, "-", "_"), Value: value})
	}
	return values, true
}

// WithOptions returns the parameter "options" with further settings at its end.
func WithOptions(options string, further []Param) string {
	args := splitOptions(options)
	if n := len(args); n > 0 && args[n-1] == "--" {
		args = args[:n-1]
	}
	for _, p := range further {
		args = append(args, "-c", p.Name+"="+p.Value)
	}
	for i := range args {
		args[i] = optionEscaper.Replace(args[i])
	}
	return strings.Join(args, " ")
}

var optionEscaper = strings.NewReplacer(`\`, `\\`, " ", `\ `, "\t", "\\\t", "\n", "\\\n", "\v", "\\\v", "\f", "\\\f", "\r", "\\\r")

// splitOptions splits at white space. A backslash protects the next byte.
func splitOptions(options string) []string {
	var args []string
	var arg []byte
	escaped := false
	for _, b := range []byte(options) {
		switch {
		case escaped:
			arg, escaped = append(arg, b), false
		case b == '\\':
			escaped = true
		case !strings.ContainsRune(" \t\n\v\f\r", rune(b)):
			arg = append(arg, b)
		case len(arg) > 0:
			args, arg = append(args, string(arg)), nil
		}
	}
	if len(arg) > 0 {
		args = append(args, string(arg))
	}
	return args
}

// SlowsConnectionCheck reports whether s may give ConnectionCheck a value that the node refuses.
func (s Startup) SlowsConnectionCheck() bool {
	if value, given := s.Settings().Get(ConnectionCheck); given && !ChecksOftenEnough(value) {
		return true
	}
	options := strings.ReplaceAll(FoldName(maps.Collect(s.params.All())[Options]), "-", "_")
	return s.HasSwitches() && strings.Contains(strings.ReplaceAll(options, `\`, ""), ConnectionCheck)
}

// Replacing returns s with a value in place of any that it gives a setting.
func (s Startup) Replacing(setting, value string) Startup {
	rest, _ := s.Split(func(name, _ string) bool { return name == setting })
	return rest.With(Set{}.With(setting, value))
}
