package credential

import (
	"errors"
	"os"
	"strings"
)

// ReadFile takes a file byte for byte, but for the line breaks at its end.
func ReadFile(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return fromText(text)
}

func fromText(text []byte) (string, error) {
	secret := strings.TrimRight(string(text), "\r\n")
	if strings.Contains(secret, "\x00") {
		return "", errors.New("it has a zero byte, as text in UTF-16 does and no password can; save it as UTF-8")
	}
	return secret, nil
}

// Oddity names what a password may have, but an editor does not show. It returns "" if there is nothing.
func Oddity(secret string) string {
	switch {
	case strings.HasPrefix(secret, "\uFEFF"):
		return "begins with a byte order mark"
	case strings.ContainsAny(secret, "\r\n"):
		return "has more than one line"
	case strings.TrimSpace(secret) != secret:
		return "begins or ends with white space"
	case strings.HasPrefix(secret, `"`) && strings.HasSuffix(secret, `"`):
		return "is in quotes, which count"
	}
	return ""
}
