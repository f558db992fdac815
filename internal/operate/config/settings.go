package config

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/pgcarpool/pgcarpool/internal/operate/admin"
)

// flags returns c's settings, whose targets are c's fields.
func (c *Config) flags() []*kong.Flag {
	return kong.Must(c, kong.NoDefaultHelp()).Model.Flags
}

// Settings describes each setting and its value, without secrets.
func (c *Config) Settings() []admin.Setting {
	var settings []admin.Setting
	for _, flag := range c.flags() {
		value := format(flag.Target)
		if flag.Tag.Has("secret") {
			value = "(hidden)"
		}
		settings = append(settings, admin.Setting{Name: flag.Name, Value: value, Default: flag.Default, Reloads: flag.Tag.Has("reload")})
	}
	for _, u := range c.further {
		flags := u.flags()
		for i, setting := range u.Settings() {
			if setting.Name = u.qualified(setting.Name); ofUpstream(flags[i]) {
				settings = append(settings, setting)
			}
		}
	}
	return settings
}

func format(value reflect.Value) string {
	var items []string
	switch value.Kind() {
	case reflect.Slice:
		for _, item := range value.Seq2() {
			items = append(items, format(item))
		}
	case reflect.Map:
		for key, item := range value.Seq2() {
			items = append(items, format(key)+"="+format(item))
		}
		slices.Sort(items)
	default:
		return fmt.Sprint(value)
	}
	return strings.Join(items, ",")
}

// Updated returns c with those of next's values that can change while a node
// runs, and the names of the other settings in which next differs.
func (c *Config) Updated(next *Config) (updated *Config, needRestart []string) {
	updated = new(*c)
	nextFlags := next.flags()
	for i, flag := range updated.flags() {
		switch value := nextFlags[i].Target; {
		case flag.Tag.Has("reload"):
			flag.Target.Set(value)
		case format(flag.Target) != format(value):
			needRestart = append(needRestart, flag.Name)
		}
	}
	return updated, append(needRestart, updated.updateFurther(next, needRestart)...)
}

// updateFurther is Updated for c's sections. It leaves out the names that are known to need a restart.
func (c *Config) updateFurther(next *Config, known []string) (needRestart []string) {
	if !slices.EqualFunc(c.further, next.further, func(a, b *Config) bool { return a.Name == b.Name }) {
		needRestart = []string{sectionsKey}
	}
	c.further = slices.Clone(c.further)
	for i, u := range c.further {
		j := slices.IndexFunc(next.further, func(other *Config) bool { return other.Name == u.Name })
		if j < 0 {
			continue
		}
		var names []string
		c.further[i], names = u.Updated(next.further[j])
		for _, name := range names {
			if !slices.Contains(known, name) {
				needRestart = append(needRestart, u.qualified(name))
			}
		}
	}
	return needRestart
}

func (c *Config) qualified(setting string) string { return sectionsKey + "." + c.Name + "." + setting }
