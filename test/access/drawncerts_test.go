package access

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// issued is a certificate, with those between it and its root.
type issued struct {
	cert  *x509.Certificate
	key   *ecdsa.PrivateKey
	chain string
}

// issue has a parent sign a template. Without one it is a root.
func issue(t testing.TB, template x509.Certificate, parent *issued) *issued {
	key, err := ecdsa.GenerateKey(elliptic.P256(), cryptorand.Reader)
	harness.Must(t, err)
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = time.Now().Add(-time.Hour), time.Now().Add(time.Hour), true
	if parent == nil {
		parent = &issued{cert: &template, key: key}
	}
	der, err := x509.CreateCertificate(cryptorand.Reader, &template, parent.cert, key.Public(), parent.key)
	harness.Must(t, err)
	cert, err := x509.ParseCertificate(der)
	harness.Must(t, err)
	return &issued{cert, key, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))}
}

func subjectOf(unit string, names ...string) pkix.Name {
	subject := pkix.Name{OrganizationalUnit: []string{unit}}
	for _, name := range names {
		subject.ExtraNames = append(subject.ExtraNames, pkix.AttributeTypeAndValue{Type: asn1.ObjectIdentifier{2, 5, 4, 3}, Value: name})
	}
	return subject
}

// constraint permits (with the tag 0) or excludes (1) the subjects of one unit.
func constraint(t testing.TB, tag int, unit string) []pkix.Extension {
	der, err := asn1.Marshal(subjectOf(unit).ToRDNSequence())
	for _, wrapper := range [][2]int{{asn1.ClassContextSpecific, 4}, {asn1.ClassUniversal, asn1.TagSequence}, {asn1.ClassContextSpecific, tag}, {asn1.ClassUniversal, asn1.TagSequence}} {
		harness.Must(t, err)
		der, err = asn1.Marshal(asn1.RawValue{Class: wrapper[0], Tag: wrapper[1], IsCompound: true, Bytes: der})
	}
	return []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 30}, Value: der}}
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func TestDrawnCertificatesOpenTheRolesThatTheyDoDirectly(t *testing.T) {
	t.Parallel()
	authority := func(name string, parent *issued, usages []x509.ExtKeyUsage, more []pkix.Extension) *issued {
		return issue(t, x509.Certificate{Subject: subjectOf("ca", name), IsCA: true, ExtKeyUsage: usages, ExtraExtensions: more}, parent)
	}
	root := authority("root", nil, nil, nil)
	signers := []*issued{
		root, authority("middle", root, nil, nil), authority("rootless", authority("unlisted", nil, nil, nil), nil, nil),
		authority("for any use", root, []x509.ExtKeyUsage{x509.ExtKeyUsageAny}, nil),
		authority("for staff", root, nil, constraint(t, 0, "Staff")), authority("not for staff", root, nil, constraint(t, 1, "Staff")),
	}
	var authorities string
	for _, signer := range signers { // as when files from Windows are joined
		authorities += "\uFEFF" + signer.chain
	}
	node := newIdentity(t, "proxy")
	options := node.serverOptions("hostnossl all all all trust", "hostssl all all all cert")
	options.Settings["ssl_ca_file"], options.Files["ca.crt"] = "ca.crt", []byte(authorities)
	s := newSite(t, options, "CREATE ROLE other LOGIN")
	proxy := harness.StartProxy(t, s.admin.With("sslmode", "disable").URL(),
		append(node.flags(), "--tls-client-ca", writeFile(t, "ca", authorities), "--hba-file", writeFile(t, "hba", "hostssl all all all cert"))...)

	r, verdicts := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for range 120 {
		template := x509.Certificate{
			Subject:     subjectOf(pick(r, "Staff", "staff", "guests"), pick(r, []string{"app"}, []string{"app", "other"}, []string{"4711", "app"})...),
			KeyUsage:    pick(r, 0, 0, x509.KeyUsageDigitalSignature, x509.KeyUsageKeyAgreement, x509.KeyUsageKeyEncipherment),
			ExtKeyUsage: pick(r, nil, nil, nil, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, []x509.ExtKeyUsage{x509.ExtKeyUsageAny}),
		}
		signer := pick(r, signers...)
		leaf := issue(t, template, signer)
		key, err := x509.MarshalPKCS8PrivateKey(leaf.key)
		harness.Must(t, err)
		keyFile, certFile := writeFile(t, "key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))), writeFile(t, "cert", leaf.chain)
		for _, role := range []string{"app", "other"} {
			direct := s.admin.As(role, "").With("sslmode", "require").With("sslcert", certFile).With("sslkey", keyFile)
			admitted := try(direct) == "ok"
			verdicts[admitted]++
			what := fmt.Sprintf("%s by %v from %s, with the usages %v and %v", role, template.Subject.ExtraNames, signer.cert.Subject, template.KeyUsage, template.ExtKeyUsage)
			expect(t, what, try(direct.Via(proxy.Addr)) == "ok", admitted)
		}
	}
	if verdicts[true] < 10 || verdicts[false] < 10 {
		t.Errorf("the server's verdicts are one-sided: %v", verdicts)
	}
}
