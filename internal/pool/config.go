package pool

import (
	"errors"
	"fmt"
	"time"
)

// Config sizes a Pool.
type Config struct {
	MaxBackends int           `name:"max-backends" default:"24" help:"Most connections that this node holds to PostgreSQL, of all kinds together. Three nodes at the default fit max_connections=100."`
	Wait        time.Duration `name:"backend-wait" default:"30s" help:"Time that a statement waits for a backend before it is refused."`
	IdleTimeout time.Duration `name:"backend-idle" default:"1m" help:"Time after which a spare idle backend is closed."`
	LoginCache  time.Duration `name:"login-cache" default:"5s" help:"Time within which a changed password, right or default setting reaches new logins."`
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config {
	return Config{MaxBackends: 24, Wait: 30 * time.Second, IdleTimeout: time.Minute, LoginCache: 5 * time.Second}
}

// Validate checks the settings.
func (c Config) Validate() error {
	const least = 4 // a flush, a look-up, a pin and another session
	switch {
	case c.MaxBackends < least:
		return fmt.Errorf("max-backends: must be at least %d", least)
	case c.Wait <= 0:
		return errors.New("backend-wait: must be above zero")
	case c.IdleTimeout <= 0:
		return errors.New("backend-idle: must be above zero")
	case c.LoginCache <= 0:
		return errors.New("login-cache: must be above zero")
	}
	return nil
}
