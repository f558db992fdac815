package listener

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
	"github.com/pgcarpool/pgcarpool/internal/front/dock"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// hangUpTimeout bounds the delivery of a last message.
const hangUpTimeout = time.Second

// connection is an accepted socket, until end.
type connection struct {
	*Server
	raw     *dock.Conn
	unwatch func() bool
	entered func() // it may be repeated
}

// open runs on the accept loop, so it must not block.
func (s *Server) open(ctx context.Context, raw *dock.Conn) {
	if !s.sockets.take() {
		s.metrics.refused.WithLabelValues("sockets").Inc()
		_, _ = raw.Write(s.tooMany().Append(nil)) // fits in an empty socket's buffer
		raw.Close()
		return
	}
	s.entering.Add(1)
	c := &connection{Server: s, raw: raw, entered: sync.OnceFunc(func() { s.entering.Add(-1) })}
	c.unwatch = context.AfterFunc(ctx, func() { raw.Close() })
	s.running.Go(func() {
		var client *auth.Client
		if s.logins.Run(func() { client = c.admit(ctx) }) != nil || client == nil {
			c.end()
			return
		}
		// A new goroutine sheds the stack that TLS and SCRAM have grown.
		s.running.Go(func() {
			_ = s.sessions.Run(func() { c.serve(ctx, client) }) // the connection ends either way
			client.Leave()
			c.end()
		})
	})
}

func (c *connection) end() {
	c.entered()
	c.unwatch()
	c.raw.Close()
	c.sockets.give()
}

// admit returns nil if the connection has served its purpose, or was refused.
func (c *connection) admit(ctx context.Context) *auth.Client {
	client, request, err := c.handlers.Admit(ctx, c.raw, c.cfg.Load().DrainDelay > 0)
	if err != nil {
		c.sendOff() // Admit has told the client and the log
		return nil
	}
	if request != nil {
		c.handlers.Cancel(ctx, cancel.Key{PID: request.PID, Secret: request.Secret})
		// libpq reports a failure unless TLS ends in order, and the firewall rule for HAProxy drops what travels with the close.
		if half, ok := request.Conn.(interface{ CloseWrite() error }); ok && half.CloseWrite() == nil {
			c.sendOff()
		}
	}
	return client
}

func (c *connection) serve(ctx context.Context, client *auth.Client) {
	switch {
	case client.Console:
		c.entered()
		c.handlers.Console(ctx, client)
		c.hangUp()
	case c.closed.Load():
		client.Unsent = client.UnsentBeforeOk() // libpq tries its next host only after a 57P03 that comes first
		c.refuse(client, "draining", wire.Fatalf("57P03", "pgcarpool is shutting down"))
	case !c.clients.take():
		c.refuse(client, "max_clients", c.tooMany())
	default:
		defer c.clients.give()
		c.entered()
		// From here on, the death of this process must reach the client as a
		// reset. Some drivers take an orderly close to mean that their insert
		// was never read, and send it again. But after a reset, postgres.js 3
		// can confirm a statement that it never sent.
		_ = c.raw.ResetOnClose(!client.PostgresJS)
		if client.Replication == backend.NoReplication {
			c.handlers.Session(ctx, client)
		} else if c.handlers.Replication(ctx, client) {
			_ = c.raw.ResetOnClose(false)
			c.hangUp()
		}
	}
}

func (s *Server) tooMany() *wire.Error {
	return wire.Fatalf("53300", "sorry, too many clients already: this pgcarpool node takes %d (max-clients)", s.clients.limit.Load())
}

func (c *connection) refuse(client *auth.Client, reason string, refusal *wire.Error) {
	c.metrics.refused.WithLabelValues(reason).Inc()
	c.raw.SetDeadline(time.Now().Add(hangUpTimeout))
	_, _ = client.Conn.Write(refusal.Append(client.Unsent)) // the client may have gone
	c.sendOff()
}

// sendOff lets a refused client close first. The firewall rule for HAProxy drops a message that travels with the close.
func (c *connection) sendOff() {
	c.raw.SetDeadline(time.Now().Add(hangUpTimeout))
	_, _ = io.Copy(io.Discard, c.raw)
	c.hangUp()
}

// hangUp waits for the client to close. Closing first, with input unread, would
// reset the connection and could discard the last message sent.
func (c *connection) hangUp() {
	c.raw.SetDeadline(time.Now().Add(hangUpTimeout))
	if c.raw.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, c.raw)
	}
}
