package admin

import "slices"

// Switches are what the console has set for one upstream. They outlast an upgrade.
type Switches struct {
	Paused   bool
	Disabled []string
}

// Switches returns those of each upstream, by its name.
func (a *Admin) Switches() map[string]Switches {
	all := map[string]Switches{}
	for _, u := range a.upstreams {
		u.switching.Lock()
		all[u.Name] = Switches{u.Backends.Paused(), u.disabled}
		u.switching.Unlock()
	}
	return all
}

// SetDisabled takes a predecessor's, before the first client.
func (a *Admin) SetDisabled(upstream string, tables []string) {
	for _, u := range named(a.upstreams, upstream) {
		u.switchMerging(func([]string) []string { return slices.Compact(slices.Sorted(slices.Values(tables))) })
	}
}
