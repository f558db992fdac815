package auth

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/certs"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// askClients has a configuration take the certificates that the authorities in a file have signed.
func askClients(config *tls.Config, file string) error {
	all, unusable, err := certs.ReadAll(file)
	roots := slices.DeleteFunc(slices.Clone(all), func(c *x509.Certificate) bool { return !certs.IsRoot(c) })
	if err = cmp.Or(err, errors.Join(unusable...)); err == nil && len(roots) == 0 {
		err = errors.New("it has no root; add the certificate that has signed its authorities")
	}
	if err != nil {
		return fmt.Errorf("tls-client-ca: %w", err)
	}
	config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, certs.Pool(all)
	anchors := certs.Pool(roots)
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if len(state.PeerCertificates) > 0 {
			_, err = certs.Client.Verify(state.PeerCertificates, anchors, config.ClientCAs)
		}
		return err
	}
	return nil
}

// checkCertificate demands a verified one whose Common Name is the role's, as the server's method cert does.
func (a *attempt) checkCertificate() error {
	conn, encrypted := a.conn.(*tls.Conn)
	if !encrypted || len(conn.ConnectionState().VerifiedChains) == 0 {
		return wire.Fatalf("28000", "connection requires a valid client certificate")
	}
	if certs.CommonName(conn.ConnectionState().VerifiedChains[0][0]) != a.origin.user {
		return a.certificateRefused()
	}
	return nil
}

func (a *attempt) certificateRefused() error {
	return wire.Fatalf("28000", `certificate authentication failed for user "%s"`, a.origin.user)
}

// examineCertified is examine for a client that a certificate has identified. The node must be able to log in without its help.
func (a *attempt) examineCertified(ctx context.Context, judge authority, login backend.Login, found findings) (findings, error) {
	if err := a.checkCertificate(); err != nil {
		return found, err
	}
	admission, err := judge.try(ctx, login)
	if err != nil {
		return found, err
	}
	if found.take(admission); found.asked != backend.Trust && !found.supplied {
		e := wire.Fatalf("28000", `the database asks for the password of user "%s", and the proxy has none`, login.User)
		e.Hint = "Name the role in the proxy's backend-password-roles, or let the database admit the proxy without a password."
		return found, e
	}
	if a.realm.live.query != "" {
		if found.stored, err = judge.lookUp(ctx, login.User); err == nil && found.stored.barred {
			err = a.certificateRefused()
		}
	}
	return found, err
}
