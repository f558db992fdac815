package backend

import "slices"

// Param is the content of a ParameterStatus.
type Param struct{ Name, Value string }

// Param returns the value that the server last reported under a name, in the server's spelling.
func (c *Conn) Param(name string) string { return FindParam(c.params, name) }

// Params returns all reported values, in the order of their first report.
func (c *Conn) Params() []Param { return slices.Clone(c.params) }

// Reports reports whether the server's last word on each of the parameters is the given one.
func (c *Conn) Reports(told []Param) bool {
	return slices.Equal(c.params, told) || !slices.ContainsFunc(c.params, func(p Param) bool { return FindParam(told, p.Name) != p.Value })
}

// FindParam returns the value of a name, or "".
func FindParam(params []Param, name string) string {
	for _, p := range params {
		if p.Name == name {
			return p.Value
		}
	}
	return ""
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
func AsReported(settings Settings, told []Param) Settings {
	reported := make([]Param, 0, 8)
	for _, p := range told {
		if p.Name == settingEncoding || slices.Contains(textSettings, p.Name) {
			reported = append(reported, p)
		}
	}
	return settings.WithAll(reported...)
}
