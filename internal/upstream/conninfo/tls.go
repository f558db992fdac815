package conninfo

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/certs"
)

// tlsFor returns how to encrypt a connection to a host, and whether it may do without.
func (o options) tlsFor(host string) (config *tls.Config, optional bool, err error) {
	mode, rootFile := cmp.Or(o["sslmode"], "prefer"), cmp.Or(o["sslrootcert"], ifPresent(InHome(".postgresql/root.crt")))
	direct := o["sslnegotiation"] == "direct"
	switch {
	case rootFile == "system":
		mode = "verify-full"
	case rootFile == "" && strings.HasPrefix(mode, "verify-"):
		return nil, false, fmt.Errorf("sslmode=%s needs sslrootcert, or ~/.postgresql/root.crt; for the system's authorities, give sslrootcert=system", mode)
	case mode == "disable" && direct:
		return nil, false, errors.New("sslnegotiation=direct needs TLS, which sslmode=disable turns off")
	case mode == "disable":
		return nil, true, nil
	}
	// The standard check knows no Common Name, and cannot check a chain alone.
	config = &tls.Config{InsecureSkipVerify: true}
	optional = mode == "allow" || mode == "prefer"
	if direct {
		config.NextProtos, optional = []string{"postgresql"}, false
	}
	if o["sslsni"] != "0" {
		config.ServerName = host
	}
	if o["ssl_min_protocol_version"] == "TLSv1.3" {
		config.MinVersion = tls.VersionTLS13
	}
	if o["ssl_max_protocol_version"] == "TLSv1.2" {
		config.MaxVersion = tls.VersionTLS12
	}
	if config.Certificates, err = o.clientCertificates(); err != nil {
		return nil, false, fmt.Errorf("sslcert and sslkey: %w", err)
	}
	roots, err := readRoots(rootFile)
	if err != nil {
		return nil, false, fmt.Errorf("sslrootcert: %w", err)
	}
	if mode == "verify-full" || !optional && roots != nil {
		config.RootCAs = roots // so that a change of them shows
		config.VerifyConnection = func(state tls.ConnectionState) error {
			chains, err := verifyChain(state.PeerCertificates, roots)
			if err == nil && roots != nil {
				err = checkRevocation(chains[0], InHome(".postgresql/root.crl"))
			}
			if err != nil || mode != "verify-full" {
				return err
			}
			return verifyName(chains[0], host)
		}
	}
	return config, optional, nil
}

func (o options) clientCertificates() ([]tls.Certificate, error) {
	key := cmp.Or(o["sslkey"], InHome(".postgresql/postgresql.key"))
	file := cmp.Or(o["sslcert"], ifPresent(InHome(".postgresql/postgresql.crt")))
	if file == "" || o["sslcertmode"] == "disable" {
		return nil, nil
	}
	certificate, err := certs.ReadPair(file, key)
	return []tls.Certificate{certificate}, err
}

// readRoots returns nil for the system's.
func readRoots(path string) (*x509.CertPool, error) {
	if path == "" || path == "system" {
		return nil, nil
	}
	all, _, err := certs.ReadAll(path) // a system's bundle has some that Go cannot use
	return certs.Pool(all), err
}

// verifyChain prefers a chain that goes on past those of roots that are no roots, as libpq's does.
func verifyChain(sent []*x509.Certificate, roots *x509.CertPool) ([][]*x509.Certificate, error) {
	chains, err := certs.Server.Verify(sent, roots, roots)
	return chains[max(0, slices.IndexFunc(chains, endsAtRoot)):], err
}

// verifyName follows libpq: the Common Name counts if the certificate has no other name of the host's kind,
// and an address may be written as a DNS name.
func verifyName(chain []*x509.Certificate, host string) error {
	leaf, isAddress := *chain[0], net.ParseIP(host) != nil
	if slices.ContainsFunc(chain, limitsNames) { // the check of the chain has not held those other spellings to the limits
		return leaf.VerifyHostname(host)
	}
	if isAddress && len(leaf.IPAddresses) == 0 || !isAddress && len(leaf.DNSNames) == 0 {
		leaf.DNSNames = append(slices.Clip(leaf.DNSNames), certs.CommonName(&leaf))
	}
	if isAddress && slices.Contains(leaf.DNSNames, host) {
		return nil
	}
	return leaf.VerifyHostname(host)
}

func limitsNames(c *x509.Certificate) bool {
	return len(c.PermittedDNSDomains)+len(c.ExcludedDNSDomains)+len(c.PermittedIPRanges)+len(c.ExcludedIPRanges) > 0
}
