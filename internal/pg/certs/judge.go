package certs

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
)

// Purpose is the side of a connection for which a certificate stands.
type Purpose struct {
	name        string
	usages      x509.KeyUsage // one of which it needs, if it has any
	extended    x509.ExtKeyUsage
	netscapeBit int
}

// The two sides.
var (
	Client = Purpose{"client", x509.KeyUsageDigitalSignature | x509.KeyUsageKeyAgreement, x509.ExtKeyUsageClientAuth, 0}
	Server = Purpose{"server", Client.usages | x509.KeyUsageKeyEncipherment, x509.ExtKeyUsageServerAuth, 1}
)

var (
	commonName      = asn1.ObjectIdentifier{2, 5, 4, 3}
	nameConstraints = asn1.ObjectIdentifier{2, 5, 29, 30}
	netscapeType    = asn1.ObjectIdentifier{2, 16, 840, 1, 113730, 1, 1}
)

// leastRSA is what OpenSSL demands by default.
const leastRSA = 2048

// Verify returns the chains from the first certificate to the roots that pass both Go's tests and OpenSSL's.
// The other certificates, and those in known, may stand between.
func (p Purpose) Verify(sent []*x509.Certificate, roots, known *x509.CertPool) ([][]*x509.Certificate, error) {
	if !p.suits(sent[0]) {
		return nil, fmt.Errorf("the certificate's key usage or Netscape type is not that of a %s", p.name)
	}
	between := x509.NewCertPool()
	if known != nil {
		between = known.Clone()
	}
	for _, c := range sent[1:] {
		between.AddCert(c)
	}
	chains, err := sent[0].Verify(x509.VerifyOptions{Roots: roots, Intermediates: between, KeyUsages: []x509.ExtKeyUsage{p.extended}})
	chains = slices.DeleteFunc(chains, func(chain []*x509.Certificate) bool {
		err = p.flaw(chain)
		return err != nil
	})
	if len(chains) > 0 {
		return chains, nil
	}
	return nil, err
}

func (p Purpose) suits(c *x509.Certificate) bool {
	return (c.KeyUsage == 0 || c.KeyUsage&p.usages != 0) && !slices.ContainsFunc(c.Extensions, func(e pkix.Extension) bool {
		var types asn1.BitString
		_, _ = asn1.Unmarshal(e.Value, &types) // an unreadable one has no bits
		return e.Id.Equal(netscapeType) && types.At(p.netscapeBit) == 0
	})
}

func (p Purpose) flaw(chain []*x509.Certificate) error {
	for i, c := range chain {
		key, isRSA := c.PublicKey.(*rsa.PublicKey)
		switch {
		case isRSA && key.Size()*8 < leastRSA:
			return fmt.Errorf("a certificate has an RSA key of less than %d bits", leastRSA)
		case p != Client:
		case slices.Contains(c.ExtKeyUsage, x509.ExtKeyUsageAny) && !slices.Contains(c.ExtKeyUsage, p.extended):
			return errors.New("a certificate's extended key usage does not name clients")
		case i > 0 && !allows(c, chain[0]):
			return fmt.Errorf("the name constraints of %q do not allow the certificate's subject", c.Subject)
		}
	}
	return nil
}

// IsRoot reports whether a certificate has issued itself.
func IsRoot(c *x509.Certificate) bool {
	return bytes.Equal(c.RawIssuer, c.RawSubject) && (c.AuthorityKeyId == nil || c.SubjectKeyId == nil || bytes.Equal(c.AuthorityKeyId, c.SubjectKeyId))
}

// nameSET is one part of a subject. The end of the type's name tells package asn1 that it is a set.
type nameSET []struct {
	Type  asn1.ObjectIdentifier
	Value asn1.RawValue
}

// CommonName returns the bytes of a subject's first, or "". Go's own field has the last, and decodes it.
func CommonName(c *x509.Certificate) string {
	var subject []nameSET
	_, _ = asn1.Unmarshal(c.RawSubject, &subject) // an unreadable one has no names
	for _, name := range slices.Concat(subject...) {
		if name.Type.Equal(commonName) {
			return string(name.Value.Bytes)
		}
	}
	return ""
}
