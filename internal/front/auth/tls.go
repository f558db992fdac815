package auth

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
)

const (
	alpn            = "postgresql"
	handshakeRecord = 0x16 // the first byte of a connection that starts with TLS
)

func serverTLS(cert *tls.Certificate) *tls.Config {
	takeTurn := func(hello *tls.ClientHelloInfo) error { return hello.Conn.(*pacedConn).takeTurn(hello.Context()) }
	return &tls.Config{
		MinVersion:             tls.VersionTLS12,
		NextProtos:             []string{alpn},
		SessionTicketsDisabled: true, // as in PostgreSQL; channel binding needs the certificate to be shown
		// The first hook runs before the key exchange, the second before the signature.
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, takeTurn(hello) },
		GetCertificate:     func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) { return cert, takeTurn(hello) },
	}
}

// encrypt runs the handshake. early is its start, if the client sent no SSLRequest.
func (a *attempt) encrypt(ctx context.Context, early []byte) error {
	paced := &pacedConn{Conn: a.conn, early: early, pace: a.gate.pace}
	conn := tls.Server(paced, a.policy.tls)
	if err := conn.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	if len(early) > 0 && conn.ConnectionState().NegotiatedProtocol != alpn {
		return errors.New("direct TLS connection without the protocol name " + alpn)
	}
	a.conn, a.origin.encrypted = conn, true
	return nil
}
