package backend

import (
	"crypto/tls"
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/conninfo"
	"github.com/pgcarpool/pgcarpool/internal/upstream/credential"
)

// Secret is a password, an md5 hash or SCRAM keys. The zero Secret is none.
type Secret = password.Secret

// Login names a role in a database.
type Login struct {
	Database   string
	User       string
	Secret     Secret
	Defaults   *Defaults // those with which a client logged in; nil means the present ones
	Startup    settings.Startup
	StartRole  string // the settings.RoleValue of a role that those have the client start in, or ""
	KeepsState bool   // what a login trigger leaves stays on the backend
}

// host is one server that may be the primary.
type host struct {
	network, address string
	tls              *tls.Config // nil: never encrypt
	mayBePlain       bool
	password         *ownPassword
}

// target is what the URL and the files that it names amount to. Only its hosts' passwords change.
type target struct {
	hosts          []host
	own            Login // its secret is the first that a host had, and stands for each host's own
	params         map[string]string
	standby        bool // a standby is wanted in place of the primary
	directTLS      bool
	channelBinding string
	supplied       *credential.Source

	source   Config
	outdated bool // see Dialer.Outdated
}

func (c Config) resolve() (*target, error) {
	info, err := conninfo.Read(c.URL)
	if err != nil {
		return nil, fmt.Errorf("upstream: %w", err)
	}
	t := &target{
		source: c, supplied: credential.NewSource(c.Supplied, c.ConnectTimeout),
		own:    Login{Database: info.Database, User: info.User},
		params: info.Settings, directTLS: info.DirectTLS, channelBinding: info.ChannelBinding, standby: c.Standby,
	}
	for _, h := range info.Hosts {
		own, err := newOwnPassword(c.PasswordFile, info, h)
		if err != nil {
			return nil, err
		}
		if t.own.Secret.IsZero() {
			t.own.Secret = password.FromText(*own.text.Load())
		}
		t.hosts = append(t.hosts, host{network: h.Network, address: h.Address, tls: h.TLS, mayBePlain: h.MayBePlain, password: own})
	}
	return t, nil
}
