package listener

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
)

const patience = time.Minute

// In these tests a client's login is one byte.
const (
	asSession = 's'
	asConsole = 'c'
	asCancel  = 'x'
	asBug     = '!'
)

type fakeNode struct{ *Server }

// start runs a server whose sessions echo until they read 'q'.
func start(t *testing.T, cfg Config) *fakeNode {
	t.Helper()
	n := new(fakeNode)
	cfg.Listen = Addresses{"127.0.0.1:0"}
	var err error
	n.Server, err = New(cfg, 8, Handlers{
		Admit:   admit,
		Cancel:  func(context.Context, cancel.Key) {},
		Console: func(_ context.Context, c *auth.Client) { echo(c.Conn) },
		Session: func(_ context.Context, c *auth.Client) { echo(c.Conn) },
		Drain:   n.drain,
	}, prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	listeners, err := cfg.Listen.Bind()
	if err != nil {
		t.Fatal(err)
	}
	n.Accept(listeners)
	t.Cleanup(n.Close)
	return n
}

func admit(_ context.Context, conn net.Conn, _ bool) (*auth.Client, *auth.CancelRequest, error) {
	var login [1]byte
	if _, err := conn.Read(login[:]); err != nil {
		return nil, nil, err
	}
	client := &auth.Client{Conn: conn, Raw: conn}
	switch login[0] {
	case asCancel:
		return nil, &auth.CancelRequest{Conn: conn}, nil
	case asConsole:
		client.Console = true
	case asBug:
		panic("a bug")
	}
	return client, nil, nil
}

func echo(conn net.Conn) {
	for b := make([]byte, 1); ; {
		if _, err := conn.Read(b); err != nil || b[0] == 'q' {
			return
		}
		if _, err := conn.Write(b); err != nil {
			return
		}
	}
}

func (n *fakeNode) drain(ctx context.Context) error {
	for n.clients.used.Load() > 0 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Millisecond):
		}
	}
	return nil
}

func (n *fakeNode) dial(t *testing.T, first ...byte) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", n.Addrs()[0])
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	if _, err := conn.Write(first); err != nil {
		t.Fatal(err)
	}
	return conn
}

func wantEcho(t *testing.T, conn net.Conn) {
	t.Helper()
	b := []byte{'.'}
	_, err := conn.Write(b)
	if err == nil {
		_, err = conn.Read(b)
	}
	if err != nil || b[0] != '.' {
		t.Fatalf("not served: read %q, error %v", b, err)
	}
}

// wantLast reads up to an orderly close.
func wantLast(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	got, err := io.ReadAll(conn)
	if err != nil || !strings.Contains(string(got), text) {
		t.Fatalf("got %q and error %v, want %q and an orderly close", got, err, text)
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

func TestFullNodeStillTakesConsolesAndCancels(t *testing.T) {
	n := start(t, Config{MaxClients: 1})
	first := n.dial(t, asSession)
	wantEcho(t, first)

	wantLast(t, n.dial(t, asSession, '.'), "53300") // the unread byte must not cause a reset
	wantEcho(t, n.dial(t, asConsole))
	wantLast(t, n.dial(t, asCancel), "")

	n.Reload(Config{MaxClients: 3}, 2)
	wantEcho(t, n.dial(t, asSession))
	first.Close()
	eventually(t, "the place is free", func() bool { return n.clients.used.Load() == 1 })
	wantEcho(t, n.dial(t, asSession))
}

func TestLoweredLimitLeavesRoomForAConsole(t *testing.T) {
	n := start(t, Config{MaxClients: 2 * spareSockets})
	for range spareSockets + 1 {
		wantEcho(t, n.dial(t, asSession))
	}
	n.Reload(Config{MaxClients: 1}, 2)
	wantEcho(t, n.dial(t, asConsole))
}

// closeRecorder stands for a TLS layer.
type closeRecorder struct {
	net.Conn
	events *[]string
}

func (c closeRecorder) CloseWrite() error {
	*c.events = append(*c.events, "closed")
	return net.ErrClosed // there is no socket to wait on
}

func TestCancelRequestIsDeliveredAndThenClosedThroughItsTLS(t *testing.T) {
	var events []string
	c := connection{Server: &Server{handlers: Handlers{
		Admit: func(context.Context, net.Conn, bool) (*auth.Client, *auth.CancelRequest, error) {
			return nil, &auth.CancelRequest{Conn: closeRecorder{events: &events}}, nil
		},
		Cancel: func(context.Context, cancel.Key) { events = append(events, "delivered") },
	}}}
	c.cfg.Store(&Config{})
	c.admit(t.Context())
	if got := strings.Join(events, ", "); got != "delivered, closed" {
		t.Errorf("the request was %s", got)
	}
}

func TestSilentSocketsAreBounded(t *testing.T) {
	n := start(t, Config{MaxClients: 1})
	for range 1 + spareSockets {
		n.dial(t)
	}
	wantLast(t, n.dial(t), "53300")
}

func TestSessionEndsWithAReset(t *testing.T) {
	n := start(t, Config{MaxClients: 1})
	if _, err := io.ReadAll(n.dial(t, asSession, 'q')); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("got %v, want a reset", err)
	}
}

func TestPanicCostsOneConnection(t *testing.T) {
	n := start(t, Config{MaxClients: 1})
	bystander := n.dial(t, asSession)
	wantLast(t, n.dial(t, asBug), "")
	wantEcho(t, bystander)
}

func TestDrainWaitsForSessionsAndRefusesLateLogins(t *testing.T) {
	n := start(t, Config{MaxClients: 5, DrainTimeout: patience})
	late, busy := n.dial(t), n.dial(t, asSession)
	wantEcho(t, busy)
	drained := make(chan error)
	go func() { drained <- n.Drain(t.Context()) }()
	eventually(t, "the drain starts", n.closed.Load)

	if _, err := late.Write([]byte{asSession}); err != nil {
		t.Fatal(err)
	}
	wantLast(t, late, "57P03")
	wantEcho(t, busy)
	busy.Close()
	if err := <-drained; err != nil {
		t.Fatal(err)
	}
}

func TestDrainDelayServesWhileNotReady(t *testing.T) {
	n := start(t, Config{MaxClients: 5, DrainDelay: time.Hour, DrainTimeout: time.Hour})
	ctx, cut := context.WithCancelCause(t.Context())
	drained := make(chan error)
	go func() { drained <- n.Drain(ctx) }()
	eventually(t, "the node is not ready", func() bool { return n.Ready() != nil })
	wantEcho(t, n.dial(t, asSession))

	impatience := errors.New("impatience")
	cut(impatience)
	if err := <-drained; !errors.Is(err, impatience) {
		t.Fatalf("got %v, want the cause of the cut", err)
	}
}

func TestDrainTimesOut(t *testing.T) {
	n := start(t, Config{MaxClients: 1, DrainTimeout: time.Millisecond})
	wantEcho(t, n.dial(t, asSession))
	if err := n.Drain(t.Context()); err == nil || !strings.Contains(err.Error(), "drain-timeout") {
		t.Fatalf("got %v, want an error that names drain-timeout", err)
	}
}
