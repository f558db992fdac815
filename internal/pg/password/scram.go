package password

import (
	"crypto"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha256"
	_ "crypto/sha512" // for Binding
	"crypto/subtle"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"strings"
)

// The SASL mechanisms, without and with channel binding.
const (
	SCRAM     = "SCRAM-SHA-256"
	SCRAMPlus = "SCRAM-SHA-256-PLUS"
)

// The headers with which a client states its view of channel binding.
const (
	headerUnbound   = "n,,"                      // it does not bind
	headerUnoffered = "y,,"                      // it would, but saw no offer
	headerBound     = "p=tls-server-end-point,," // it binds
)

// How an exchange fails.
var (
	ErrWrong     = errors.New("wrong password")
	ErrMalformed = errors.New("malformed SCRAM message")
	ErrBinding   = errors.New("SCRAM channel binding check failed")
)

// Binding returns a certificate's tls-server-end-point data (RFC 5929), or nil
// if its signature algorithm defines none.
func Binding(cert *x509.Certificate) []byte {
	var algorithm crypto.Hash
	switch cert.SignatureAlgorithm {
	case x509.MD5WithRSA, x509.SHA1WithRSA, x509.ECDSAWithSHA1,
		x509.SHA256WithRSA, x509.SHA256WithRSAPSS, x509.ECDSAWithSHA256:
		algorithm = crypto.SHA256
	case x509.SHA384WithRSA, x509.SHA384WithRSAPSS, x509.ECDSAWithSHA384:
		algorithm = crypto.SHA384
	case x509.SHA512WithRSA, x509.SHA512WithRSAPSS, x509.ECDSAWithSHA512:
		algorithm = crypto.SHA512
	default:
		return nil
	}
	h := algorithm.New()
	h.Write(cert.Raw)
	return h.Sum(nil)
}

// keys returns the SCRAM keys of a secret.
func (s Secret) keys(salt []byte, iterations int) (clientKey, serverKey []byte, err error) {
	switch s.form {
	case formSCRAM:
		return []byte(s.value[:sha256.Size]), []byte(s.value[sha256.Size:]), nil
	case formText:
		salted, err := pbkdf2.Key(sha256.New, normalize(s.value), salt, iterations, sha256.Size)
		return sign(salted, "Client Key"), sign(salted, "Server Key"), err
	}
	return nil, nil, ErrUnfit
}

// attributes returns the values of a message's first attributes, whose
// one-letter names must be those given.
func attributes(message, names string) ([]string, error) {
	parts := strings.SplitN(message, ",", len(names)+1)
	if len(parts) < len(names) {
		return nil, ErrMalformed
	}
	for i := range len(names) {
		var ok bool
		if parts[i], ok = strings.CutPrefix(parts[i], names[i:i+1]+"="); !ok {
			return nil, ErrMalformed
		}
	}
	return parts, nil
}

func sign(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func digest(p []byte) []byte {
	sum := sha256.Sum256(p)
	return sum[:]
}

// mask turns a client key into its proof, and the proof back into the key.
func mask(p, storedKey []byte, transcript string) []byte {
	signature := sign(storedKey, transcript)
	subtle.XORBytes(signature, signature, p)
	return signature
}

func encode(p []byte) string { return base64.StdEncoding.EncodeToString(p) }

// decode returns nil for bad input.
func decode(text string) []byte {
	p, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil
	}
	return p
}
