package conninfo

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/certs"
)

// checkRevocation follows libpq: if the file is in PEM form, it must have a current list for each certificate below the root,
// and none may name a certificate of the chain. It is read for each connection, since lists are renewed often.
func checkRevocation(chain []*x509.Certificate, path string) error {
	if ifPresent(path) == "" {
		return nil
	}
	text, err := certs.ReadText(path)
	if err != nil {
		return err
	}
	first, _ := pem.Decode(text)
	if first != nil && !endsAtRoot(chain) {
		return fmt.Errorf("%s cannot be checked, since sslrootcert lacks the root above %q", path, chain[len(chain)-1].Subject)
	}
	for i, c := range chain {
		switch covered, revoked := findInLists(text, c, chain[min(i+1, len(chain)-1)]); {
		case revoked:
			return fmt.Errorf("%s revokes the certificate of %q", path, c.Subject)
		case !covered && first != nil && i < len(chain)-1:
			return fmt.Errorf("%s has no complete and current list of the certificates that %q has revoked", path, c.Issuer)
		}
	}
	return nil
}

func endsAtRoot(chain []*x509.Certificate) bool { return certs.IsRoot(chain[len(chain)-1]) }

//nolint:staticcheck // the newer parser refuses lists of version 1, which openssl writes by default
func findInLists(text []byte, c, issuer *x509.Certificate) (covered, revoked bool) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		list, err := x509.ParseDERCRL(block.Bytes)
		if err != nil || issuer.CheckCRLSignature(list) != nil {
			continue
		}
		signed, now := list.TBSCertList, time.Now()
		partial := slices.ContainsFunc(signed.Extensions, func(e pkix.Extension) bool { return e.Critical && !scopeIncludes(e, c) })
		covered = covered || !partial && !now.Before(signed.ThisUpdate) && (signed.NextUpdate.IsZero() || now.Before(signed.NextUpdate))
		revoked = revoked || slices.ContainsFunc(signed.RevokedCertificates, func(r pkix.RevokedCertificate) bool { return r.SerialNumber.Cmp(c.SerialNumber) == 0 })
	}
	return covered, revoked
}

var issuingDistributionPoint = asn1.ObjectIdentifier{2, 5, 29, 28}

// scopeIncludes reports whether an extension only limits its list to some certificates, of which c is one. See RFC 5280, 5.2.5.
func scopeIncludes(e pkix.Extension, c *x509.Certificate) bool {
	var scope struct {
		Point struct {
			Names []asn1.RawValue `asn1:"optional,tag:0"`
		} `asn1:"optional,tag:0"`
		OnlyUsers       bool           `asn1:"optional,tag:1"`
		OnlyAuthorities bool           `asn1:"optional,tag:2"`
		OnlyReasons     asn1.BitString `asn1:"optional,tag:3"`
		Indirect        bool           `asn1:"optional,tag:4"`
		OnlyAttributes  bool           `asn1:"optional,tag:5"`
	}
	if _, err := asn1.Unmarshal(e.Value, &scope); err != nil || !e.Id.Equal(issuingDistributionPoint) {
		return false
	}
	isOwn := func(name asn1.RawValue) bool { return slices.Contains(c.CRLDistributionPoints, string(name.Bytes)) }
	excluded := scope.OnlyUsers && c.IsCA || scope.OnlyAuthorities && !c.IsCA || scope.OnlyReasons.BitLength > 0 || scope.Indirect || scope.OnlyAttributes
	return !excluded && (scope.Point.Names == nil || slices.ContainsFunc(scope.Point.Names, isOwn))
}
