package conninfo

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
	"time"
)

// checkRevocation follows libpq: if the file is there, it must have a current list from each certificate's issuer,
// and none may name that certificate. It is read for each connection, since lists are renewed often.
func checkRevocation(chain []*x509.Certificate, path string) error {
	if ifPresent(path) == "" {
		return nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for i, c := range chain {
		switch covered, revoked := findInLists(text, c, chain[min(i+1, len(chain)-1)]); {
		case revoked:
			return fmt.Errorf("%s revokes the certificate of %q", path, c.Subject)
		case !covered:
			return fmt.Errorf("%s has no complete and current list of the certificates that %q has revoked", path, c.Issuer)
		}
	}
	return nil
}

//nolint:staticcheck // the newer parser refuses lists of version 1, which openssl writes by default
func findInLists(text []byte, c, issuer *x509.Certificate) (covered, revoked bool) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		list, err := x509.ParseDERCRL(block.Bytes)
		if err != nil || issuer.CheckCRLSignature(list) != nil {
			continue
		}
		signed, now := list.TBSCertList, time.Now()
		partial := slices.ContainsFunc(signed.Extensions, func(e pkix.Extension) bool { return e.Critical })
		covered = covered || !partial && !now.Before(signed.ThisUpdate) && (signed.NextUpdate.IsZero() || now.Before(signed.NextUpdate))
		revoked = revoked || slices.ContainsFunc(signed.RevokedCertificates, func(r pkix.RevokedCertificate) bool { return r.SerialNumber.Cmp(c.SerialNumber) == 0 })
	}
	return covered, revoked
}
