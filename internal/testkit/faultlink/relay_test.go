package faultlink

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

const patience = 30 * time.Second

func message(typ byte, body string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{typ}, uint32(4+len(body))), body...)
}

func packet(code uint32) []byte { return binary.BigEndian.AppendUint32([]byte{0, 0, 0, 8}, code) }

func join(parts ...[]byte) []byte { return bytes.Join(parts, nil) }

// peers are the two ends of one link.
type peers struct {
	*testing.T
	relay          *Relay
	client, server net.Conn
}

func (p peers) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func dial(t *testing.T) peers {
	p := peers{T: t}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	p.must(err)
	defer listener.Close()
	p.relay, err = Start(listener.Addr().String())
	p.must(err)
	t.Cleanup(p.relay.Close)
	p.client, err = net.Dial("tcp", p.relay.Addr())
	p.must(err)
	p.server, err = listener.Accept()
	p.must(err)
	for _, conn := range []net.Conn{p.client, p.server} {
		p.must(conn.SetDeadline(time.Now().Add(patience)))
		t.Cleanup(func() { conn.Close() })
	}
	return p
}

func login(t *testing.T) peers {
	p := dial(t)
	p.pass(p.client, p.server, packet(sslRequest))
	p.pass(p.server, p.client, []byte("N"))
	p.pass(p.client, p.server, packet(3<<16))
	p.pass(p.server, p.client, join(
		message('S', "application_name\x00"+FlushApplication+"\x00"),
		message('K', "\x00\x00\x00\x07key!"), message('Z', "I")))
	return p
}

func (p peers) send(from net.Conn, data []byte) { go func() { _, _ = from.Write(data) }() }

func (p peers) expect(at net.Conn, want []byte) {
	p.Helper()
	got := make([]byte, len(want))
	_, err := io.ReadFull(at, got)
	p.must(err)
	if !bytes.Equal(got, want) {
		p.Fatalf("got %.80q, want %.80q", got, want)
	}
}

func (p peers) pass(from, to net.Conn, data []byte) {
	p.Helper()
	p.send(from, data)
	p.expect(to, data)
}

func (p peers) expectError(at net.Conn, want error) {
	p.Helper()
	if n, err := at.Read(make([]byte, 1)); !errors.Is(err, want) {
		p.Fatalf("read %d bytes and %v, want %v", n, err, want)
	}
}

func (p peers) expectSilence(at net.Conn) {
	p.Helper()
	p.must(at.SetDeadline(time.Now().Add(50 * time.Millisecond)))
	p.expectError(at, os.ErrDeadlineExceeded)
	p.must(at.SetDeadline(time.Now().Add(patience)))
}

var (
	bind, execute, syncMessage = message('B', "rows"), message('E', "portal"), message('S', "")
	flush                      = join(bind, execute, syncMessage)
)

func isExecute(m Message) bool { return m.Is(ToServer, 'E') }

func TestDescribesLinkAndCarriesLargeMessages(t *testing.T) {
	p := login(t)
	p.pass(p.client, p.server, join(message('B', string(make([]byte, 5<<20))), syncMessage))
	if l := p.relay.Links()[0]; !l.IsFlush() || l.PID() != 7 || !l.Busy() {
		t.Errorf("application %q, PID %d, busy %v", l.Application(), l.PID(), l.Busy())
	}
}

func TestEncryptedLinkIsOpaque(t *testing.T) {
	p := dial(t)
	p.pass(p.client, p.server, packet(sslRequest))
	p.pass(p.server, p.client, []byte("S"))
	p.pass(p.client, p.server, []byte("\x16 no framing"))
}

func TestFaultsAtABoundary(t *testing.T) {
	for name, c := range map[string]struct {
		action Action
		want   []byte
		end    error
	}{
		"cut before": {Action{Send: Nothing, Then: Cut}, bind, io.EOF},
		"cut inside": {Action{Send: Half, Then: Cut}, join(bind, execute[:len(execute)/2]), io.EOF},
		"cut after":  {Action{Then: Cut}, join(bind, execute), io.EOF},
		"reset":      {Action{Send: Nothing, Then: Reset}, bind, syscall.ECONNRESET},
		"drop":       {Action{Send: Nothing}, join(bind, syncMessage), nil},
	} {
		t.Run(name, func(t *testing.T) {
			p := login(t)
			rule, _ := Once(isExecute, c.action)
			p.relay.SetRule(rule)
			p.send(p.client, flush)
			p.expect(p.server, c.want)
			if c.end != nil {
				p.expectError(p.server, c.end)
				p.expectError(p.client, c.end)
			}
		})
	}
}

func TestFrozenLinkLosesNothing(t *testing.T) {
	p := login(t)
	rule, hit := Once(isExecute, Action{Send: Nothing, Then: Freeze})
	p.relay.SetRule(rule)
	p.send(p.client, flush)
	p.expect(p.server, bind)
	p.expectSilence(p.server)
	(<-hit).Resume()
	p.expect(p.server, join(execute, syncMessage))
}

func TestLoseCommitReplySparesOtherStatements(t *testing.T) {
	p := login(t)
	rule, _ := LoseCommitReply()
	p.relay.SetRule(rule)
	inserted, ready := message('C', "INSERT 0 1\x00"), message('Z', "I")
	p.pass(p.server, p.client, join(message('C', "SELECT 1\x00"), ready, inserted, message('E', "\x00"), ready))
	p.send(p.server, join(inserted, ready))
	p.expect(p.client, inserted)
	p.expectError(p.client, io.EOF)
}

func TestBlackHoleHeals(t *testing.T) {
	p := login(t)
	p.must(p.relay.SetLoss(1))
	p.send(p.client, flush)
	p.expectSilence(p.server)
	if conn, err := net.DialTimeout("tcp", p.relay.Addr(), 50*time.Millisecond); err == nil {
		conn.Close()
		t.Error("connected through a black hole")
	}
	p.must(p.relay.SetLoss(0))
	p.expect(p.server, flush)
}

func TestDelayKeepsOrderWhenLifted(t *testing.T) {
	p := login(t)
	const delay = 30 * time.Millisecond
	p.relay.SetDelay(delay)
	p.relay.SetRule(func(m Message) Action {
		if isExecute(m) {
			return Action{Stall: 1} // sends the Bind on its own
		}
		if m.Type == 'S' {
			p.relay.SetDelay(0)
		}
		return Action{}
	})
	start := time.Now()
	p.pass(p.client, p.server, flush)
	if took := time.Since(start); took < delay {
		t.Errorf("arrived after %v, want at least %v", took, delay)
	}
}

func TestStallsOneFlushInN(t *testing.T) {
	p := login(t)
	stalls := make(chan struct{}, 9)
	p.relay.SetRule(StallFlushes(3, time.Millisecond, func(Message) { stalls <- struct{}{} }))
	p.pass(p.client, p.server, bytes.Repeat(join(bind, execute, flush), 9))
	if len(stalls) != 3 {
		t.Errorf("stalled %d of 9 flushes, want 3", len(stalls))
	}
}
