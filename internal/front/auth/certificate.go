package auth

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/certs"
	"github.com/pgcarpool/pgcarpool/internal/pg/password"
)

// certificateAge is the time for which logins share one reading of the certificate's files. A mounted secret changes with no signal.
const certificateAge = time.Second

// certificate is zero if TLS is not offered.
type certificate struct {
	tls     *tls.Config
	binding []byte // its channel binding data

	certFile, keyFile, clientsFile string
	pair                           tls.Certificate
	read                           time.Time
}

func readCertificate(certFile, keyFile, clientsFile string) (certificate, error) {
	pair, err := certs.ReadPair(certFile, keyFile)
	if err != nil {
		return certificate{}, fmt.Errorf("tls-cert and tls-key: %w", err)
	}
	config := serverTLS(&pair)
	if clientsFile != "" {
		err = askClients(config, clientsFile)
	}
	return certificate{config, password.Binding(pair.Leaf), certFile, keyFile, clientsFile, pair, time.Now()}, err
}

// freshPolicy returns the policy with the certificate that its files have now. While they do not make a pair, the old one stays.
func (g *Gate) freshPolicy() *policy {
	old := g.policy.Load()
	if old.tls == nil || time.Since(old.read) < certificateAge || !g.rereading.TryLock() {
		return old
	}
	defer g.rereading.Unlock()
	fresh := *old
	fresh.read = time.Now()
	if now, err := readCertificate(old.certFile, old.keyFile, old.clientsFile); err != nil {
		g.log.Warn("cannot read the certificate again; the earlier one stays in use", "error", err)
	} else if !slices.EqualFunc(now.pair.Certificate, old.pair.Certificate, bytes.Equal) || !now.tls.ClientCAs.Equal(old.tls.ClientCAs) {
		fresh.certificate = now
		g.log.Info("the certificate has changed", "expires", now.pair.Leaf.NotAfter)
	}
	g.policy.CompareAndSwap(old, &fresh)
	return g.policy.Load()
}
