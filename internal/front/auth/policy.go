package auth

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"
)

// policy is what a reload replaces. One login sees one policy throughout.
type policy struct {
	certificate
	hasFile   bool // of rules
	rules     rules
	balancers []netip.Prefix

	warnings []string // why some clients will not get in
}

// load reads the files.
func (c Config) load() (*policy, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	p := &policy{hasFile: c.HBAFile != ""}
	p.balancers, _ = parseBalancers(c.Balancers) // Validate has checked them
	if c.HBAFile != "" {
		text, err := os.ReadFile(c.HBAFile)
		if err == nil {
			p.rules, err = parseRules(string(text))
		}
		if err != nil {
			return nil, fmt.Errorf("hba-file: %w", err)
		}
	}
	if c.TLSClientCA == "" && slices.ContainsFunc(p.rules, func(r rule) bool { return r.method == byCertificate }) {
		return nil, errors.New("hba-file: the method cert needs tls-client-ca")
	}
	if c.TLSCert != "" {
		var err error
		if p.certificate, err = readCertificate(c.TLSCert, c.TLSKey, c.TLSClientCA); err != nil {
			return nil, err
		}
		if from, till, now := p.pair.Leaf.NotBefore, p.pair.Leaf.NotAfter, time.Now(); now.Before(from) || now.After(till) {
			p.warnings = append(p.warnings, fmt.Sprintf("tls-cert is valid only from %s to %s, so clients that verify it cannot connect",
				from.Format(time.RFC3339), till.Format(time.RFC3339)))
		}
	} else if slices.ContainsFunc(p.rules, func(r rule) bool { return r.encrypted && !r.plain && r.method != reject }) {
		p.warnings = append(p.warnings, "hba-file has a hostssl rule, which fits no client without tls-cert and tls-key")
	}
	return p, nil
}

// rulesFor returns the rules of a client. Behind a balancer, one that comes over loopback may be anywhere.
func (p *policy) rulesFor(db Database, balanced bool) rules {
	if p.hasFile {
		return p.rules
	}
	return defaultRules(db.Vouches() || balanced || len(p.balancers) > 0)
}
