package password

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"
)

// Server is the checking end of a SCRAM exchange. Call Mechanisms, Challenge, Check.
type Server struct {
	Verifier Verifier
	Binding  []byte // nil without TLS

	channel    string // the channel binding attribute that the client must send
	nonce      string
	transcript string
}

// Mechanisms returns what to offer the client.
func (s *Server) Mechanisms() []string {
	if s.Binding != nil {
		return []string{SCRAMPlus, SCRAM}
	}
	return []string{SCRAM}
}

// Challenge answers the client's first message.
func (s *Server) Challenge(mechanism string, first []byte) ([]byte, error) {
	parts := strings.SplitAfterN(string(first), ",", 3)
	if len(parts) != 3 {
		return nil, ErrMalformed
	}
	if err := s.bind(mechanism, parts[0]+parts[1]); err != nil {
		return nil, err
	}
	values, err := attributes(parts[2], "nr")
	if err != nil {
		return nil, err
	}
	s.nonce = values[1] + rand.Text()
	challenge := fmt.Sprintf("r=%s,s=%s,i=%d", s.nonce, encode(s.Verifier.salt), s.Verifier.iterations)
	s.transcript = parts[2] + "," + challenge
	return []byte(challenge), nil
}

func (s *Server) bind(mechanism, header string) error {
	switch {
	case mechanism == SCRAMPlus && header == headerBound && s.Binding != nil:
		s.channel = encode(append([]byte(header), s.Binding...))
	case mechanism == SCRAM && header == headerUnoffered && s.Binding != nil:
		return ErrBinding // someone removed the offer on its way
	case mechanism == SCRAM && (header == headerUnbound || header == headerUnoffered):
		s.channel = encode([]byte(header))
	default:
		return ErrMalformed
	}
	return nil
}

// Check checks the client's proof. It returns the keys that the proof reveals,
// and the message that ends the exchange.
func (s *Server) Check(final []byte) (Secret, []byte, error) {
	unproven, encoded, _ := strings.Cut(string(final), ",p=")
	proof := decode(encoded)
	values, err := attributes(unproven, "cr")
	if err != nil || len(proof) != sha256.Size || s.nonce == "" || values[1] != s.nonce {
		return Secret{}, nil, ErrMalformed
	}
	if values[0] != s.channel {
		return Secret{}, nil, ErrBinding
	}
	v, transcript := s.Verifier, s.transcript+","+unproven
	clientKey := mask(proof, v.storedKey, transcript)
	if !equal(digest(clientKey), v.storedKey) {
		return Secret{}, nil, ErrWrong
	}
	outcome := "v=" + encode(sign(v.serverKey, transcript))
	return Secret{formSCRAM, string(clientKey) + string(v.serverKey)}, []byte(outcome), nil
}
