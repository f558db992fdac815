package auth

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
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

// pacedConn lets only a few handshakes compute at once, so that thousands of
// them do not queue for the CPU in front of connected clients. A turn lasts
// from the client's hello to our reply, and so never waits for the network.
type pacedConn struct {
	net.Conn
	early   []byte // read before the connection was known to be TLS
	turns   chan struct{}
	hasTurn bool
}

func (c *pacedConn) takeTurn(ctx context.Context) error {
	if c.hasTurn {
		return nil
	}
	select {
	case c.turns <- struct{}{}:
		c.hasTurn = true
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *pacedConn) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		<-c.turns
	}
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if len(c.early) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.early)
	c.early = c.early[n:]
	return n, nil
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

// encrypt runs the handshake. early is its start, if the client sent no SSLRequest.
func (a *attempt) encrypt(ctx context.Context, early []byte) error {
	paced := &pacedConn{Conn: a.conn, early: early, turns: a.gate.turns}
	defer paced.endTurn()
	conn := tls.Server(paced, a.policy.tls)
	if err := conn.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	if early != nil && conn.ConnectionState().NegotiatedProtocol != alpn {
		return errors.New("direct TLS connection without the protocol name " + alpn)
	}
	a.conn, a.origin.encrypted = conn, true
	return nil
}
