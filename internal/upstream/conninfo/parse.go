package conninfo

import (
	"errors"
	"net/url"
	"regexp"
	"strings"
)

// errSyntax quotes nothing: in a malformed string the password cannot be found and hidden.
var errSyntax = errors.New("not a valid connection URL; begin it with postgres://, and percent-encode any special character in the password")

const blanks = " \t\n\v\f\r"

var (
	// A second @, or one behind a slash, would make part of a password a host or a database, which errors then name.
	urlPattern     = regexp.MustCompile(`(?s)^postgres(?:ql)?://(?:([^@/?:]*)(?::([^@/?]*))?@)?([^@/?]*)(?:/([^@?]*))?(?:\?(.*))?$`)
	addressPattern = regexp.MustCompile(`^(?:\[([^]]+)\]|([^:[][^:]*|))(?::(.*))?$`)
	pairPattern    = regexp.MustCompile(`(?s)^([\w.]+)[\s\v]*=[\s\v]*(?:'((?:[^'\\]|\\.)*)'|((?:[^\s\v'\\]|\\.?)(?:[^\s\v\\]|\\.?)*|$))`)
	escapePattern  = regexp.MustCompile(`(?s)\\(.?)`)
)

// parse reads a connection string. Unlike libpq, it also takes settings of the server, and database for dbname.
func parse(text string) (options, error) {
	o := options{}
	read := o.readPairs
	if urlPattern.MatchString(text) {
		read = o.readURL
	}
	if !read(text) || strings.Contains(text, "\x00") {
		return nil, errSyntax
	}
	return o, nil
}

func (o options) set(name, value string) {
	switch {
	case name == "database":
		name = "dbname"
	case name == "requiressl" && strings.HasPrefix(value, "1"):
		name, value = "sslmode", "require"
	case name == "requiressl":
		name, value = "sslmode", "prefer"
	}
	o[name] = value
}

func (o options) readPairs(text string) bool {
	for text = strings.TrimLeft(text, blanks); text != ""; {
		pair := pairPattern.FindStringSubmatch(text)
		if pair == nil {
			return false
		}
		o.set(pair[1], escapePattern.ReplaceAllString(pair[2]+pair[3], "$1"))
		text = strings.TrimLeft(text[len(pair[0]):], blanks)
	}
	return len(o) > 0
}

func (o options) readURL(text string) bool {
	parts := urlPattern.FindStringSubmatch(text)
	var hosts, ports []string
	for address := range strings.SplitSeq(parts[3], ",") {
		found := addressPattern.FindStringSubmatch(address)
		if found == nil {
			return false
		}
		hosts, ports = append(hosts, found[1]+found[2]), append(ports, found[3])
	}
	for name, value := range map[string]string{
		"user": parts[1], "password": parts[2], "host": strings.Join(hosts, ","), "port": strings.Join(ports, ","), "dbname": parts[4],
	} {
		if value != "" && !o.setEncoded(name, value) {
			return false
		}
	}
	for query := parts[5]; query != ""; {
		var pair string
		pair, query, _ = strings.Cut(query, "&")
		if pair == "ssl=true" {
			pair = "sslmode=require"
		}
		if name, value, _ := strings.Cut(pair, "="); strings.Count(pair, "=") != 1 || !o.setEncoded(name, value) {
			return false
		}
	}
	return true
}

// setEncoded takes a name and a value as a URL has them. A plus is no space there.
func (o options) setEncoded(name, value string) bool {
	name, badName := url.PathUnescape(strings.Trim(name, " "))
	value, badValue := url.PathUnescape(strings.Trim(value, " "))
	o.set(name, value)
	return badName == nil && badValue == nil && name != "" && !strings.Contains(name+value, "\x00")
}
