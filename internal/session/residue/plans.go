package residue

import (
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A backend keeps the plans of its functions from one lease to the next. A plan holds what its maker's settings and role
// made of a text, and the tables that its names stood for then. The server does not plan anew when a namesake comes to hide one,
// which it may do in the middle of a call. So a plan serves another client than its maker only in a convoy, which a look follows.

// plans is what is known of those of a backend's functions.
type plans struct {
	profile Profile
	since   plain.Moment // when the first was made; zero if there is none
	used    plain.Moment // when code last ran
	makers  users
	offered bool // convoys have made them all, so a look covers all that they hold
}

const (
	// planLife bounds how long a plan misses a table that is made elsewhere, earlier in its search path.
	planLife = plain.Moment(time.Minute)
	// offerLife is how long unused plans are offered. Meanwhile they cost other clients' statements a look.
	offerLife = plain.Moment(250 * time.Millisecond)
)

// DropPlans reports whether the backend must drop its plans ahead of a lease's first message, and takes that as done.
// borrows reports whether that lease can deal with other clients' plans.
func (b *Backend) DropPlans(u *Use, borrows func() bool) bool {
	p := &b.plans
	if p.since == 0 {
		return false
	}
	if p.profile == u.Profile && p.since >= u.LastDDL {
		if !p.makers.others(u.Client) && p.since >= max(u.Client.LoggedIn, u.Client.Discarded, u.Now-planLife) {
			return false
		} else if p.offered && u.Now-p.used < offerLife && borrows() {
			p.makers = several
			return false
		}
	}
	b.ForgetPlans()
	return true
}

// ForgetPlans follows their dropping.
func (b *Backend) ForgetPlans() {
	b.plans = plans{}
	for _, k := range b.copies {
		if k.Blank = true; k.Starred {
			k.Serial = 0
		}
	}
}

// DoubtPlans follows a dropping that has failed. Whoever meets the plans must drop them.
func (b *Backend) DoubtPlans() {
	b.plans = plans{since: -planLife, makers: several}
	for _, k := range b.copies {
		k.Blank = false
	}
}

// ExpirePlans has the next lease drop the plans, whoever its client is.
func (b *Backend) ExpirePlans() {
	if b.plans.since != 0 {
		b.plans.since = -planLife
	}
}

// WithholdPlans keeps them from other clients.
func (b *Backend) WithholdPlans() { b.plans.offered = false }

// HasPlans reports whether it may have any.
func (b *Backend) HasPlans() bool { return b.plans.since != 0 }

// HasOthersPlans reports whether any may be another client's than that of the lease.
func (b *Backend) HasOthersPlans() bool { return b.plans.makers == several }

// OfferedSince returns when the oldest was made, or zero unless they are offered.
func (b *Backend) OfferedSince() plain.Moment {
	if !b.plans.offered {
		return 0
	}
	return b.plans.since
}

// NoteCalls takes a statement that is about to run.
func (u *Use) NoteCalls() {
	if u.May.Has(plain.RunsCode) {
		u.Client.noteCalls(u.Statement, u.Now)
	}
}

// NotePlans takes one that may make plans. It reports whether they are the backend's first.
func (b *Backend) NotePlans(u *Use, offered bool) (first bool) {
	p := &b.plans
	if first = p.since == 0; first {
		*p = plans{profile: u.Profile, since: u.Now, makers: users(u.Client.ID), offered: true}
	}
	p.used, p.offered = u.Now, p.offered && offered
	return first
}

// Withdraws reports whether a statement makes the backend's statements and plans wrong for its client, or its client's for others.
func (u *Use) Withdraws() bool {
	const kinds = plain.AnySetting | plain.Temporary | plain.Definitions | plain.Statements | plain.ReadsStatements | plain.Plans | plain.Compiles
	return u.May.Has(kinds) || slices.ContainsFunc(u.Statement.Settings, ShapesPlans)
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
