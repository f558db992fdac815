package server

import (
	"fmt"
	"net"
	"time"

	"pgcarpool/internal/cancel"
)

// Config says where a node listens, how many clients it takes, and how it stops.
type Config struct {
	Listen       string        `name:"listen" default:"127.0.0.1:6432" help:"Address on which clients connect."`
	MaxClients   int           `name:"max-clients" default:"50000" reload:"" help:"Most clients connected at once; further ones get error 53300. Lowered to fit the limit on open files."`
	DrainDelay   time.Duration `name:"drain-delay" default:"0s" reload:"" help:"How long to go on serving after SIGTERM while /readyz fails, so that a balancer can notice."`
	DrainTimeout time.Duration `name:"drain-timeout" default:"30s" reload:"" help:"How long a drain waits for statements and transactions under way before it cuts their connections."`
}

// Validate names the first setting that is out of range.
func (c Config) Validate() error {
	if _, _, err := net.SplitHostPort(c.Listen); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	switch {
	case c.MaxClients < 1 || c.MaxClients > cancel.MaxKeys:
		return fmt.Errorf("max-clients: %d is not from 1 to %d", c.MaxClients, cancel.MaxKeys)
	case c.DrainDelay < 0:
		return fmt.Errorf("drain-delay: %s is negative", c.DrainDelay)
	case c.DrainTimeout <= 0:
		return fmt.Errorf("drain-timeout: %s is not positive", c.DrainTimeout)
	}
	return nil
}
