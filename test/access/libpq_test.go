package access

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// authority has issued one certificate, for its own key.
type authority struct {
	identity
	pair tls.Certificate
}

var issuedSerial = big.NewInt(7)

func newAuthority(t *testing.T) (a authority, issued identity) {
	id := newIdentity(t, "authority")
	pair, err := tls.X509KeyPair([]byte(id.cert), []byte(id.key))
	harness.Must(t, err)
	own := pair.Leaf
	leaf := &x509.Certificate{
		SerialNumber: issuedSerial, Subject: pkix.Name{CommonName: "database"}, IPAddresses: own.IPAddresses, NotBefore: own.NotBefore, NotAfter: own.NotAfter,
	}
	der, err := x509.CreateCertificate(rand.Reader, leaf, own, own.PublicKey, pair.PrivateKey)
	harness.Must(t, err)
	own.KeyUsage = x509.KeyUsageCRLSign
	return authority{id, pair}, identity{cert: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})), key: id.key}
}

func (a authority) list(t *testing.T, revoked bool, lasts time.Duration) string {
	since := time.Now().Add(-time.Hour)
	list := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: since, NextUpdate: time.Now().Add(lasts)}
	if revoked {
		list.RevokedCertificateEntries = []x509.RevocationListEntry{{SerialNumber: issuedSerial, RevocationTime: since}}
	}
	der, err := x509.CreateRevocationList(rand.Reader, list, a.pair.Leaf, a.pair.PrivateKey.(crypto.Signer))
	harness.Must(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der}))
}

// Each draw is a server, a URL, an environment and a home. The server's log shows whether psql and the node got in, and how.
func TestProtectionIsNoLessThanLibpqs(t *testing.T) {
	t.Parallel()
	id, issued := newAuthority(t)
	stranger := newIdentity(t, "stranger")
	var servers []*harness.Postgres
	for _, ssl := range []string{"on", "off"} {
		options := issued.serverOptions("host all all all trust")
		options.Install, options.Settings["ssl"], options.Settings["log_connections"] = harness.Installs(t)[0], ssl, "on"
		servers = append(servers, harness.StartPostgres(t, options))
	}
	random := mathrand.New(mathrand.NewPCG(1, 2))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	lists := []string{"", id.list(t, false, time.Hour), id.list(t, true, time.Hour), id.list(t, false, -time.Minute)}
	agreed := map[string]int{}
	for draw := range 150 {
		pg, home := servers[random.IntN(3)/2], t.TempDir()
		query := pick("", "", "sslmode=", "sslmode=require", "sslmode=verify-ca", "sslmode=verify-full", "requiressl=1", "sslmod=require", "SSLMODE=require") +
			pick("", "", "", "&sslrootcert=", "&channel_binding=", "&channel_binding=require", "&gssencmode=require", "&sslsni=0")
		env := strings.Fields("HOME=" + home + " " + pick("", "", "PGREQUIRESSL=1", "PGSSLMODE=", "PGSSLMODE=require", "PGSSLMODE=verify-ca", "PGCHANNELBINDING=require") +
			" " + pick("", "SSL_CERT_FILE="+id.certFile))
		files := map[string]string{"root.crt": pick("", id.cert, id.cert, stranger.cert), "root.crl": pick(lists...)}
		harness.Must(t, os.Mkdir(filepath.Join(home, ".postgresql"), 0o700))
		for name, text := range files {
			if text != "" {
				writeFile(t, filepath.Join(home, ".postgresql", name), text)
			}
		}
		login := func(program string, args ...string) string {
			database := filepath.Base(program) + "_" + strconv.Itoa(draw) + "_" // which is absent, so that the login goes no further
			cmd := exec.Command(program, append(args, "postgres://postgres@"+pg.Admin().Addr+"/"+database+"?"+strings.TrimPrefix(query, "&"))...)
			cmd.Env = env
			if out, err := cmd.CombinedOutput(); cmd.ProcessState == nil {
				t.Fatal(err, string(out))
			}
			log, err := os.ReadFile(pg.LogPath())
			harness.Must(t, err)
			_, rest, found := strings.Cut(string(log), "authorized: user=postgres database="+database)
			if line, _, _ := strings.Cut(rest, "\n"); strings.Contains(line, "SSL enabled") {
				return "encrypted"
			} else if found {
				return "in the clear"
			}
			return "refused"
		}
		direct, node := login(harness.Installs(t)[0].Path("psql"), "-Xw"), login(harness.Binary(t), "explain", "SELECT", "--upstream")
		if direct == node {
			agreed[node]++
		} else if direct != "in the clear" || node != "encrypted" {
			t.Errorf("%q with %q, the right root %t and list %d: libpq is %s, and the node %s",
				query, env, files["root.crt"] == id.cert, slices.Index(lists, files["root.crl"]), direct, node)
		}
	}
	if len(agreed) < 3 {
		t.Errorf("the draws gave only %v", agreed)
	}
}
