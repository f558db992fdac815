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
//
// A backend that opens after what may have been a purge does not by itself vouch for the clients from before. They are in doubt
// until the secret has been confirmed.
type Standing struct {
	secrets  map[cohort]*claim
	era      int // how often clients have been put in doubt
	readOnly claim
	waived   bool // see Waive
}

// Client is what a client logged in with.
type Client struct {
	Secret   backend.Secret
	ReadOnly bool // by a default

	era int
}

// cohort is the clients that have joined with one secret, and with no possible purge between them.
type cohort struct {
	secret backend.Secret
	era    int
}

// claim is a cohort's secret, or the read-only default.
type claim struct {
	clients  int
	outdated bool // a new login would not get it
	doubted  bool
	good     time.Time // the backends that were open then vouch for it
	used     time.Time
}

func (c *claim) vouched(oldest time.Time) bool { return !c.good.Before(oldest) }

func (c *claim) fallen(oldest time.Time) bool { return c.outdated && !c.vouched(oldest) }

// claim returns that of a client who would join now.
func (s *Standing) claim(secret backend.Secret) *claim {
	key := cohort{secret, s.era}
	if s.secrets == nil {
		s.secrets = map[cohort]*claim{}
	}
	if s.secrets[key] == nil {
		s.secrets[key] = &claim{}
	}
	return s.secrets[key]
}

func (s *Standing) claimOf(c Client) *claim { return s.secrets[cohort{c.Secret, c.era}] }

func (s *Standing) claims() iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		if yield(&s.readOnly) {
			maps.Values(s.secrets)(yield)
		}
	}
}

// Expect notes the secret of a client that is logging in.
func (s *Standing) Expect(secret backend.Secret, now time.Time) { s.claim(secret).used = now }

// Join counts a client that has just been admitted, and returns it for the other methods.
func (s *Standing) Join(c Client, now time.Time) Client {
	own := s.claim(c.Secret)
	own.clients, own.good, own.outdated = own.clients+1, latest(own.good, now), false
	if c.era = s.era; c.ReadOnly {
		s.readOnly.clients++
		s.readOnly.good = now
	}
	return c
}

// Leave undoes Join.
func (s *Standing) Leave(c Client) {
	s.claimOf(c).clients--
	if c.ReadOnly {
		s.readOnly.clients--
	}
}

// Has reports whether some client has joined with a secret.
func (s *Standing) Has(secret backend.Secret) bool {
	for key, c := range s.secrets {
		if key.secret == secret && c.clients > 0 {
			return true
		}
	}
	return false
}

// Forget drops the secrets that have no client, and were last expected or accepted before a time.
func (s *Standing) Forget(before time.Time) {
	maps.DeleteFunc(s.secrets, func(_ cohort, c *claim) bool { return c.clients == 0 && c.used.Before(before) })
}

// Accept notes that a backend has been opened with a secret.
func (s *Standing) Accept(secret backend.Secret, opened time.Time) {
	s.claim(secret).used = opened
	for key, c := range s.secrets {
		if (key.secret == secret || s.waived) && !c.doubted {
			c.good = latest(c.good, opened)
		}
	}
}

// Doubt notes that the present clients may have been purged.
func (s *Standing) Doubt() {
	s.era++
	for key, c := range s.secrets {
		if c.doubted = true; c.clients == 0 {
			delete(s.secrets, key)
		}
	}
}

// AnyDoubted reports whether some client is in doubt and not yet outdated, for whom no backend from oldest on vouches.
func (s *Standing) AnyDoubted(oldest time.Time) bool {
	for _, c := range s.secrets {
		if c.clients > 0 && c.doubted && !c.outdated && !c.vouched(oldest) {
			return true
		}
	}
	return false
}

// Credit notes that no purge before a time went with a change of the secrets that are not outdated.
func (s *Standing) Credit(until time.Time) {
	for _, c := range s.secrets {
		if !c.outdated {
			c.good = latest(c.good, until)
		}
	}
}

// Confirm undoes Doubt for the secrets that are not outdated.
func (s *Standing) Confirm() {
	for _, c := range s.secrets {
		c.doubted = c.doubted && c.outdated
	}
}

// Outdate notes that the server admits none of the present clients.
func (s *Standing) Outdate() {
	for _, c := range s.secrets {
		c.outdated = true
	}
}

// Require notes that new backends are opened with this secret, so that the server checks no other.
func (s *Standing) Require(newest backend.Secret) {
	for key, c := range s.secrets {
		c.outdated = key.secret != newest
	}
}

// Waive says whether the clients outlast any change of their secrets.
func (s *Standing) Waive(waived bool) { s.waived = waived }

// depends reports whether a cohort stays only while its secret is valid.
func (s *Standing) depends(c cohort) bool { return !s.waived && !c.secret.IsZero() }

// Judge notes which secrets were valid at a time, where the server asks for none.
func (s *Standing) Judge(valid func(backend.Secret) bool, asked time.Time) {
	for key, c := range s.secrets {
		if c.outdated = !s.waived && key.secret != (backend.Secret{}) && !valid(key.secret); !c.outdated && !c.doubted {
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

// Vouched reports whether a backend that was opened at a time vouches for a new client with a secret.
func (s *Standing) Vouched(secret backend.Secret, opened time.Time) bool {
	c := s.secrets[cohort{secret, s.era}]
	return c != nil && c.vouched(opened)
}

// Fallen reports whether a client must go, if its login's oldest backend was opened at the given time.
func (s *Standing) Fallen(c Client, oldest time.Time) bool {
	return s.claimOf(c).fallen(oldest) || c.ReadOnly && s.readOnly.fallen(oldest)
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
	for key, c := range s.secrets {
		if c.clients > 0 && s.depends(key) && !c.vouched(oldest) {
			return true
		}
	}
	return false
}

// AtRisk reports whether some client is outdated, or must be since others have another secret.
func (s *Standing) AtRisk() bool {
	var first backend.Secret
	for key, c := range s.secrets {
		if c.clients == 0 {
			continue
		}
		if first.IsZero() {
			first = key.secret
		}
		if c.outdated || s.depends(key) && key.secret != first {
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
