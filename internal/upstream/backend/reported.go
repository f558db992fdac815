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

// AsReported returns settings with the values that a client has been told, of all that decide how text is read
// and written. A backend that is given them keeps them when the server reloads its configuration.
func AsReported(settings Settings, told []Param) Settings {
	reported := make([]Param, 0, 8)
	for _, p := range told {
		switch p.Name {
		case "TimeZone", "DateStyle", "IntervalStyle", "standard_conforming_strings", settingEncoding:
			reported = append(reported, p)
		}
	}
	return settings.WithAll(reported...)
}
