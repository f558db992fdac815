package conninfo

import (
	"errors"
	"io/fs"
	"regexp"
	"slices"
	"strings"
)

const passField = `((?:[^:\\]|\\.)*)`

// A backslash at the line's end stands for itself.
var passLine = regexp.MustCompile(`^` + strings.Repeat(passField+":", 4) + `((?:[^:\\]|\\.?)*)`)

var passEscape = regexp.MustCompile(`\\(.)`)

// Password returns that for a host, or "". It reads the password file each time, and takes one that others may read too.
func (i *Info) Password(h Host) (string, error) {
	if i.password != "" {
		return i.password, nil
	}
	text, err := readText(i.passfile)
	if _, unreadable := errors.AsType[*fs.PathError](err); unreadable {
		return "", nil
	} else if err != nil {
		return "", err
	}
	name := h.name
	if slices.Contains(socketFolders, name) {
		name = "localhost"
	}
	return findPassword(text, name, h.port, i.Database, i.User), nil
}

// findPassword returns that of the first line which fits a host, port, database and user.
func findPassword(text string, login ...string) string {
	fits := func(field, want string) bool { return field == "*" || passEscape.ReplaceAllString(field, "$1") == want }
	for line := range strings.SplitSeq(text, "\n") {
		fields := passLine.FindStringSubmatch(strings.TrimRight(line, "\r"))
		if fields != nil && line[0] != '#' && slices.EqualFunc(fields[1:5], login, fits) {
			return passEscape.ReplaceAllString(fields[5], "$1")
		}
	}
	return ""
}
