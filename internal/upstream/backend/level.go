package backend

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

// Clients' backends log in with a durable synchronous_commit. That outranks the role, the database, a reload and RESET ALL.
// A value that the client gives is left as it is, and its commits then wait for a barrier.

const (
	settingLevel    = "synchronous_commit"
	settingMessages = "client_min_messages"

	// RemoteApply is the strictest level.
	RemoteApply = "remote_apply"

	// commitSettingsSQL has the columns for readCommitSettings.
	commitSettingsSQL = `pg_catalog.current_setting('synchronous_commit'), pg_catalog.current_setting('client_min_messages')`
)

// commitSettings is what a backend had in effect.
type commitSettings struct {
	level string
	quiet bool // it does not send the warning of a commit that stops waiting for its standby
}

func readCommitSettings(columns []string) commitSettings {
	return commitSettings{columns[0], hidesWarnings(columns[1])}
}

func hidesWarnings(messages string) bool {
	return slices.Contains([]string{"error", "fatal", "panic"}, settings.FoldName(messages))
}

// durableLevel returns the least durable level that is as strict as the given one.
func durableLevel(level string) string {
	if strings.EqualFold(level, RemoteApply) {
		return RemoteApply
	}
	return "on"
}

// IsDurable reports whether a commit at a level, as the server prints it, waits for the disk and any synchronous standby.
func IsDurable(level string) bool { return level == durableLevel(level) }

// dialDurably logs in by dial, with a level among the parameters. A backend cannot see the default that it overrides,
// unless its role or database has it. So the server's is taken from an Own backend, and a wrong guess costs a second login.
func (d *Dialer) dialDurably(login Login, kind Kind, params settings.Set, dial func(settings.Set) (*Conn, error)) (*Conn, error) {
	others := startupParams(d.target.Load(), login, params, 0)
	_, given := settings.WholeStartup(others).Settings().Get(settingLevel)
	if kind == Own || given || strings.Contains(settings.FoldName(others[settings.Options]), "synchronous") {
		c, err := dial(params)
		if err != nil {
			return nil, err
		}
		c.levelFixed, c.own = given, kind == Own
		return c, nil
	}
	guess, first := d.commits.serverLevel(), params
	if guess != "" {
		first = params.With(settingLevel, guess)
	}
	c, err := dial(first)
	if err != nil {
		return nil, err
	}
	own, hasOwn := c.Defaults.Set().Get(settingLevel)
	if level := durableLevel(cmp.Or(own, c.atLogin.level)); level != guess {
		c.Quit()
		if c, err = dial(params.With(settingLevel, level)); err != nil {
			return nil, err
		}
		c.relogins++
	}
	c.levelFixed, c.followsServer = true, !hasOwn
	return c, nil
}

// Logins returns how many it took to open c.
func (c *Conn) Logins() int { return 1 + c.relogins }

// levelOutdated reports whether c has overridden a default that a reload has since made stricter, or less so.
func (c *Conn) levelOutdated() bool {
	if !c.followsServer {
		return false
	}
	level := c.commits.serverLevel()
	return level != "" && level != c.atLogin.level
}

// CommitsDurably reports whether a commit on c waits for the disk and any synchronous standby, unless a statement lowers its level.
func (c *Conn) CommitsDurably() bool {
	level, set := c.settings.Get(settingLevel)
	return c.levelFixed && IsDurable(c.atLogin.level) && (!set || IsDurable(level)) && !c.levelOutdated()
}

// Applies reports whether a commit on c waits until a standby shows it, unless a statement lowers its level.
func (c *Conn) Applies(session settings.Set) bool {
	level, _ := session.Get(settingLevel)
	return durableLevel(cmp.Or(level, c.atLogin.level)) == RemoteApply
}

// Warns reports whether c says so if a commit stops waiting for its standby, unless a statement turns that off.
func (c *Conn) Warns() bool {
	messages, _ := c.settings.Get(settingMessages)
	return !c.atLogin.quiet && !hidesWarnings(messages) && !c.commits.quiet.Load()
}
