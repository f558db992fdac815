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
	return updated, needRestart
}
