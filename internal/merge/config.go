package merge

import (
	"errors"
	"time"
)

// Config holds the limits of merging.
type Config struct {
	ParkTimeout  time.Duration `name:"park-timeout" default:"30s" help:"Time that an insert may wait unsent before it is refused."`
	FlushTimeout time.Duration `name:"flush-timeout" default:"30s" help:"Time that the database gets to answer a flush. After it, the outcome of the flush's rows is uncertain."`
	MaxForms     int           `name:"max-insert-forms" default:"10000" help:"Most forms of INSERT whose plans are kept. Past it, the least recently used are planned again when they return."`
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config {
	return Config{ParkTimeout: 30 * time.Second, FlushTimeout: 30 * time.Second, MaxForms: 10000}
}

// Validate checks the settings.
func (c Config) Validate() error {
	switch {
	case c.ParkTimeout <= 0:
		return errors.New("park-timeout: must be more than 0")
	case c.FlushTimeout <= 0:
		return errors.New("flush-timeout: must be more than 0")
	case c.MaxForms < 2:
		return errors.New("max-insert-forms: must be at least 2")
	}
	return nil
}
