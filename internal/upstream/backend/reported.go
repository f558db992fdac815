package backend

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

// Param returns the value that the server last reported under a name, in the server's spelling.
func (c *Conn) Param(name string) string { return settings.FindParam(c.params, name) }

// Params returns all reported values, in the order of their first report.
func (c *Conn) Params() []settings.Param { return slices.Clone(c.params) }

// Reports reports whether the server's last word on each of the parameters is the given one.
func (c *Conn) Reports(told []settings.Param) bool {
	return slices.Equal(c.params, told) || !slices.ContainsFunc(c.params, func(p settings.Param) bool { return settings.FindParam(told, p.Name) != p.Value })
}
