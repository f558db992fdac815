package backend

import (
	"errors"
	"os"
	"strings"
)

// readPassword takes a file byte for byte, but for the line breaks at its end.
func readPassword(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	password := strings.TrimRight(string(text), "\r\n")
	if strings.Contains(password, "\x00") {
		return "", errors.New("it has a zero byte, as text in UTF-16 does and no password can; save it as UTF-8")
	}
	return password, nil
}

// oddityOf names what a password may have, but an editor does not show. It returns "" if there is nothing.
func oddityOf(password string) string {
	switch {
	case strings.HasPrefix(password, "\uFEFF"):
		return "begins with a byte order mark"
	case strings.ContainsAny(password, "\r\n"):
		return "has more than one line"
	case strings.TrimSpace(password) != password:
		return "begins or ends with white space"
	}
	return ""
}
