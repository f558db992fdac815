// Package options has the settings of a node that concern its sessions.
package options

import (
	"errors"
	"slices"
	"strings"
	"time"
)

// Config bounds what one client may cost, and says which clients share backends.
type Config struct {
	MaxMessageMB       int           `name:"max-message-mb" default:"64" help:"The largest message that a client may send, in MiB. Results of any size are streamed."`
	MaxStatements      int           `name:"max-client-statements" default:"10000" help:"How many prepared statements one client may keep. Their text and types may add up to max-message-mb."`
	BackendStatements  int           `name:"max-backend-statements" default:"512" help:"How many prepared statements a backend keeps between transactions. With 0, each transaction parses its own again."`
	ClientStallTimeout time.Duration `name:"client-stall-timeout" default:"15m" help:"How long a client that holds a backend may leave its replies unread before it is disconnected."`
	LabelledLogins     uint16        `name:"max-labelled-logins" default:"100" help:"How many pairs of database and role are named in the metrics. The rest count as (other). With 0, no metric names either."`
	UnprovedCode       string        `name:"unproved-code" default:"pin" enum:"pin,share" reload:"" help:"After code that cannot be proved to leave nothing in the session, such as SQL from a table: pin its client until it leaves, or share the backend and lose what the server cannot list."`
	// OwnBackend makes a role's sessions exact in all that sharing a backend could show. It is empty because each such client takes
	// a server connection, and merges nothing. List the roles of tools that meet a limit of sharing. See journal/process-ids.md.
	OwnBackend     []string `name:"own-backend" placeholder:"ROLE" reload:"" help:"Roles whose clients each get a backend at login and keep it, as in session pooling; * stands for all. Each takes a pin, and none of their writes merge."`
	PlainFunctions []string `name:"plain-functions" placeholder:"FUNCTION" reload:"" help:"Functions that you vouch for, each as name or schema.name: they leave nothing in the session, do not lower synchronous_commit, and use pg_backend_pid() only to log it. That function may be named too."`

	Convoy Convoy `embed:""`
}

const maxRoleName = 63

// Validate names the first setting that is out of range.
func (c Config) Validate() error {
	switch {
	case c.MaxMessageMB < 1 || c.MaxMessageMB > 1024:
		return errors.New("max-message-mb: must be from 1 to 1024")
	case c.MaxStatements < 1:
		return errors.New("max-client-statements: must be at least 1")
	case c.BackendStatements < 0:
		return errors.New("max-backend-statements: must not be negative")
	case c.ClientStallTimeout <= 0:
		return errors.New("client-stall-timeout: must be positive")
	case slices.ContainsFunc(c.OwnBackendRoles(), func(role string) bool { return role == "" || len(role) > maxRoleName }):
		return errors.New("own-backend: each role's name must have from 1 to 63 bytes")
	}
	return c.Convoy.Validate()
}

// MaxMessage returns max-message-mb in bytes.
func (c Config) MaxMessage() int { return c.MaxMessageMB << 20 }

// AllRoles stands for every role in Config.OwnBackend.
const AllRoles = "*"

// OwnBackendRoles returns those in own-backend, without the spaces that a list such as "a, b" has.
func (c Config) OwnBackendRoles() (roles []string) {
	for _, role := range c.OwnBackend {
		roles = append(roles, strings.TrimSpace(role))
	}
	return roles
}

// GivesOwnBackend reports whether the clients that log in as a role each get a backend.
func (c Config) GivesOwnBackend(role string) bool {
	return slices.ContainsFunc(c.OwnBackendRoles(), func(listed string) bool { return listed == role || listed == AllRoles })
}
