package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// readAuthorities reads those that sign clients' certificates.
func readAuthorities(file string) (*x509.CertPool, error) {
	text, err := os.ReadFile(file)
	authorities := x509.NewCertPool()
	if err == nil && !authorities.AppendCertsFromPEM(text) {
		err = errors.New("it has no certificate in PEM form")
	}
	if err != nil {
		return nil, fmt.Errorf("tls-client-ca: %w", err)
	}
	return authorities, nil
}

// checkCertificate demands a verified one whose Common Name is the role's, as the server's method cert does.
func (a *attempt) checkCertificate() error {
	conn, encrypted := a.conn.(*tls.Conn)
	if !encrypted || len(conn.ConnectionState().VerifiedChains) == 0 {
		return wire.Fatalf("28000", "connection requires a valid client certificate")
	}
	if conn.ConnectionState().VerifiedChains[0][0].Subject.CommonName != a.origin.user {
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
