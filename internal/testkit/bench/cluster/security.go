package cluster

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"maps"
	"net/url"
	"path/filepath"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// Security says how clients reach a database.
type Security struct {
	TLS      bool
	Password string // for SCRAM, from any address; empty trusts loopback clients alone
}

const certFile, keyFile = "server.crt", "server.key"

// StartSecured is StartDatabase with a new certificate or a password.
// It also returns the URL that uses them.
func StartSecured(ctx context.Context, cpus CPUs, options localpg.Options, s Security) (*localpg.Server, string, error) {
	address := url.URL{Scheme: "postgres", User: url.User(localpg.Superuser), Path: localpg.Superuser, RawQuery: "sslmode=disable"}
	if s.TLS {
		cert, key, err := selfSigned()
		if err != nil {
			return nil, "", err
		}
		settings := map[string]string{"ssl": "on"}
		maps.Copy(settings, options.Settings)
		options.Settings, options.Files = settings, map[string][]byte{certFile: cert, keyFile: key}
		address.RawQuery = "sslmode=require"
	}
	if s.Password != "" {
		options.HBA = []string{"host all all all scram-sha-256", "host replication all all scram-sha-256"}
	}
	server, err := StartDatabase(ctx, cpus, options)
	if err != nil {
		return nil, "", err
	}
	if s.Password != "" {
		address.User = url.UserPassword(localpg.Superuser, s.Password)
		if err := server.Exec(ctx, "ALTER ROLE "+localpg.Superuser+" PASSWORD "+sqltext.QuoteLiteral(s.Password)); err != nil {
			return nil, "", errors.Join(err, server.Stop())
		}
	}
	address.Host = server.Addr
	return server, address.String(), nil
}

// proxyTLSFlags makes a proxy show its clients the database's certificate.
func proxyTLSFlags(server *localpg.Server) []string {
	return []string{"--tls-cert", filepath.Join(server.DataDir(), certFile), "--tls-key", filepath.Join(server.DataDir(), keyFile)}
}

func selfSigned() (certPEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "carpoolbench"}, NotBefore: time.Now(), NotAfter: time.Now().AddDate(0, 0, 7)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), err
}
