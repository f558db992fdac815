package login

import (
	"iter"
	"maps"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Standing decides which clients of a login stay after the server has ceased to accept their secret, or has lifted the
// read-only default that they logged in under. It does no I/O, and is not safe for concurrent use.
//
// Directly, such a session lasts until the operator terminates the role's backends: a purge. Here the rule is that
// such a client stays only while its login has a backend that was open when the server last accepted the like.
// A purge that follows the change ends all of those.
type Standing struct {
	secrets  map[backend.Secret]*claim
	readOnly claim
}

// Client is what a client logged in with.
type Client struct {
	Secret   backend.Secret
	ReadOnly bool // by a default
}

// claim is one secret, or the read-only default.
type claim struct {
	clients  int
	outdated bool      // a new login would not get it
	good     time.Time // the backends that were open then vouch for it
	used     time.Time
}

func (c *claim) vouched(oldest time.Time) bool { return !c.good.Before(oldest) }

func (c *claim) fallen(oldest time.Time) bool { return c.outdated && !c.vouched(oldest) }

func (s *Standing) claim(secret backend.Secret) *claim {
	c := s.secrets[secret]
	if c == nil {
		if s.secrets == nil {
			s.secrets = map[backend.Secret]*claim{}
		}
		c = &claim{}
		s.secrets[secret] = c
	}
	return c
}

func (s *Standing) claims() iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		if yield(&s.readOnly) {
			maps.Values(s.secrets)(yield)
		}
	}
}

// Expect notes the secret of a client that is logging in.
func (s *Standing) Expect(secret backend.Secret, now time.Time) { s.claim(secret).used = now }

// Join counts a client, whose defaults have just been read.
func (s *Standing) Join(c Client, now time.Time) {
	s.claim(c.Secret).clients++
	if c.ReadOnly {
		s.readOnly.clients++
		s.readOnly.good = now
	}
}

// Leave undoes Join.
func (s *Standing) Leave(c Client) {
	s.claim(c.Secret).clients--
	if c.ReadOnly {
		s.readOnly.clients--
	}
}

// Forget drops the secrets that have no client, and were last expected or accepted before a time.
func (s *Standing) Forget(before time.Time) {
	maps.DeleteFunc(s.secrets, func(_ backend.Secret, c *claim) bool { return c.clients == 0 && c.used.Before(before) })
}

// Accept notes that a backend has been opened with a secret.
func (s *Standing) Accept(secret backend.Secret, opened time.Time) {
	c := s.claim(secret)
	c.good, c.used = latest(c.good, opened), opened
}

// Require notes that new backends are opened with this secret, so that the server checks no other.
func (s *Standing) Require(newest backend.Secret) {
	for secret, c := range s.secrets {
		c.outdated = secret != newest
	}
}

// Judge notes which secrets were valid at a time, where the server asks for none.
func (s *Standing) Judge(valid func(backend.Secret) bool, asked time.Time) {
	for secret, c := range s.secrets {
		if c.outdated = !secret.IsZero() && !valid(secret); !c.outdated {
			c.good = latest(c.good, asked)
		}
	}
}

// NoteDefault notes whether a new backend's role or database makes it read-only.
func (s *Standing) NoteDefault(readOnly bool, opened time.Time) {
	if s.readOnly.outdated = !readOnly; readOnly {
		s.readOnly.good = latest(s.readOnly.good, opened)
	}
}

// HandOver lets the backends that were open at until vouch for whatever needs the oldest one, which was opened at
// oldest. The others were opened from next on. The caller must know that no purge began before until.
func (s *Standing) HandOver(oldest, next, until time.Time) {
	for c := range s.claims() {
		if c.vouched(oldest) && !c.vouched(next) {
			c.good = latest(c.good, until)
		}
	}
}

// Vouched reports whether a backend that was opened at a time vouches for a secret.
func (s *Standing) Vouched(secret backend.Secret, opened time.Time) bool {
	c := s.secrets[secret]
	return c != nil && c.vouched(opened)
}

// Fallen reports whether a client must go, if its login's oldest backend was opened at the given time.
func (s *Standing) Fallen(c Client, oldest time.Time) bool {
	return s.claim(c.Secret).fallen(oldest) || c.ReadOnly && s.readOnly.fallen(oldest)
}

// AnyFallen reports whether that is so of any client.
func (s *Standing) AnyFallen(oldest time.Time) bool {
	for c := range s.claims() {
		if c.clients > 0 && c.fallen(oldest) {
			return true
		}
	}
	return false
}

// AnyUnvouched reports whether any client would have to go, were its secret found outdated.
func (s *Standing) AnyUnvouched(oldest time.Time) bool {
	for secret, c := range s.secrets {
		if c.clients > 0 && !secret.IsZero() && !c.vouched(oldest) {
			return true
		}
	}
	return false
}

// AtRisk reports whether some client is outdated, or must be since others have another secret.
func (s *Standing) AtRisk() bool {
	secrets := 0
	for secret, c := range s.secrets {
		if c.clients > 0 && !secret.IsZero() {
			secrets++
		}
		if c.clients > 0 && c.outdated || secrets > 1 {
			return true
		}
	}
	return s.readOnly.clients > 0 && s.readOnly.outdated
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
