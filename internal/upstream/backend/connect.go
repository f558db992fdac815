package backend

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/transport"
)

const (
	readBuffer = 32 << 10 // holds the reply to a typical flush
	maxMessage = 1 << 30  // PostgreSQL's own limit
)

// connect opens a socket to h, and encrypts it if h says so.
func connect(ctx context.Context, of *atomic.Pointer[target], h host, directTLS bool, silence time.Duration) (*Conn, error) {
	raw, err := transport.Dial(ctx, h.network, h.address)
	if err != nil {
		return nil, err
	}
	c := &Conn{channel: channel{stream: raw, raw: raw, host: h, target: of, directTLS: directTLS}}
	c.Address = h.address
	if err = c.setSilence(silence, General); err == nil && h.tls != nil {
		err = c.within(ctx, c.encrypt)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	c.tail = transport.NewTail(c.stream)
	c.R = wire.NewReader(c.tail, readBuffer, maxMessage)
	return c, nil
}

// setSilence sets how long the server may leave packets unacknowledged.
func (c *Conn) setSilence(silence time.Duration, kind Kind) error {
	c.silence = silence
	return c.raw.KeepAlive(silence, kind == Own) // a check whose query was acknowledged has nothing to resend
}

func (c *Conn) encrypt() error {
	if !c.directTLS {
		if err := c.send(&pgproto3.SSLRequest{}); err != nil {
			return err
		}
		// Exactly one byte: nothing sent before the handshake may pass as encrypted.
		var answer [1]byte
		if _, err := io.ReadFull(c.raw, answer[:]); err != nil {
			return err
		}
		if answer[0] == 'N' && c.host.mayBePlain {
			return nil
		}
		if answer[0] != 'S' {
			return errors.New("server does not offer TLS")
		}
	}
	encrypted := tls.Client(c.raw, c.host.tls)
	if err := encrypted.Handshake(); err != nil {
		return fmt.Errorf("%w: %w", errHandshake, err)
	}
	if c.directTLS && encrypted.ConnectionState().NegotiatedProtocol == "" {
		return fmt.Errorf("%w: the server does not say that it is PostgreSQL, as sslnegotiation=direct requires", errHandshake)
	}
	c.stream = encrypted
	return nil
}

var errHandshake = errors.New("TLS handshake")

// isMismatch reports whether a handshake failed because the two sides do not agree, and was not merely cut off.
func isMismatch(err error) bool {
	_, broken := errors.AsType[syscall.Errno](err)
	return errors.Is(err, errHandshake) && !broken && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF)
}

// Cancel asks the server to cancel whatever c is running, and returns once the
// server has signalled the backend. It may be called from any goroutine.
func (c *Conn) Cancel(ctx context.Context) error {
	ctx, stop := context.WithTimeout(ctx, c.silence)
	defer stop()
	h := c.host
	if h.network != "unix" {
		h.address = c.raw.RemoteAddr().String() // the name may have moved to another server
	}
	for _, present := range c.target.Load().hosts { // the server may have its new certificates, or not yet
		if reread := h; present.address == c.host.address && h.tls != nil && present.tls != nil && present.tls != h.tls {
			if reread.tls = present.tls; c.cancelAt(ctx, reread) == nil {
				return nil
			}
		}
	}
	err := c.cancelAt(ctx, h)
	if err != nil && h.tls != nil {
		if h.tls = c.target.Load().renewal(c.host); h.tls != nil {
			err = c.cancelAt(ctx, h)
		}
	}
	if h.mayBePlain && isMismatch(err) { // as libpq's PQcancel always does
		h.tls = nil
		return c.cancelAt(ctx, h)
	}
	return err
}

func (c *Conn) cancelAt(ctx context.Context, h host) error {
	side, err := connect(ctx, c.target, h, c.directTLS, c.silence)
	if err != nil {
		return fmt.Errorf("connect to cancel: %w", err)
	}
	defer side.Close()
	return side.within(ctx, func() error {
		if err := side.send(&pgproto3.CancelRequest{ProcessID: c.PID, SecretKey: c.cancelKey}); err != nil {
			return err
		}
		// The server's only answer is to close.
		_, err := io.Copy(io.Discard, side.stream) // where the refusal of a client's certificate shows
		return err
	})
}
