package settings

import "slices"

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
func AsReported(values Set, told []Param) Set {
	reported := make([]Param, 0, 8)
	for _, p := range told {
		if p.Name == ClientEncoding || slices.Contains(textSettings, p.Name) {
			reported = append(reported, p)
		}
	}
	return values.WithAll(reported...)
}
