package faultlink

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"regexp"
	"sync"
	"sync/atomic"
	"time"
)

// Link is one relayed connection. Its methods may be called from any goroutine.
type Link struct {
	relay          *Relay
	client, server *net.TCPConn
	ctx            context.Context // ends when both sockets are closed
	cancel         context.CancelFunc

	cut         [2]atomic.Bool                // by Direction: what is read is discarded
	frozen      atomic.Pointer[chan struct{}] // closed by Resume; nil while running
	application atomic.Value                  // a string
	pid         atomic.Uint32
	busy        atomic.Bool
	inserted    atomic.Bool
	// A flush has prepared a call of a function, and the exchange under way runs one.
	hasCall, calling atomic.Bool
}

func newLink(r *Relay, client, server *net.TCPConn) *Link {
	l := &Link{relay: r, client: client, server: server}
	l.ctx, l.cancel = context.WithCancel(r.ctx)
	return l
}

// Application returns the application_name that the server last reported.
func (l *Link) Application() string {
	name, _ := l.application.Load().(string)
	return name
}

// IsFlush reports whether the link leads to a flush backend.
func (l *Link) IsFlush() bool { return l.Application() == FlushApplication }

// PID returns the server's process ID, or 0 before it has been sent.
func (l *Link) PID() uint32 { return l.pid.Load() }

// Busy reports whether a Bind or Query has been seen since the last ReadyForQuery.
func (l *Link) Busy() bool { return l.busy.Load() }

// Inserted reports whether the exchange under way has completed an INSERT, a COPY or a flush's UPDATE or DELETE,
// and has met no error since.
func (l *Link) Inserted() bool { return l.inserted.Load() }

// Cut shows both peers an orderly close and discards what they send afterwards.
func (l *Link) Cut() {
	l.cut[ToServer].Store(true)
	l.cut[ToClient].Store(true)
	_ = l.client.CloseWrite()
	_ = l.server.CloseWrite()
	l.Resume()
}

// Reset closes both sockets with a TCP reset.
func (l *Link) Reset() {
	l.cut[ToServer].Store(true)
	l.cut[ToClient].Store(true)
	abort(l.client)
	abort(l.server)
	l.cancel()
}

// Freeze stops forwarding in both directions until Resume. Each peer sees what a
// paused process shows: a live socket that stops reading and never closes.
func (l *Link) Freeze() {
	resumed := make(chan struct{})
	l.frozen.CompareAndSwap(nil, &resumed)
}

// Blackhole is Freeze, but no packet of either peer is acknowledged any more.
func (l *Link) Blackhole() error {
	l.Freeze()
	// If the filter dropped the acknowledgment of our last write, we would go on
	// retransmitting it, and the peer would take that for a sign of life.
	const longestDelayedAck = 250 * time.Millisecond
	l.sleep(longestDelayedAck)
	return l.SetLoss(1)
}

// Frozen reports whether Freeze has taken effect. A rule is asked before that.
func (l *Link) Frozen() bool { return l.frozen.Load() != nil }

// Resume undoes Freeze. To undo Blackhole, call SetLoss(0) as well.
func (l *Link) Resume() {
	if resumed := l.frozen.Swap(nil); resumed != nil {
		close(*resumed)
	}
}

// SetLoss is Relay.SetLoss for this link alone.
func (l *Link) SetLoss(share float64) error {
	return errors.Join(dropPackets(l.client, share), dropPackets(l.server, share))
}

func (l *Link) awaitResume() {
	if resumed := l.frozen.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-l.ctx.Done():
		}
	}
}

func (l *Link) sleep(d time.Duration) {
	switch {
	case d <= 0:
	case d < 2*time.Millisecond:
		nap(d)
	default:
		select {
		case <-time.After(d):
		case <-l.ctx.Done():
		}
	}
}

// observe keeps the link's description current. It runs before the Rule.
func (l *Link) observe(m Message) {
	if m.Dir == ToServer {
		if m.Type == 'B' || m.Type == 'Q' {
			l.busy.Store(true)
		}
		l.observeCall(m)
		return
	}
	if m.Index == 0 || m.Type == 'E' {
		l.inserted.Store(false)
	}
	switch {
	case m.Type == 'Z':
		l.busy.Store(false)
	case m.Type == 'C' && (bytes.HasPrefix(m.Body, []byte("INSERT ")) || bytes.HasPrefix(m.Body, []byte("COPY "))):
		l.inserted.Store(true)
	case m.Type == 'C' && (bytes.HasPrefix(m.Body, []byte("UPDATE ")) || bytes.HasPrefix(m.Body, []byte("DELETE "))) && l.IsFlush():
		l.inserted.Store(true)
	case m.Type == 'K' && len(m.Body) >= 4:
		l.pid.Store(binary.BigEndian.Uint32(m.Body))
	case m.Type == 'C' && l.calling.Load():
		l.inserted.Store(true)
	case m.Type == 'S':
		if value, ok := bytes.CutPrefix(m.Body, []byte("application_name\x00")); ok {
			l.application.Store(string(bytes.TrimSuffix(value, []byte{0})))
		}
	}
}

// parsesCall matches the Parse of a call, by itself or inside the query that also returns what it drew.
var parsesCall = regexp.MustCompile(`\x00SELECT ("|called\.)`)

// observeCall lets a merged call count as an insert. Its tag is like those of a flush's own statements, but only a
// row's Bind has the row's place, which is a float8 and begins at zero.
func (l *Link) observeCall(m Message) {
	if m.Index == 0 {
		l.calling.Store(false)
	}
	if m.Type == 'P' && l.IsFlush() && parsesCall.Match(m.Body) {
		l.hasCall.Store(true)
	} else if m.Type == 'B' && l.hasCall.Load() && bytes.Contains(m.Body, []byte{3: 8, 11: 0}) {
		l.calling.Store(true)
	}
}

func (l *Link) run() {
	defer l.cancel()
	context.AfterFunc(l.ctx, func() {
		_ = l.client.Close()
		_ = l.server.Close()
	})
	fromClient := bufio.NewReader(l.client)
	framed, err := l.negotiate(fromClient)
	if err != nil {
		return
	}
	var pumps sync.WaitGroup
	pumps.Go(func() { newPump(l, ToServer, l.server).run(fromClient, framed) })
	pumps.Go(func() { newPump(l, ToClient, l.client).run(l.server, framed) })
	pumps.Wait()
}

const (
	tlsHandshake  = 0x16
	sslRequest    = 80877103
	gssencRequest = 80877104
)

// negotiate forwards the untyped packets that open a connection, and reports
// whether plain typed messages follow them.
func (l *Link) negotiate(fromClient *bufio.Reader) (framed bool, err error) {
	for {
		head, err := fromClient.Peek(8)
		if err != nil || head[0] == tlsHandshake {
			return false, err
		}
		size, code := binary.BigEndian.Uint32(head), binary.BigEndian.Uint32(head[4:])
		if _, err := io.CopyN(l.server, fromClient, int64(size)); err != nil {
			return false, err
		}
		if code != sslRequest && code != gssencRequest {
			return true, nil
		}
		var answer bytes.Buffer
		if _, err := io.CopyN(io.MultiWriter(&answer, l.client), l.server, 1); err != nil || answer.String() != "N" {
			return false, err
		}
	}
}
