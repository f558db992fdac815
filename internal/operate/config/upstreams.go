package config

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/alecthomas/kong"
)

const (
	sectionsKey = "upstreams"
	defaultName = "default"
)

var errNoSection = errors.New("write each further upstream as a section [upstreams.NAME]")

// upstreamName needs no quotes in the console, a URL or a label, and fits in a database's name behind "pgcarpool.".
var upstreamName = regexp.MustCompile(`^[a-z][a-z0-9_]{0,39}$`)

// uninherited are the settings that name or promise something of one cluster, so that a section does not take them from the top level.
var uninherited = []string{
	"upstream", "upstream-password-file", "upstream-fenced", "standby", "databases", "auth-query", "admin-users", "stats-users",
	"backend-password-roles", "backend-password-dir", "backend-password-command",
	"plain-functions", "own-backend", "share-transaction", "share-lsn",
}

// ofUpstream reports whether a section may have a setting.
func ofUpstream(flag *kong.Flag) bool {
	return slices.Contains([]string{"Database", "Sessions", "Merging"}, flag.Group.Title) || slices.Contains(uninherited, flag.Name)
}

// Upstreams returns the settings in force for each upstream. The first is c, the default one.
func (c *Config) Upstreams() []*Config { return append([]*Config{c}, c.further...) }

// MostBackends returns the most that all upstreams' budgets can add up to.
func (c *Config) MostBackends() (n int) {
	for _, u := range c.Upstreams() {
		n += u.Pool.MostBackends()
	}
	return n
}

// RoutesLike reports whether a node's next settings give this upstream the same databases and kind of host.
func (c *Config) RoutesLike(next *Config) bool {
	return slices.ContainsFunc(next.Upstreams(), func(u *Config) bool {
		return u.Name == c.Name && u.Backend.Standby == c.Backend.Standby && slices.Equal(u.Auth.Databases, c.Auth.Databases)
	})
}

// Blame adds to an error the section that it is about, if c is one.
func (c *Config) Blame(err error) error {
	if c.Name == defaultName {
		return err
	}
	return fmt.Errorf("[upstreams.%s]: %w", c.Name, err)
}

// AfterApply is the hook by which kong has the file's sections read, once the top level is known.
func (c *Config) AfterApply() error {
	c.Name, c.further = defaultName, nil
	if c.file != nil {
		for _, name := range slices.Sorted(maps.Keys(c.file.sections)) {
			u, err := c.section(name, c.file.sections[name])
			if err != nil {
				return fmt.Errorf("config file %s: [upstreams.%s]: %w", c.file.path, name, err)
			}
			c.further = append(c.further, u)
		}
	}
	return c.checkRoutes()
}

func (c *Config) section(name string, content any) (*Config, error) {
	raw, ok := content.(map[string]any)
	switch {
	case !ok:
		return nil, errNoSection
	case name == defaultName:
		return nil, errors.New("the default upstream's settings stand at the top level")
	case !upstreamName.MatchString(name):
		return nil, errors.New("a name has up to 40 small letters, digits and _, and starts with a letter")
	}
	u := new(*c)
	u.Name, u.File, u.file, u.further = name, "", nil, nil
	flags, own := u.flags(), file{values: map[string]string{}}
	for _, key := range slices.Sorted(maps.Keys(raw)) {
		if err := own.add(key, raw[key], flags); err != nil {
			return nil, err
		}
	}
	for _, flag := range flags {
		switch text, given := own.values[flag.Name]; {
		case given && !ofUpstream(flag):
			return nil, fmt.Errorf("%s is the whole node's; move it above the first section", flag.Name)
		case given:
			value, _ := decode(flag, text) // add has checked it
			flag.Target.Set(value)
		case slices.Contains(uninherited, flag.Name):
			flag.Target.SetZero()
		}
	}
	if own.sections != nil {
		return nil, errors.New("sections do not nest")
	} else if len(u.Auth.Databases) == 0 {
		return nil, errors.New("databases: list the names by which clients reach this upstream")
	}
	return u, u.Validate()
}

func (c *Config) checkRoutes() error {
	owners := map[string]string{}
	for _, u := range c.Upstreams() {
		for _, route := range u.Auth.Databases {
			if owner, taken := owners[route.Name]; taken {
				return fmt.Errorf("databases: %q is listed for upstream %s, and again for %s", route.Name, owner, u.Name)
			}
			owners[route.Name] = u.Name
		}
	}
	return nil
}
