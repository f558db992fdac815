package access

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	version30  = 3 << 16
	tlsRequest = 1234<<16 | 5679
	gssRequest = 1234<<16 | 5680
)

// raw is a connection that has not logged in.
type raw struct {
	t        testing.TB
	conn     net.Conn
	frontend *pgproto3.Frontend
}

func dialRaw(t testing.TB, addr string) *raw { return dialRawFrom(t, "127.0.0.1", addr) }

func dialRawFrom(t testing.TB, source, addr string) *raw {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}
	conn, err := dialer.Dial("tcp", addr)
	harness.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(harness.Patience))
	return &raw{t, conn, pgproto3.NewFrontend(conn, conn)}
}

func packet(code uint32, body string) []byte {
	p := binary.BigEndian.AppendUint32(nil, uint32(8+len(body)))
	return append(binary.BigEndian.AppendUint32(p, code), body...)
}

func startupPacket(version uint32, pairs ...string) []byte {
	return packet(version, strings.Join(append(pairs, "", ""), "\x00"))
}

func (r *raw) write(p []byte) *raw {
	r.t.Helper()
	_, err := r.conn.Write(p)
	harness.Must(r.t, err)
	return r
}

func (r *raw) startup(version uint32, pairs ...string) *raw {
	return r.write(startupPacket(version, pairs...))
}

// answer returns the one byte that answers a request for encryption.
func (r *raw) answer() string {
	var b [1]byte
	_, err := io.ReadFull(r.conn, b[:])
	harness.Must(r.t, err)
	return string(b[:])
}

// next returns the next message's name, or an error's code, or "closed".
func (r *raw) next() string {
	message, err := r.frontend.Receive()
	switch m := message.(type) {
	case nil:
		if strings.Contains(err.Error(), "timeout") {
			return "silent"
		}
		return "closed"
	case *pgproto3.ErrorResponse:
		return m.Code
	case *pgproto3.NegotiateProtocolVersion:
		return fmt.Sprint("offer of ", m.NewestMinorProtocol&0xffff, m.UnrecognizedOptions)
	case *pgproto3.BackendKeyData:
		return fmt.Sprint("long key: ", len(m.SecretKey) > 4)
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3.")
}

// greeting returns all that is said up to ReadyForQuery or the end, but for ParameterStatus.
func (r *raw) greeting() string {
	var said []string
	for {
		switch m := r.next(); m {
		case "ParameterStatus":
		case "ReadyForQuery", "closed", "silent":
			return strings.Join(append(said, m), ", ")
		default:
			said = append(said, m)
		}
	}
}

func TestProtocolNegotiation(t *testing.T) {
	t.Parallel()
	pg := harness.Newest(t)
	proxy := harness.StartProxy(t, pg.URL)
	const old, long = "AuthenticationOk, long key: false, ReadyForQuery", "AuthenticationOk, long key: true, ReadyForQuery"
	for _, c := range []struct {
		version uint32
		extra   []string
		want    string
	}{
		{version30, nil, old},
		{version30 + 2, nil, long},
		{version30 + 9999, nil, "offer of 2 [], " + long},
		{version30, []string{"_pq_.future", "on"}, "offer of 0 [_pq_.future], " + old},
		{4 << 16, nil, "0A000, closed"},
		{version30, []string{"replication", "false"}, old},
	} {
		pairs := append([]string{"user", "postgres"}, c.extra...)
		what := fmt.Sprintf("version %x with %v", c.version, c.extra)
		expect(t, what, dialRaw(t, proxy.Addr).startup(c.version, pairs...).greeting(), c.want)
		if pg.Install.Major >= 18 {
			expect(t, what+", directly", dialRaw(t, pg.Addr).startup(c.version, pairs...).greeting(), c.want)
		}
	}

	c := dialRaw(t, proxy.Addr)
	expect(t, "GSS", c.write(packet(gssRequest, "")).answer(), "N")
	expect(t, "TLS", c.write(packet(tlsRequest, "")).answer(), "N")
	c.write(wire.AppendQuery(startupPacket(version30, "user", "postgres"), "SELECT 1"))
	expect(t, "after both refusals", c.greeting(), old)
	expect(t, "a query sent with the login", c.greeting(), "RowDescription, DataRow, CommandComplete, ReadyForQuery")
}

func TestBadLoginsAreRefusedClearly(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL)
	login := startupPacket(version30, "user", "app", "database", "postgres")
	respond := func(body string) []byte { return wire.Append(nil, wire.MsgPassword, []byte(body)) }
	for name, c := range map[string]struct {
		startup, response []byte
		want              string
	}{
		"huge startup":     {startup: []byte{0x7f, 0xff, 0xff, 0xff}, want: "closed"},
		"short startup":    {startup: []byte{0, 0, 0, 3}, want: "closed"},
		"HTTP":             {startup: []byte("GET "), want: "closed"},
		"no terminator":    {startup: packet(version30, "user\x00app"), want: "08P01"},
		"no user":          {startup: startupPacket(version30, "database", "postgres"), want: "28000"},
		"replication":      {startup: startupPacket(version30, "user", "postgres", "replication", "maybe"), want: "22023"},
		"empty cancel":     {startup: packet(1234<<16|5678, ""), want: "closed"},
		"huge response":    {login, []byte{'p', 0x7f, 0xff, 0xff, 0xff}, "08P01"},
		"negative length":  {login, []byte{'p', 0, 0, 0, 0}, "08P01"},
		"query too early":  {login, wire.AppendEmpty(nil, wire.MsgQuery), "08P01"},
		"empty response":   {login, respond(""), "08P01"},
		"other mechanism":  {login, respond("PLAIN\x00\x00\x00\x00\x09n,,n=,r=x"), "08P01"},
		"binding, no TLS":  {login, respond("SCRAM-SHA-256-PLUS\x00\x00\x00\x00\x1ep=tls-server-end-point,,n=,r=x"), "08P01"},
		"name is not text": {startupPacket(version30, "user", "\xff\xfe"), respond(""), "08P01"},
	} {
		client := dialRaw(t, proxy.Addr).write(c.startup)
		if c.response != nil {
			expect(t, name, client.next(), "AuthenticationSASL")
			client.write(c.response)
		}
		expect(t, name, client.next(), c.want)
		expect(t, name, client.next(), "closed")
	}
	expectLogin(t, "afterwards", s.app.Via(proxy.Addr), "ok")
}

func TestLoginTimeout(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, "--login-timeout", "3s")
	admitted := s.app.Via(proxy.Addr).Dial(t)
	mute, stalled := dialRaw(t, proxy.Addr), dialRaw(t, proxy.Addr).startup(version30, "user", "app")
	expect(t, "a client that says nothing", mute.greeting(), "57014, closed")
	expect(t, "a client that gives no password", stalled.greeting(), "AuthenticationSASL, 57014, closed")
	expect(t, "a client that got in before them", value(admitted, insert), "app")
}
