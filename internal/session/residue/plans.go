package residue

import (
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A backend keeps the plans of its functions from one lease to the next. A plan holds what its maker's settings and role
// made of a text, and the tables that its names stood for then. The server does not plan anew when
// a namesake comes to hide one, which it may do in the middle of a call. So a plan serves only the client that has made it.

// plans is what is known of those of a backend's functions.
type plans struct {
	profile Profile
	since   plain.Moment // when the first was made; zero if there is none
	maker   uint32       // the client that has made them
}

// planLife bounds how long a plan misses a table that is made elsewhere, earlier in its search path.
const planLife = plain.Moment(time.Minute)

// DropPlans reports whether the backend must drop its plans ahead of a lease's first message, and takes that as done.
func (b *Backend) DropPlans(u *Use) bool {
	p, oldest := b.plans, max(u.Client.LoggedIn, u.Client.Discarded, u.LastDDL, u.Now-planLife)
	if p.since == 0 || p.maker == u.Client.ID && p.profile == u.Profile && p.since >= oldest {
		return false
	}
	b.plans = plans{}
	for _, k := range b.copies {
		if k.Starred {
			k.Serial = 0
		}
	}
	return true
}

// ExpirePlans has the next lease drop the plans, whoever its client is.
func (b *Backend) ExpirePlans() {
	if b.plans.since != 0 {
		b.plans.since = -planLife
	}
}

// NotePlans takes a statement that is about to run, and reports whether it may make the backend's first plans.
func (b *Backend) NotePlans(u *Use) (first bool) {
	if !u.May.Has(plain.RunsCode) {
		return false
	}
	u.Client.noteCalls(u.Statement, u.Now)
	if first = b.plans.since == 0; first {
		b.plans = plans{profile: u.Profile, since: u.Now, maker: u.Client.ID}
	}
	return first
}

// Withdraws reports whether a statement makes the backend's statements and plans wrong for its client, or its client's for others.
func (u *Use) Withdraws() bool {
	const kinds = plain.AnySetting | plain.Temporary | plain.Definitions | plain.Statements | plain.ReadsStatements | plain.Plans | plain.Compiles
	return u.May.Has(kinds) || slices.ContainsFunc(u.Statement.Settings, ShapesPlans) || SwitchesRole(&u.Statement.State)
}

// ShapesPlans reports whether a plan may hold a setting's value. Only a function that claims to be IMMUTABLE could put in any other.
func ShapesPlans(name string) bool {
	return !settings.IsCustom(name) && name != "application_name" && !strings.HasSuffix(name, "_timeout")
}

// SwitchesRole reports whether statements may change the role. Only the server then knows under which one a plan is made.
func SwitchesRole(s *plain.State) bool {
	return len(s.Roles) > 0 || slices.Contains(s.Locals, "role") || slices.Contains(s.Locals, "session_authorization")
}

// DiscardPlans follows the client's DISCARD, after which no backend's older plans may serve it.
func (c *Client) DiscardPlans(now plain.Moment) { c.Discarded, c.functions, c.latestNew = now, nil, 0 }

// callsNew reports whether a statement may run a function that the client has not. A connection of its own would only then plan that.
func (c *Client) callsNew(v *plain.Verdict) bool {
	for name := range v.Functions() {
		if !c.functions[name] {
			return true
		}
	}
	return false
}

func (c *Client) noteCalls(v *plain.Verdict, now plain.Moment) {
	if !c.callsNew(v) {
		return
	}
	c.latestNew = now
	for name := range v.Functions() {
		put(&c.functions, name, true)
	}
}

// put makes a map when it gets its first entry. Most clients and backends need none.
func put[M ~map[K]V, K comparable, V any](m *M, key K, value V) {
	if *m == nil {
		*m = M{}
	}
	(*m)[key] = value
}
