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

// textSettings decide how text is read and written, as does the encoding.
var textSettings = []string{"TimeZone", "DateStyle", "IntervalStyle", "standard_conforming_strings"}

// Followed is those of textSettings that a reload would change for a client.
type Followed uint8

// FollowedBy returns those that a client has not set.
func FollowedBy(isSet func(name string) bool) (f Followed) {
	for i, name := range textSettings {
		if !isSet(name) {
			f |= 1 << i
		}
	}
	return f
}

// Names lists them.
func (f Followed) Names() (names []string) {
	for i, name := range textSettings {
		if f&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// AsReported returns settings with the values that a client has been told, of all that decide how text is read
// and written. A backend that is given them keeps them when the server reloads its configuration.
func AsReported(values settings.Set, told []settings.Param) settings.Set {
	reported := make([]settings.Param, 0, 8)
	for _, p := range told {
		if p.Name == settings.ClientEncoding || slices.Contains(textSettings, p.Name) {
			reported = append(reported, p)
		}
	}
	return values.WithAll(reported...)
}
