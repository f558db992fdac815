package auth

import (
	"crypto/tls"
	"fmt"
	"os"

	"pgcarpool/internal/password"
)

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
