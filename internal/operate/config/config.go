// Package config gathers every package's settings, and reads them from flags,
// the environment and one file, in that order of precedence.
//
// A setting is defined once, by the tags on a field of its package's Config:
// name, default and help as kong reads them, "reload" if it can change while
// the node runs, and "secret" if it may hold a password.
package config

import (
	"errors"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
	"github.com/pgcarpool/pgcarpool/internal/front/listener"
	"github.com/pgcarpool/pgcarpool/internal/front/memory"
	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/operate/admin"
	"github.com/pgcarpool/pgcarpool/internal/session/options"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// fileFlag is the name of Config.File.
const fileFlag = "config"

// Config is all of a node's settings. Embed it in a kong command, and give the
// parser the Environment option.
type Config struct {
	Backend backend.Config  `embed:"" group:"Database"`
	Pool    pool.Config     `embed:"" group:"Database"`
	Server  listener.Config `embed:"" group:"Clients"`
	Auth    auth.Config     `embed:"" group:"Clients"`
	Memory  memory.Config   `embed:"" group:"Clients"`
	Session options.Config  `embed:"" group:"Sessions"`
	Merge   merge.Config    `embed:"" group:"Merging"`
	Cancel  cancel.Config   `embed:"" group:"Several nodes"`

	File  string       `name:"config" short:"c" placeholder:"FILE" group:"Operation" help:"TOML file of settings, keyed by their names. Flags and environment variables override it."`
	Admin admin.Config `embed:"" group:"Operation"`
	Log   Log          `embed:"" group:"Operation"`

	Name string `kong:"-"` // of the upstream

	file    *file
	given   []byte    // see UseText
	further []*Config // one for each section of the file
}

// UseText goes before the parsing. Unless text is nil, it stands for the file's.
func (c *Config) UseText(text []byte) { c.given = text }

// Text returns the file's as it was read, or nil if there is none.
func (c *Config) Text() []byte {
	if c.file == nil {
		return nil
	}
	return c.file.text
}

// BeforeResolve is the hook by which kong has the file read.
func (c *Config) BeforeResolve(ctx *kong.Context) error {
	flags := slices.DeleteFunc(ctx.Flags(), func(f *kong.Flag) bool { return !isSetting(f) })
	if err := checkEnvironment(flags); err != nil {
		return err
	}
	i := slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == fileFlag })
	path := ctx.FlagValue(flags[i]).(string)
	if path == "" {
		return nil
	}
	f, err := readFile(path, c.given, slices.Delete(flags, i, i+1))
	if err == nil {
		c.file = f
		ctx.AddResolver(kong.ResolverFunc(f.Resolve))
	}
	return err
}

// Validate is the hook by which kong has the values checked.
func (c *Config) Validate() error {
	return errors.Join(c.Backend.Validate(), c.Pool.Validate(), c.Server.Validate(), c.Auth.Validate(),
		c.Memory.Validate(), c.Session.Validate(), c.Merge.Validate(), c.Cancel.Validate(), c.Admin.Validate())
}

// isSetting tells Config's flags from a command's own, such as --help.
func isSetting(flag *kong.Flag) bool { return flag.Group != nil }
