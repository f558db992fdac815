package backend

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

// Hidden returns the settings that a client takes from the server's configuration, but that a later default of its role or
// database hides on c. So c was given them as they were at a time, and follows no reload.
func (c *Conn) Hidden(login Login) (given settings.Set, at time.Time) {
	if login.Defaults == nil || login.Defaults.Set() == c.Defaults.Set() {
		return given, at
	}
	own := login.Startup.Settings()
	for name, value := range login.Defaults.Restoring(c.Defaults).All() {
		_, hadDefault := login.Defaults.Set().Get(name)
		if _, isOwn := own.Get(name); !hadDefault && !isOwn && name != settings.Role {
			given = given.With(name, value)
		}
	}
	return given, login.Defaults.ReadAt()
}

const configuredSQL = `SELECT COALESCE((SELECT reset_val FROM pg_catalog.pg_show_all_settings() WHERE pg_catalog.lower(name) = $1),
pg_catalog.current_setting($1, true), '')`

// Configured returns the value that the server's configuration gives a setting, unless that is hidden on c too.
func (c *Conn) Configured(ctx context.Context, name string) (value string, known bool, err error) {
	if c.StartedWith(name) {
		return "", false, nil
	}
	rows, err := c.Query(ctx, configuredSQL, name)
	if err != nil {
		return "", false, err
	}
	return rows[0][0], true, nil
}
