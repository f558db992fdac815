package conninfo

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestHostLists(t *testing.T) {
	for text, want := range map[string]string{
		"postgres://a,[::1]:7,b:8/db":                "a:5432 [::1]:7 b:8",
		"host=a,/run port=7":                         "a:7 /run/.s.PGSQL.7",
		"host=a,b hostaddr=10.0.0.1, port=7,8":       "10.0.0.1:7 b:8",
		"postgres://a:1/db?host=b,c&port=7&ssl=true": "b:7 c:7",
	} {
		info, err := Read(text)
		harness.Must(t, err)
		var got []string
		for _, h := range info.Hosts {
			got = append(got, h.Address)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s gave %v", text, got)
		}
	}
}

func TestWhatCannotBeHonouredIsRefusedByName(t *testing.T) {
	for pair, cause := range map[string]string{
		"sslcrl=x": "sslcrl", "gssencmode=require": "gssencmode", "sslmode=verify_full": "sslmode", "port=1,2": "port", "port=0": "port",
		"sslrootcert=/missing": "sslrootcert", "sslcert=/missing": "sslcert", "service=x servicefile=/missing": "service file",
	} {
		if _, err := Read("host=a " + pair); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gave %v", pair, err)
		}
	}
}

func TestPasswordFileSavedAnotherWay(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pgpass")
	info, err := Read("host=a user=u password='' passfile=" + path)
	harness.Must(t, err)
	for text, want := range map[string]string{
		"\ufeffa:*:*:u:secret\r\n": "secret", "# mine\ra:*:*:u:secret\r": "carriage returns", "a\x00:\x00*\x00": "UTF-16",
	} {
		harness.Must(t, os.WriteFile(path, []byte(text), 0o600))
		if got, err := info.Password(info.Hosts[0]); got != want && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

func TestCommonNameCountsOnlyWithoutANameOfTheHostsKind(t *testing.T) {
	address := []net.IP{net.ParseIP("10.0.0.2")}
	for _, c := range []struct {
		leaf         x509.Certificate
		common, host string
		matches      bool
	}{
		{x509.Certificate{}, "db", "db", true},
		{x509.Certificate{}, "*.example", "db.example", true},
		{x509.Certificate{}, "other", "db", false},
		{x509.Certificate{}, "", "db", false},
		{x509.Certificate{DNSNames: []string{"other"}}, "db", "db", false},
		{x509.Certificate{IPAddresses: address}, "db", "db", true},
		{x509.Certificate{DNSNames: []string{"db"}}, "10.0.0.1", "10.0.0.1", true},
		{x509.Certificate{IPAddresses: address}, "10.0.0.1", "10.0.0.1", false},
		{x509.Certificate{IPAddresses: address}, "db", "10.0.0.2", true},
	} {
		subject, err := asn1.Marshal(pkix.Name{CommonName: c.common}.ToRDNSequence())
		harness.Must(t, err)
		c.leaf.RawSubject = subject
		if err := verifyName([]*x509.Certificate{&c.leaf}, c.host); (err == nil) != c.matches {
			t.Errorf("%s with %v and %v, for %s: %v", c.common, c.leaf.DNSNames, c.leaf.IPAddresses, c.host, err)
		}
	}
}

func TestCommonNameEscapesNoAuthoritysLimits(t *testing.T) {
	chain := []*x509.Certificate{{Subject: pkix.Name{CommonName: "db.example"}}, {PermittedDNSDomains: []string{"other.example"}}}
	if verifyName(chain, "db.example") == nil {
		t.Error("an authority for other.example has vouched for db.example")
	}
}
