package auth

import (
	"errors"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/front/rolemap"
)

// Config says who may connect, and how.
type Config struct {
	TLSCert     string   `name:"tls-cert" reload:"" help:"PEM file with the certificate chain that clients are shown. Without it TLS is not offered."`
	TLSKey      string   `name:"tls-key" reload:"" help:"PEM file with the certificate's private key."`
	TLSClientCA string   `name:"tls-client-ca" reload:"" help:"PEM file with the authorities that sign clients' certificates, for host rules with the method cert."`
	HBAFile     string   `name:"hba-file" reload:"" help:"File of host rules in the style of pg_hba.conf. Without it a client needs a password, unless it is on loopback, the database trusts the proxy, the role has none, and no setting shows a balancer."`
	Balancers   []string `name:"proxy-protocol-from" placeholder:"NETWORK" reload:"" help:"Addresses or networks of the balancers that name their clients by the PROXY protocol, version 1 or 2. Connections from them must have that header, and no others may."`
	Query       string   `name:"auth-query" help:"Query that returns the stored password of role $1 in its last column, or 'none' if it has none. A role for which it returns nothing is kept out. Without it pg_authid is read, if the upstream URL's user may."`
	Databases   []Route  `name:"databases" placeholder:"NAME[=DATABASE]" group:"Database" help:"Names by which clients reach this upstream, each a database's own or ALIAS=DATABASE. A name that no upstream lists is a database of the default one."`

	// RoleMap lets like roles share flushes and backends, for several times the rate. It is off since the server then sees only
	// the backend role. Turn it on for a role for each pod or lease. See journal/role-map.md.
	RoleMap []rolemap.Rule `name:"role-map" placeholder:"LOGIN=BACKEND" help:"Roles whose clients use the backends of another role, which current_user and the server's log then show. LOGIN may end in *."`

	LoginTimeout time.Duration `name:"login-timeout" default:"1m" help:"Time that a client gets from connecting to being authenticated."`
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config { return Config{LoginTimeout: time.Minute} }

// Validate checks the settings without reading any file.
func (c Config) Validate() error {
	switch {
	case (c.TLSCert == "") != (c.TLSKey == ""):
		return errors.New("tls-cert and tls-key: give both or neither")
	case c.TLSClientCA != "" && c.TLSCert == "":
		return errors.New("tls-client-ca: give tls-cert and tls-key too")
	case c.LoginTimeout <= 0:
		return errors.New("login-timeout: must be above zero")
	}
	_, err := parseBalancers(c.Balancers)
	return err
}
