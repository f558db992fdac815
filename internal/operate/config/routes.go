package config

// Routes say where each name that a client may ask for leads. A node's processes compare them, whatever their versions.
type Routes struct {
	Listed  map[string]Destination
	Standby map[string]bool // has each upstream
}

// Destination is a database of an upstream.
type Destination struct{ Upstream, Database string }

// Routes returns those of a node's settings.
func (c *Config) Routes() Routes {
	r := Routes{map[string]Destination{}, map[string]bool{}}
	for _, u := range c.Upstreams() {
		r.Standby[u.Name] = u.Backend.Standby
		for _, route := range u.Auth.Databases {
			r.Listed[route.Name] = Destination{u.Name, route.Database}
		}
	}
	return r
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

// Diverted returns the destinations of the names that next leads elsewhere.
func (r Routes) Diverted(next Routes) map[Destination]bool {
	diverted := map[Destination]bool{}
	for _, listed := range []map[string]Destination{r.Listed, next.Listed} {
		for name := range listed {
			if r.Of(name) != next.Of(name) {
				diverted[r.Of(name)] = true
			}
		}
	}
	return diverted
}
