package listener

import (
	"errors"
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
)

// Config says where a node listens, how many clients it takes, and how it stops.
type Config struct {
	Listen       Addresses     `name:"listen" default:"127.0.0.1:6432" placeholder:"HOST:PORT,..." help:"Addresses on which clients connect. A directory in place of the host, as in /run/pgcarpool:6432, makes a Unix socket there."`
	MaxClients   int           `name:"max-clients" default:"50000" reload:"" help:"Most clients connected at once; further ones get error 53300. Lowered to fit the limit on open files."`
	DrainDelay   time.Duration `name:"drain-delay" default:"0s" reload:"" help:"How long to go on serving after SIGTERM while /readyz fails, so that a balancer can notice. Above zero, it also gives slow readers more time before a close."`
	DrainTimeout time.Duration `name:"drain-timeout" default:"30s" reload:"" help:"How long a drain waits for statements and transactions under way before it cuts their connections."`
}

// Validate names the first setting that is out of range.
func (c Config) Validate() error {
	for _, address := range c.Listen {
		if err := address.validate(); err != nil {
			return fmt.Errorf("listen: %w", err)
		}
	}
	switch {
	case len(c.Listen) == 0:
		return errors.New("listen: give at least one address")
	case c.MaxClients < 1 || c.MaxClients > cancel.MaxKeys:
		return fmt.Errorf("max-clients: %d is not from 1 to %d", c.MaxClients, cancel.MaxKeys)
	case c.DrainDelay < 0:
		return fmt.Errorf("drain-delay: %s is negative", c.DrainDelay)
	case c.DrainTimeout <= 0:
		return fmt.Errorf("drain-timeout: %s is not positive", c.DrainTimeout)
	}
	return nil
}
