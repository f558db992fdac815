// Package password holds PostgreSQL's password methods: SCRAM-SHA-256 from
// both ends, and md5.
//
// It exists because a proxy must recover a client's SCRAM key from its proof
// and then log in with that key, which no library offers. It does no I/O.
package password

import (
	"crypto/md5"
	"encoding/hex"
	"errors"
)

// ErrUnfit means that a secret cannot answer the method that the server chose.
var ErrUnfit = errors.New("no password that fits the server's method")

type form uint8

const (
	formNone form = iota
	formText
	formMD5
	formSCRAM
)

// Secret is what it takes to log in as a role: a password, an md5 hash or SCRAM
// keys. The zero Secret is none. Secrets are comparable and never print.
type Secret struct {
	form  form
	value string // the password, the hash in hex, or ClientKey then ServerKey
}

// Unset is no secret either, but that of a client who got in only because its role has no password.
var Unset = Secret{formNone, "unset"}

// FromText returns the secret of a password. An empty password is none.
func FromText(password string) Secret {
	if password == "" {
		return Secret{}
	}
	return Secret{formText, password}
}

// IsZero reports whether there is no secret.
func (s Secret) IsZero() bool { return s.form == formNone }

// IsText reports whether it is the password itself, which the server may check against something that no catalog shows.
func (s Secret) IsText() bool { return s.form == formText }

func (Secret) String() string { return "[secret]" }

func (s Secret) GoString() string { return s.String() }

// Export returns the secret in the clear, for Import in another process of the node.
func (s Secret) Export() []byte { return append([]byte{byte(s.form)}, s.value...) }

// Import undoes Export.
func Import(exported []byte) Secret {
	if len(exported) == 0 {
		return Secret{}
	}
	return Secret{form(exported[0]), string(exported[1:])}
}

// Text returns the password itself.
func (s Secret) Text() (string, error) {
	if s.form != formText {
		return "", ErrUnfit
	}
	return s.value, nil
}

// MD5Response answers an md5 challenge.
func (s Secret) MD5Response(user string, salt []byte) (string, error) {
	switch s.form {
	case formText:
		return md5Prefix + hexMD5(hexMD5(s.value+user)+string(salt)), nil
	case formMD5:
		return md5Prefix + hexMD5(s.value+string(salt)), nil
	}
	return "", ErrUnfit
}

const md5Prefix = "md5"

func hexMD5(text string) string {
	sum := md5.Sum([]byte(text))
	return hex.EncodeToString(sum[:])
}
