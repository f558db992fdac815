package backend

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"pgcarpool/internal/socket"
	"pgcarpool/internal/wire"
)

// Conn is one backend. One goroutine may read while another writes; Cancel,
// SetDeadline and Close may be called from any.
type Conn struct {
	R     *wire.Reader
	Local any // the user's own state

	Version    int    // server_version_num
	PID        uint32 // the server's process
	Generation uint64 // of the primary
	Method     Method // how the login was authenticated
	Role       string // the login role's OID
	Defaults   string // changes when ALTER ROLE or ALTER DATABASE changes what a login starts with

	stream    net.Conn // raw, or TLS over it
	raw       link
	probe     *probe
	host      host
	directTLS bool
	silence   time.Duration
	server    identity
	cancelKey []byte

	params   []Param
	settings Settings
	custom   []string // every custom setting that it ever had
	limited  bool     // its transaction_timeout is ours, and no Settings change it

	broken      atomic.Bool
	hasDeadline atomic.Bool
}

// link is a TCP or Unix connection.
type link interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// quick is a link that is read and written as a socket.Stream.
type quick struct {
	link
	io *socket.Stream
}

func (q quick) Read(p []byte) (int, error)  { return q.io.Read(p) }
func (q quick) Write(p []byte) (int, error) { return q.io.Write(p) }

// Param is the content of a ParameterStatus.
type Param struct{ Name, Value string }

// Write sends all of p.
func (c *Conn) Write(p []byte) error {
	_, err := c.stream.Write(p)
	if err != nil {
		c.broken.Store(true)
	}
	return err
}

// Next is R.Next, but it also records ParameterStatus.
func (c *Conn) Next() (typ byte, body []byte, err error) {
	typ, body, err = c.R.Next()
	if typ == wire.MsgParameterStatus && err == nil {
		c.record(body)
	}
	return typ, body, err
}

func (c *Conn) record(body []byte) {
	name, value, err := wire.DecodeParameterStatus(body)
	if err != nil {
		c.broken.Store(true)
		return
	}
	for i := range c.params {
		if c.params[i].Name == string(name) {
			c.params[i].Value = string(value)
			return
		}
	}
	c.params = append(c.params, Param{string(name), string(value)})
}

// Param returns the value that the server last reported under a name, in the server's spelling.
func (c *Conn) Param(name string) string { return FindParam(c.params, name) }

// Params returns all reported values, in the order of their first report.
func (c *Conn) Params() []Param { return slices.Clone(c.params) }

// FindParam returns the value of a name, or "".
func FindParam(params []Param, name string) string {
	for _, p := range params {
		if p.Name == name {
			return p.Value
		}
	}
	return ""
}

// SetDeadline bounds reads and writes. The zero time removes the bound.
func (c *Conn) SetDeadline(t time.Time) error {
	c.hasDeadline.Store(!t.IsZero())
	return c.raw.SetDeadline(t)
}

// within runs an exchange. If ctx ends first, it closes c.
func (c *Conn) within(ctx context.Context, exchange func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, c.Close)
	err := exchange()
	if !stop() {
		c.Close()
		return ctx.Err()
	}
	return err
}

// Recycle prepares c for its next user, and reports whether it is fit for one.
func (c *Conn) Recycle() bool {
	if c.broken.Load() || len(c.R.Buffered()) > 0 {
		return false
	}
	c.R.Shrink(1 << 20)
	return !c.hasDeadline.Load() || c.SetDeadline(time.Time{}) == nil
}

// Alive reports whether an idle backend is still there, at the cost of one
// system call. An idle backend speaks only to say that it is ending.
func (c *Conn) Alive() bool { return c.probe.quiet() }

// Close drops the connection at once, which interrupts reads and writes.
func (c *Conn) Close() {
	c.broken.Store(true)
	_ = c.raw.Close() // fails only if it is closed already
}

// exitWait bounds the wait for a server process to end. A busy one notices
// within client_connection_check_interval.
const exitWait = 1500 * time.Millisecond

// Hangup closes c and waits briefly for its process to end, so that a
// successor does not find its place in max_connections still taken. It sends
// no byte, which could complete a half-sent message.
func (c *Conn) Hangup() {
	defer c.Close()
	if c.raw.CloseWrite() == nil && c.SetDeadline(time.Now().Add(exitWait)) == nil {
		_, _ = io.Copy(io.Discard, c.raw) // however it ends, the wait is over
	}
}

// Quit is Hangup for an idle backend, which is first told to end.
func (c *Conn) Quit() {
	if c.SetDeadline(time.Now().Add(exitWait)) == nil {
		_ = c.Write(wire.AppendEmpty(nil, wire.MsgTerminate)) // it may be gone already
	}
	c.Hangup()
}
