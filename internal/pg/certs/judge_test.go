package certs

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
)

func TestCertificateForAnotherPurposeIsRefused(t *testing.T) {
	netscape := func(bits byte) []pkix.Extension {
		return []pkix.Extension{{Id: netscapeType, Value: []byte{3, 2, 0, bits}}}
	}
	for c, want := range map[*x509.Certificate]bool{
		{}: true, {KeyUsage: x509.KeyUsageDigitalSignature, Extensions: netscape(0x40)}: true,
		{KeyUsage: x509.KeyUsageCRLSign}: false, {Extensions: netscape(0x80)}: false,
	} {
		if Server.suits(c) != want {
			t.Errorf("usage %d with %v: want %t", c.KeyUsage, c.Extensions, want)
		}
	}
}
