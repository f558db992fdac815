package password

import "fmt"

// Export undoes ParseVerifier.
func (v Verifier) Export() []byte {
	if v.IsMD5() {
		return []byte(md5Prefix + v.md5.value)
	}
	return fmt.Appendf(nil, "SCRAM-SHA-256$%d:%s$%s:%s", v.iterations, encode(v.salt), encode(v.storedKey), encode(v.serverKey))
}
