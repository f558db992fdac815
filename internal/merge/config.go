package merge

import (
	"errors"
	"time"
)

// Config holds the limits of merging.
type Config struct {
	ParkTimeout      time.Duration `name:"park-timeout" default:"30s" help:"Time that an insert may wait unsent before it is refused."`
	FlushTimeout     time.Duration `name:"flush-timeout" default:"0s" help:"Time that the database gets to answer a flush, after which the outcome of its rows is uncertain. With 0, clients wait for the true outcome for as long as the connection lives, as they would directly."`
	MaxHold          time.Duration `name:"max-hold" default:"1s" help:"Time that a write may wait in the node if its now() may decide a conflict, before it is refused with 40001. In a pause or stall a hundredth of it is enough. With more, fewer such writes are refused, and more can be skipped."`
	MaxForms         int           `name:"max-insert-forms" default:"10000" help:"Most forms of INSERT whose plans are kept. Those that are least recently used, or unused for five minutes, may be planned again when they return."`
	ShareTransaction []string      `name:"share-transaction" placeholder:"NAME" help:"Tables and functions, as name or schema.name, whose writes merge although they store or return the transaction's ID, or cannot be given a time of their own. The rows of a flush then share those. Such a function may also read tables."`
	// ShareLSN saves the server CPU, but makes some readers of a logical slot lose rows. See journal/copy-and-logical-decoding.md.
	ShareLSN bool `name:"share-lsn" help:"Store rows by COPY also while wal_level is logical. That costs the server less, but many rows then have one LSN. Turn it on only if no reader of a logical slot resumes, or drops repeats, by a row's LSN."`
	// QuietExtensions lets more inserts merge, but drops their notices. See journal/bugs/extensions-notice-was-lost.md.
	QuietExtensions []string `name:"quiet-extensions" placeholder:"EXTENSION" help:"Extensions, such as postgis, whose types, indexes and functions merge although a merged row may then miss a notice of theirs. Those that are known to send none merge anyway."`

	Limits Limits `embed:""`
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config {
	return Config{ParkTimeout: 30 * time.Second, MaxHold: time.Second, MaxForms: 10000, Limits: defaultLimits()}
}

// Validate checks the settings.
func (c Config) Validate() error {
	switch {
	case c.ParkTimeout <= 0:
		return errors.New("park-timeout: must be more than 0")
	case c.FlushTimeout < 0:
		return errors.New("flush-timeout: must not be negative")
	case c.MaxHold < 100*time.Millisecond || c.MaxHold > time.Hour:
		return errors.New("max-hold: must be between 100ms and 1h")
	case c.MaxForms < 2:
		return errors.New("max-insert-forms: must be at least 2")
	}
	return c.Limits.validate()
}
