package backend

import (
	"strings"

	"pgcarpool/internal/pg/wire"
)

// StartupSettings returns the settings that a client's startup parameters ask
// for, apart from user and database. Its errors are *wire.Error.
func StartupSettings(params map[string]string) (Settings, error) {
	var s Settings
	for args := splitOptions(params["options"]); len(args) > 0; args = args[1:] {
		arg := args[0]
		switch {
		case arg == "-c" && len(args) > 1:
			args = args[1:]
			arg = args[0]
		case strings.HasPrefix(arg, "-c") || strings.HasPrefix(arg, "--"):
			arg = arg[2:]
		default:
			e := wire.Fatalf("42601", "invalid command-line argument for server process: %s", arg)
			e.Hint = "The proxy takes only -c name=value and --name=value."
			return Settings{}, e
		}
		name, value, ok := strings.Cut(arg, "=")
		if !ok {
			return Settings{}, wire.Fatalf("42601", "-c %s requires a value", arg)
		}
		s = s.With(strings.ReplaceAll(name, "-", "_"), value)
	}
	for name, value := range params {
		if name != "options" {
			s = s.With(name, value)
		}
	}
	return s, nil
}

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
