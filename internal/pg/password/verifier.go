package password

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"regexp"
	"strconv"
)

// Verifier is a role's stored password, as in pg_authid.rolpassword. The zero
// Verifier matches nothing.
type Verifier struct {
	md5        Secret
	iterations int
	salt       []byte
	storedKey  []byte
	serverKey  []byte
}

var (
	md5Pattern   = regexp.MustCompile(`^md5([0-9a-f]{32})$`)
	scramPattern = regexp.MustCompile(`^SCRAM-SHA-256\$(\d+):([^$]+)\$([^:]+):(.+)$`)
)

// ParseVerifier reads a stored password. One of unknown form matches nothing.
func ParseVerifier(stored string) Verifier {
	if m := md5Pattern.FindStringSubmatch(stored); m != nil {
		return Verifier{md5: Secret{formMD5, m[1]}}
	}
	m := scramPattern.FindStringSubmatch(stored)
	if m == nil {
		return Verifier{}
	}
	iterations, err := strconv.Atoi(m[1])
	v := Verifier{iterations: iterations, salt: decode(m[2]), storedKey: decode(m[3]), serverKey: decode(m[4])}
	if err != nil || iterations == 0 || v.salt == nil || len(v.storedKey) != sha256.Size || len(v.serverKey) != sha256.Size {
		return Verifier{}
	}
	return v
}

// Decoy returns a SCRAM verifier that matches nothing, and whose salt is as
// steady as a real one, so that a client cannot tell which roles exist.
// iterations is the server's scram_iterations, or 0 if it has none.
func Decoy(key []byte, user string, iterations int) Verifier {
	const usual, saltLen = 4096, 16 // PostgreSQL's defaults
	return Verifier{iterations: cmp.Or(iterations, usual), salt: sign(key, user)[:saltLen]}
}

// Of returns the verifier that a password, given as text, has with v's salt.
func (v Verifier) Of(text Secret) Verifier {
	clientKey, serverKey, err := text.keys(v.salt, v.iterations)
	if err != nil {
		return v
	}
	return Verifier{iterations: v.iterations, salt: v.salt, storedKey: digest(clientKey), serverKey: serverKey}
}

// IsMD5 reports whether the password is stored as an md5 hash.
func (v Verifier) IsMD5() bool { return !v.md5.IsZero() }

// IsSCRAM reports whether v can serve a SCRAM exchange.
func (v Verifier) IsSCRAM() bool { return v.iterations > 0 }

// Matches reports whether a secret that a client has proved is still that of v.
func (v Verifier) Matches(s Secret) bool {
	if s.form == formSCRAM {
		return equal(digest([]byte(s.value[:sha256.Size])), v.storedKey)
	}
	return v.IsMD5() && s == v.md5
}

// IsOf reports whether v was made from a role's password, which is given as text.
func (v Verifier) IsOf(user string, text Secret) bool {
	if !text.IsText() {
		return false
	} else if !v.IsSCRAM() {
		return v.md5 == Secret{formMD5, hexMD5(text.value + user)}
	}
	clientKey, _, err := text.keys(v.salt, v.iterations)
	return err == nil && equal(digest(clientKey), v.storedKey)
}

// CheckMD5 checks the response to an md5 challenge.
func (v Verifier) CheckMD5(salt []byte, response string) (Secret, error) {
	want, err := v.md5.MD5Response("", salt)
	if err != nil || !equal([]byte(want), []byte(response)) {
		return Secret{}, ErrWrong
	}
	return v.md5, nil
}

func equal(a, b []byte) bool { return subtle.ConstantTimeCompare(a, b) == 1 }
