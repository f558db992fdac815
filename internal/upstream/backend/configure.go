package backend

import (
	"context"
	"slices"

	"pgcarpool/internal/pg/wire"
)

// The settings whose order matters.
const (
	settingEncoding      = "client_encoding"
	settingTimeout       = "statement_timeout"
	settingAuthorization = "session_authorization"
	settingRole          = "role"
)

// DateStyle is the one setting whose value may be partial: "ISO" keeps the order of day and month as it was.
const DateStyle = "DateStyle"

// Settings returns what c has been given.
func (c *Conn) Settings() Settings { return c.settings }

// Adopt records the settings that a client's own statements left on c.
func (c *Conn) Adopt(s Settings) {
	if s != c.settings {
		c.settings = s
		c.noteCustom(s)
	}
}

func (c *Conn) noteCustom(s Settings) {
	for name := range s.All() {
		if IsCustom(name) && !slices.Contains(c.custom, name) {
			c.custom = append(c.custom, name)
		}
	}
}

// Suits reports whether c can be made to look like a new session with want. A
// custom setting cannot be removed: once set, it reads as empty, not as NULL.
func (c *Conn) Suits(want Settings) bool {
	for _, name := range c.custom {
		if _, ok := want.Get(name); !ok {
			return false
		}
	}
	return true
}

// Customs returns how many custom settings c has ever had.
func (c *Conn) Customs() int { return len(c.custom) }

// Configure gives an idle backend the wanted settings, all or none. It
// overwrites the unnamed statement, unless there is nothing to change.
func (c *Conn) Configure(ctx context.Context, want Settings) error {
	if want == c.settings {
		return nil
	}
	return c.within(ctx, func() (err error) {
		// The last user's statement_timeout, or its late cancel, can hit the first step.
		for range 3 {
			if _, err = c.roundTrip(c.configuring(want)); !wire.HasCode(err, wire.CodeCancelled) {
				break
			}
		}
		c.noteCustom(want) // a name outlives a rollback
		if err == nil {
			c.settings = want
		}
		return err
	})
}

// configuring returns the messages that take c to the wanted settings in one transaction.
func (c *Conn) configuring(want Settings) []byte {
	var dst []byte
	if c.MayDefer() {
		dst = appendRun(wire.AppendParse(dst, "", Undeferred, nil))
	}
	steps := changes(c.settings, want)
	// The last user may have taken a role that has no right to set_config.
	for ; len(steps) > 0 && steps[0].value == nil && slices.Contains(lastSettings(), steps[0].name); steps = steps[1:] {
		dst = appendRun(wire.AppendParse(dst, "", "RESET "+steps[0].name, nil))
	}
	dst = wire.AppendParse(dst, "", "SELECT pg_catalog.set_config($1, $2, false)", nil)
	for _, step := range steps {
		if _, fixed := c.fixed.Get(step.name); !fixed {
			dst = appendRun(dst, []byte(step.name), step.value)
		}
	}
	return wire.AppendSync(dst)
}

// lastSettings are reset before all others, and set after them in this order.
func lastSettings() []string { return []string{settingAuthorization, settingRole, settingTimeout} }

// change is one call of set_config. A nil value resets.
type change struct {
	name  string
	value []byte
}

// changes lists the steps from have to want. Ordinary settings are changed with
// the login's own rights and without a statement timeout, and their values are
// read in the wanted encoding.
func changes(have, want Settings) []change {
	var steps []change
	move := func(name string, to Settings) {
		value, set := to.Get(name)
		if old, wasSet := have.Get(name); set == wasSet && value == old {
			return
		}
		if set {
			steps, have = append(steps, change{name, append([]byte{}, value...)}), have.With(name, value)
		} else {
			steps, have = append(steps, change{name, nil}), have.Without(name)
		}
	}
	last := lastSettings()
	for _, name := range slices.Backward(last) {
		move(name, Settings{})
	}
	move(settingEncoding, want)
	if style, _ := want.Get(DateStyle); have.With(DateStyle, style) != have {
		move(DateStyle, Settings{})
	}
	for _, side := range []Settings{have, want} {
		for name := range side.All() {
			if !slices.Contains(last, name) {
				move(name, want)
			}
		}
	}
	for _, name := range last {
		move(name, want)
	}
	return steps
}
