package memory

import (
	"errors"
	"runtime/debug"
)

const (
	// defaultBytes lets one login keep 24 backends busy with rows of 5 MB.
	defaultBytes = 256 << 20
	// A message is copied up to three times on its way to the server, and the
	// garbage collector needs as much room again.
	limitPerByte = 8
)

// Config sizes a Budget.
type Config struct {
	MessageMB int `name:"message-memory-mb" default:"0" help:"Room for all clients' messages of more than 32 KiB, in MiB. Further ones wait their turn. 0 is 256, or an eighth of the memory limit (the cgroup's, or GOMEMLIMIT) if that is less."`
}

// Validate checks the setting.
func (c Config) Validate() error {
	if c.MessageMB < 0 || c.MessageMB > 1<<20 {
		return errors.New("message-memory-mb: must be from 0 to 1048576")
	}
	return nil
}

func (c Config) bytes() int {
	if c.MessageMB > 0 {
		return c.MessageMB << 20
	}
	return int(min(defaultBytes, debug.SetMemoryLimit(-1)/limitPerByte))
}

// Part returns the settings for one of n budgets that divide the room equally.
func (c Config) Part(n int) Config { return Config{MessageMB: max(1, c.bytes()/n>>20)} }
