package pool

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
	"github.com/pgcarpool/pgcarpool/internal/upstream/share"
)

// Config sizes a Pool.
type Config struct {
	MaxBackends      int           `name:"max-backends" reload:"" help:"Most connections that this node holds to PostgreSQL, of all kinds together. Without it, or at 0, the nodes share what the server has free, up to 100 each."`
	DatabaseBackends int           `name:"max-database-backends" reload:"" help:"Most connections on which this node runs the statements of any one database. Without it, or at 0, only max-backends limits them."`
	RoleBackends     int           `name:"max-role-backends" reload:"" help:"The same for any one role, in all databases together."`
	BusyBackends     int           `name:"busy-backends" default:"16" reload:"" help:"Short transactions that a node always runs at once. If twice as many want to run, it finds by trial how many the server gains from. To turn that off, give max-backends or more."`
	Wait             time.Duration `name:"backend-wait" default:"30s" reload:"" help:"Time that a statement waits for a backend or a pin before it is refused."`
	PauseTimeout     time.Duration `name:"pause-timeout" default:"5s" reload:"" help:"Time that PAUSE waits for open statements and transactions before it ends their clients. At 0 it waits without limit."`
	OrphanWait       time.Duration `name:"orphan-wait" default:"1.5s" help:"Time after its start during which a node lets PAUSE wait for the server to end the statements of a killed predecessor. Lower it only for a node that has none."`
	IdleTimeout      time.Duration `name:"backend-idle" default:"1m" reload:"" help:"Time after which a spare idle backend is closed."`
	Affinity         bool          `name:"backend-affinity" default:"true" reload:"" help:"Give a client the backend that it had last, if that is idle. Turn it off to test an application with clients that change backends all the time."`
	LoginCache       time.Duration `name:"login-cache" default:"5s" help:"How long the database's acceptance of a login counts for further clients like it, unless a change is seen. Every six nodes add twice this time."`
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config {
	return Config{
		BusyBackends: 16, Wait: 30 * time.Second, PauseTimeout: 5 * time.Second, OrphanWait: gate.OrphanLife,
		IdleTimeout: time.Minute, Affinity: true, LoginCache: 5 * time.Second,
	}
}

// MostBackends returns the most that the budget can be.
func (c Config) MostBackends() int { return cmp.Or(c.MaxBackends, share.MostAutomatic) }

// Limits returns those that the node's processes share.
func (c Config) Limits() share.Config {
	return share.Config{Backends: c.MaxBackends, Database: c.DatabaseBackends, Role: c.RoleBackends}
}

// Validate checks the settings.
func (c Config) Validate() error {
	switch {
	case c.MaxBackends != 0 && c.MaxBackends < share.LeastGiven:
		return fmt.Errorf("max-backends: must be at least %d, or 0 to share what the server has free", share.LeastGiven)
	case c.DatabaseBackends < 0:
		return errors.New("max-database-backends: must not be negative")
	case c.RoleBackends < 0:
		return errors.New("max-role-backends: must not be negative")
	case c.BusyBackends < 1:
		return errors.New("busy-backends: must be above zero")
	case c.Wait <= 0:
		return errors.New("backend-wait: must be above zero")
	case c.PauseTimeout < 0:
		return errors.New("pause-timeout: must not be negative")
	case c.OrphanWait < 0:
		return errors.New("orphan-wait: must not be negative")
	case c.IdleTimeout <= 0:
		return errors.New("backend-idle: must be above zero")
	case c.LoginCache <= 0:
		return errors.New("login-cache: must be above zero")
	}
	return nil
}
