package backend

import (
	"context"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Settings returns what c has been given since its login.
func (c *Conn) Settings() settings.Set { return c.settings }

// HasOtherRole reports whether those may have changed its role.
func (c *Conn) HasOtherRole() bool {
	_, role := c.settings.Get(settings.Role)
	_, user := c.settings.Get(settings.SessionAuthorization)
	return role || user
}

// HasIdleSetting reports whether one of them is idle_session_timeout, which a pooled backend has had lifted.
func (c *Conn) HasIdleSetting() bool {
	_, set := c.settings.Get(settingIdle)
	return set
}

// Adopt records the settings that a client's own statements left on c.
func (c *Conn) Adopt(s settings.Set) {
	if s != c.settings {
		c.settings = s
		c.noteCustom(s)
	}
}

func (c *Conn) noteCustom(s settings.Set) {
	var added []settings.Param
	for name := range s.Outside(c.custom) {
		if settings.IsCustom(name) && !c.StartedWith(name) {
			added = append(added, settings.Param{Name: name})
		}
	}
	if len(added) > 0 {
		c.custom, c.customs = c.custom.WithAll(added...), c.customs+len(added)
	}
}

// StartedWith reports whether c has a setting from its startup parameters, its role or its database.
func (c *Conn) StartedWith(name string) bool {
	_, given := c.Startup.Settings().Get(name)
	_, isDefault := c.Defaults.Set().Get(name)
	return given || isDefault
}

// Suits reports whether c can be made to look like a new session with want. A
// custom setting cannot be removed: once set, it reads as empty, not as NULL.
func (c *Conn) Suits(want settings.Set) bool {
	for range c.custom.Outside(want) {
		return false
	}
	return true
}

// Foreign returns the custom settings for which c does not suit want.
func (c *Conn) Foreign(want settings.Set) []string {
	if c.Suits(want) { // which allocates nothing
		return nil
	}
	return slices.Collect(c.custom.Outside(want))
}

// HasJust reports whether c Suits want, and would learn no new name by it.
func (c *Conn) HasJust(want settings.Set) bool {
	for name := range want.Outside(c.custom) {
		if settings.IsCustom(name) && !c.StartedWith(name) {
			return false
		}
	}
	return c.Suits(want)
}

// Fitting returns want with the custom settings that c has had, so that c Suits it.
func (c *Conn) Fitting(want settings.Set) settings.Set { return c.custom.Overlay(want) }

// Customs returns how many custom settings c has ever had.
func (c *Conn) Customs() int { return c.customs }

// Configure gives an idle backend the wanted settings, all or none. It
// overwrites the unnamed statement, unless there is nothing to change.
func (c *Conn) Configure(ctx context.Context, want settings.Set) error {
	if want == c.settings {
		return nil
	}
	return c.within(ctx, func() error {
		_, err := c.insist(c.configuring(want))
		c.noteCustom(want) // a name outlives a rollback
		if err == nil {
			c.settings = want
		}
		return err
	})
}

// CancelledTries bounds the tries of a query of the node's own. An operator's watchdog can cancel dozens in a row.
const CancelledTries = 200

// insist is roundTrip for a request that may be hit by a client's statement_timeout, or by anyone's cancel.
func (c *Conn) insist(request []byte) (rows [][]string, err error) {
	for range CancelledTries {
		if rows, err = c.roundTrip(request); !wire.HasCode(err, wire.CodeCancelled) {
			break
		}
	}
	return rows, err
}

// configuring returns the messages that take c to the wanted settings in one transaction. Undoing old ones one by one
// may need the right to make them, which the login may not have, so any but the commonest take a reset.
func (c *Conn) configuring(want settings.Set) []byte {
	var dst []byte
	run := func(sql string) { dst = appendRun(wire.AppendParse(dst, "", sql, nil)) }
	if c.MayDefer() {
		run(Undeferred)
	}
	want = want.Overlay(c.fixed)
	if changes, enough := c.settings.Overlay(c.fixed).ChangesTo(want); enough {
		want = changes
	} else {
		run("SET SESSION AUTHORIZATION DEFAULT")
		run("RESET ROLE")
		run("RESET ALL")
	}
	parsed := ""
	for name, value := range want.InOrder() {
		sql, args := settings.Assignment(name, value)
		if sql != parsed {
			dst, parsed = wire.AppendParse(dst, "", sql, nil), sql
		}
		values := make([][]byte, len(args))
		for i, arg := range args {
			values[i] = []byte(arg)
		}
		dst = appendRun(dst, values...)
	}
	return wire.AppendSync(dst)
}
