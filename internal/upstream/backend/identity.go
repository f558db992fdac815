package backend

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/defaults"
)

// TellsIdentity reports whether the server has SYSTEM_USER, which alone tells a login by ident from one by trust.
func (c *Conn) TellsIdentity() bool { return c.Version >= 160000 }

const identitySQL = Alike + "SELECT 1 WHERE SYSTEM_USER IS NULL"

func (c *Conn) readIdentity() error {
	if c.Method != Trust || !c.TellsIdentity() {
		return nil
	}
	rows, err := c.script(identitySQL)
	if c.Identified = len(rows) == 0; wire.HasCode(err, "42501") {
		return nil
	}
	return err
}

// Defaults is what a login started with at one time.
type Defaults = defaults.Defaults

// Role returns the OID of the role that c has logged in as.
func (c *Conn) Role() string { return c.Defaults.Role() }

// Database returns the OID of the database that c has logged in to.
func (c *Conn) Database() string { return c.Defaults.Database() }

// HasRole reports whether the role of some defaults is still there, by whatever name.
func (c *Conn) HasRole(ctx context.Context, d *Defaults) bool {
	rows, err := c.Script(ctx, Alike+"SELECT "+d.Role()+"::oid::regrole::text <> '"+d.Role()+"'") // an absent one prints as its OID
	return err == nil && len(rows) == 1 && rows[0][0] == "t"
}

// RoleAtLogin returns the name of the role in which a login's defaults and parameters have it start, or "".
func RoleAtLogin(d *Defaults, given settings.Set) string {
	if d != nil {
		given = d.Set().Overlay(given)
	}
	if name, _ := given.Get(settings.Role); name != "none" {
		return name
	}
	return ""
}

func (c *Conn) readStartRole(given settings.Set) error {
	name := RoleAtLogin(c.Defaults, given)
	if name == "" {
		return nil
	}
	rows, err := c.script(neutral + "SELECT pg_catalog.to_regrole(pg_catalog.quote_ident(CURRENT_USER))::pg_catalog.oid")
	if err == nil {
		c.startRole = settings.RoleValue(rows[0][0], name)
	}
	return err
}

// StartsAsNamesake reports whether c has started in another role than a Login's StartRole, by the same name.
func (c *Conn) StartsAsNamesake(role string) bool {
	return role != "" && role != c.startRole && settings.RoleName(role) == settings.RoleName(c.startRole)
}
