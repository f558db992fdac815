package conninfo

import (
	"cmp"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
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
	certificate, err := tls.LoadX509KeyPair(file, key)
	return []tls.Certificate{certificate}, err
}

// readRoots returns nil for the system's.
func readRoots(path string) (*x509.CertPool, error) {
	if path == "" || path == "system" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, errors.New("it has no certificate in PEM form that Go can read")
	}
	return roots, nil
}

func verifyChain(chain []*x509.Certificate, roots *x509.CertPool) ([][]*x509.Certificate, error) {
	if !suitsServer(chain[0]) {
		return nil, errors.New("the certificate's key usage or Netscape type is not that of a server")
	}
	intermediates := x509.NewCertPool()
	if roots != nil { // libpq follows a chain past those that are not roots
		intermediates = roots.Clone()
	}
	for _, c := range chain[1:] {
		intermediates.AddCert(c)
	}
	chains, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates})
	if chains = slices.DeleteFunc(chains, hasWeakKey); err == nil && len(chains) == 0 {
		err = fmt.Errorf("a certificate has an RSA key of less than %d bits", leastRSA)
	}
	return chains[max(0, slices.IndexFunc(chains, endsAtRoot)):], err
}

var netscapeType = asn1.ObjectIdentifier{2, 16, 840, 1, 113730, 1, 1}

// suitsServer has the tests of purpose that OpenSSL makes and Go does not.
func suitsServer(c *x509.Certificate) bool {
	const usages, serverBit = x509.KeyUsageDigitalSignature | x509.KeyUsageKeyEncipherment | x509.KeyUsageKeyAgreement, 1
	return (c.KeyUsage == 0 || c.KeyUsage&usages != 0) && !slices.ContainsFunc(c.Extensions, func(e pkix.Extension) bool {
		var types asn1.BitString
		_, _ = asn1.Unmarshal(e.Value, &types) // an unreadable one has no bits
		return e.Id.Equal(netscapeType) && types.At(serverBit) == 0
	})
}

// leastRSA is what OpenSSL demands by default.
const leastRSA = 2048

func hasWeakKey(chain []*x509.Certificate) bool {
	return slices.ContainsFunc(chain, func(c *x509.Certificate) bool {
		key, ok := c.PublicKey.(*rsa.PublicKey)
		return ok && key.Size()*8 < leastRSA
	})
}

// verifyName follows libpq: the Common Name counts if the certificate has no other name of the host's kind,
// and an address may be written as a DNS name.
func verifyName(chain []*x509.Certificate, host string) error {
	leaf, isAddress := *chain[0], net.ParseIP(host) != nil
	if slices.ContainsFunc(chain, limitsNames) { // the check of the chain has not held those other spellings to the limits
		return leaf.VerifyHostname(host)
	}
	if isAddress && len(leaf.IPAddresses) == 0 || !isAddress && len(leaf.DNSNames) == 0 {
		leaf.DNSNames = append(slices.Clip(leaf.DNSNames), leaf.Subject.CommonName)
	}
	if isAddress && slices.Contains(leaf.DNSNames, host) {
		return nil
	}
	return leaf.VerifyHostname(host)
}

func limitsNames(c *x509.Certificate) bool {
	return len(c.PermittedDNSDomains)+len(c.ExcludedDNSDomains)+len(c.PermittedIPRanges)+len(c.ExcludedIPRanges) > 0
}
