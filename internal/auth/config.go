package auth

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"time"

	"pgcarpool/internal/password"
)

// Config says who may connect, and how.
type Config struct {
	TLSCert      string        `name:"tls-cert" reload:"" help:"PEM file with the certificate chain that clients are shown. Without it TLS is not offered."`
	TLSKey       string        `name:"tls-key" reload:"" help:"PEM file with the certificate's private key."`
	HBAFile      string        `name:"hba-file" reload:"" help:"File of host rules in the style of pg_hba.conf. Without it loopback clients are treated as the database treats the proxy, and all others need a password."`
	Query        string        `name:"auth-query" help:"Query that returns the stored password of role $1 in its last column. Without it pg_authid is read, if the upstream URL's user may."`
	LoginTimeout time.Duration `name:"login-timeout" default:"1m" help:"Time that a client gets from connecting to being authenticated."`
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config { return Config{LoginTimeout: time.Minute} }

// Validate checks the settings without reading any file.
func (c Config) Validate() error {
	switch {
	case (c.TLSCert == "") != (c.TLSKey == ""):
		return errors.New("tls-cert and tls-key: give both or neither")
	case c.LoginTimeout <= 0:
		return errors.New("login-timeout: must be above zero")
	}
	return nil
}

// policy is what a reload replaces. One login sees one policy throughout.
type policy struct {
	tls     *tls.Config // nil if TLS is not offered
	binding []byte      // the certificate's channel binding data
	rules   rules
}

// load reads the files. vouched says that the database may admit a login for who the proxy is.
func (c Config) load(vouched bool) (*policy, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	p := &policy{rules: defaultRules(vouched)}
	if c.HBAFile != "" {
		text, err := os.ReadFile(c.HBAFile)
		if err == nil {
			p.rules, err = parseRules(string(text))
		}
		if err != nil {
			return nil, fmt.Errorf("hba-file: %w", err)
		}
	}
	if c.TLSCert != "" {
		cert, err := tls.LoadX509KeyPair(c.TLSCert, c.TLSKey)
		if err != nil {
			return nil, fmt.Errorf("tls-cert and tls-key: %w", err)
		}
		p.tls, p.binding = serverTLS(&cert), password.Binding(cert.Leaf)
	}
	return p, nil
}
