package config

import (
	"cmp"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
)

// Routes say where each name that a client may ask for leads. A node's processes compare them, whatever their versions.
type Routes struct {
	Listed  map[string]Destination
	Standby map[string]bool // has each upstream
}

// Destination is a database of an upstream.
type Destination struct{ Upstream, Database string }

// Routes returns those of a node's settings.
func (c *Config) Routes() Routes { return RoutesOf(c.Values()) }

// Values returns those of Settings, by their names.
func (c *Config) Values() map[string]string {
	values := map[string]string{}
	for _, setting := range c.Settings() {
		values[setting.Name] = setting.Value
	}
	return values
}

// Of returns where a name leads.
func (r Routes) Of(name string) Destination {
	if to, listed := r.Listed[name]; listed {
		return to
	}
	return Destination{defaultName, name}
}

// Keeps reports whether next has an upstream of r, with the same kind of host.
func (r Routes) Keeps(next Routes, upstream string) bool {
	standby, kept := next.Standby[upstream]
	return kept && standby == r.Standby[upstream]
}

// Diverted returns the names that next leads elsewhere.
func (r Routes) Diverted(next Routes) (names []string) {
	for _, listed := range []map[string]Destination{r.Listed, next.Listed} {
		for name := range listed {
			if r.Of(name) != next.Of(name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// RoutesOf reads Values.
func RoutesOf(values map[string]string) Routes {
	r := Routes{map[string]Destination{}, map[string]bool{}}
	for key, list := range values {
		prefix, found := strings.CutSuffix(key, "databases")
		if !found {
			continue
		}
		name := cmp.Or(strings.Trim(strings.TrimPrefix(prefix, sectionsKey), "."), defaultName)
		r.Standby[name] = values[prefix+"standby"] == "true"
		for text := range strings.SplitSeq(list, ",") {
			if route := new(auth.Route); route.UnmarshalText([]byte(text)) == nil {
				r.Listed[route.Name] = Destination{name, route.Database}
			}
		}
	}
	return r
}
