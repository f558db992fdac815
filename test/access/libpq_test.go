package access

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// revocations returns a list by id, which names id itself if asked to.
func (id identity) revocations(t *testing.T, revoked bool, until time.Duration) string {
	pair, err := tls.X509KeyPair([]byte(id.cert), []byte(id.key))
	harness.Must(t, err)
	since := time.Now().Add(-time.Hour)
	list := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: since, NextUpdate: time.Now().Add(until)}
	if revoked {
		list.RevokedCertificateEntries = []x509.RevocationListEntry{{SerialNumber: pair.Leaf.SerialNumber, RevocationTime: since}}
	}
	pair.Leaf.KeyUsage = x509.KeyUsageCRLSign
	der, err := x509.CreateRevocationList(rand.Reader, list, pair.Leaf, pair.PrivateKey.(crypto.Signer))
	harness.Must(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der}))
}

// Each draw is a server, a URL, an environment and a home. The server's log shows whether psql and the node got in, and how.
func TestProtectionIsNoLessThanLibpqs(t *testing.T) {
	t.Parallel()
	id, stranger := newIdentity(t, "database"), newIdentity(t, "stranger")
	var servers []*harness.Postgres
	for _, ssl := range []string{"on", "off"} {
		options := id.serverOptions("host all all all trust")
		options.Install, options.Settings["ssl"], options.Settings["log_connections"] = harness.Installs(t)[0], ssl, "on"
		servers = append(servers, harness.StartPostgres(t, options))
	}
	random := mathrand.New(mathrand.NewPCG(1, 2))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	lists := []string{"", id.revocations(t, false, time.Hour), id.revocations(t, true, time.Hour), id.revocations(t, false, -time.Minute)}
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
			t.Errorf("draw %d, %q with %q: libpq is %s, and the node %s", draw, query, env, direct, node)
		}
	}
	if len(agreed) < 3 {
		t.Errorf("the draws gave only %v", agreed)
	}
}
