package auth

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// word is one name or value of a field. One that begins with a quote is never a keyword.
type word struct {
	text   string
	quoted bool
}

// field is words with commas between them.
type field []word

var (
	// A comma right behind a word carries its field on, even across white space. Any other comma is white space.
	wordPattern  = regexp.MustCompile(`#.*|((?:"[^"]*"|[^ \t,"#])+)(,?)|"`)
	errOpenQuote = errors.New("a quote is not closed")
)

// parseRules reads a subset of pg_hba.conf. What it would misread, it refuses.
func parseRules(text string) (rules, error) {
	if strings.Contains(text, "\x00") {
		return nil, errors.New("it has a zero byte, as text in UTF-16 does; save it as UTF-8")
	}
	var parsed rules
	lines := strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n")
	for next := 0; next < len(lines); {
		first, line := next, ""
		for continued := true; continued && next < len(lines); next++ { // even a comment goes on behind a backslash
			var part string
			part, continued = strings.CutSuffix(strings.TrimRight(lines[next], "\r"), `\`)
			line += part
		}
		fields, err := splitFields(line)
		if err == nil && len(fields) > 0 {
			var r rule
			r, err = parseRule(fields)
			parsed = append(parsed, r)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", first+1, err)
		}
	}
	if len(parsed) == 0 {
		return nil, errors.New("it has no rule, so nobody could connect")
	}
	return parsed, nil
}

func splitFields(line string) (fields []field, err error) {
	if strings.Contains(line, "\r") { // white space before PostgreSQL 19, and a line's end in some editors
		return nil, errors.New("it has a carriage return with no line feed behind it")
	}
	continues := false
	for _, found := range wordPattern.FindAllStringSubmatch(line, -1) {
		switch text := found[1]; {
		case found[0] == `"`:
			return nil, errOpenQuote
		case text == "": // a comment
			return fields, nil
		case strings.Contains(text, `""`) || strings.HasPrefix(text, "@"):
			return nil, errUnsupported(text)
		case !continues:
			fields = append(fields, nil)
		}
		last := &fields[len(fields)-1]
		*last = append(*last, word{text: strings.ReplaceAll(found[1], `"`, ""), quoted: found[1][0] == '"'})
		continues = found[2] != ""
	}
	return fields, nil
}

func errUnsupported(name string) error {
	return fmt.Errorf("%s is not supported; list the names themselves", name)
}

// String returns the words as a list, which is no valid type, address or method.
func (f field) String() string {
	texts := make([]string, len(f))
	for i, w := range f {
		texts[i] = w.text
	}
	return strings.Join(texts, ",")
}

func parseRule(fields []field) (r rule, err error) {
	kind, anywhere := fields[0].String(), field{{text: "all"}}
	if r.unix = kind == "local"; r.unix {
		if len(fields) != 4 {
			return r, errors.New("want four fields: local DATABASE USER METHOD")
		}
		fields = slices.Insert(fields, 3, anywhere)
	}
	if len(fields) != 5 {
		return r, errors.New("want five fields: TYPE DATABASE USER ADDRESS METHOD")
	}
	r.plain = kind == "host" || kind == "hostnossl"
	r.encrypted = kind == "host" || kind == "hostssl"
	if !r.plain && !r.encrypted && !r.unix {
		return r, fmt.Errorf("type %q is not local, host, hostssl or hostnossl", kind)
	}
	if r.databases, err = parseNames(fields[1], true); err != nil {
		return r, err
	}
	if r.users, err = parseNames(fields[2], false); err != nil {
		return r, err
	}
	if !slices.Equal(fields[3], anywhere) {
		if r.network, err = netip.ParsePrefix(fields[3].String()); err != nil || r.network.Addr().Is4In6() {
			return r, fmt.Errorf("address %q is not all or a network such as 10.0.0.0/8", fields[3])
		}
	}
	index := slices.Index(methodNames, fields[4].String())
	if index < 0 {
		return r, fmt.Errorf("method %q is not one of %s", fields[4], strings.Join(methodNames, ", "))
	}
	if r.method = method(index); r.method == byCertificate && kind != "hostssl" {
		return r, errors.New("method cert needs the type hostssl")
	}
	return r, nil
}

func parseNames(f field, databases bool) (n names, err error) {
	for _, w := range f {
		switch name := w.text; {
		case name[0] == '/': // a pattern, quoted or not, but only from PostgreSQL 16 on
			return n, errUnsupported(name)
		case w.quoted:
			n.list = append(n.list, name)
		case name == "all":
			n.all = true
		case databases && name == "sameuser":
			n.sameUser = true
		case databases && name == "replication":
			n.physical = true
		case name[0] == '+' || databases && (name == "samerole" || name == "samegroup"):
			return n, errUnsupported(name)
		default:
			n.list = append(n.list, name)
		}
	}
	return n, nil
}
