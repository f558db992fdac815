package dock

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

type workerFunc func() bool

func (f workerFunc) Work() bool { return f() }

func stay(c *Conn, work workerFunc) error { return c.Stay(work) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDock(t *testing.T) *Dock {
	d, err := New()
	must(t, err)
	t.Cleanup(d.Close)
	return d
}

// connect returns the two ends of a connection.
func connect(t *testing.T, d *Dock) (*Conn, net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	must(t, peer.SetDeadline(time.Now().Add(time.Minute)))
	tcp, err := listener.AcceptTCP()
	must(t, err)
	c := d.Wrap(tcp)
	t.Cleanup(func() {
		peer.Close()
		c.Close()
	})
	return c, peer
}

// echo copies c's input to it until its end, and leaves the dock for one read after every few.
func echo(c *Conn) error {
	buf := make([]byte, 100)
	for {
		reads := 0
		if err := stay(c, func() bool {
			for ; reads < 5; reads++ {
				n, err := c.Read(buf)
				if err != nil {
					return errors.Is(err, ErrNoInput)
				}
				_, _ = c.Write(buf[:n])
			}
			return false
		}); err != nil {
			return err
		}
		n, err := c.Read(buf)
		if err == nil {
			_, err = c.Write(buf[:n])
		}
		if err != nil {
			return err
		}
	}
}

func TestNoByteIsLostOrReorderedAcrossStays(t *testing.T) {
	d := newDock(t)
	var running sync.WaitGroup
	for size := 1; size < 300; size += 3 {
		c, peer := connect(t, d)
		running.Go(func() {
			if err := echo(c); !errors.Is(err, io.EOF) {
				t.Errorf("the echo ended with %v", err)
			}
		})
		running.Go(func() {
			defer peer.Close()
			sent, got := make([]byte, size), make([]byte, size)
			for range 100 {
				_, _ = rand.Read(sent)
				_, _ = peer.Write(sent)
				if _, err := io.ReadFull(peer, got); err != nil || !bytes.Equal(got, sent) {
					t.Errorf("%d bytes came back changed, or with %v", size, err)
					return
				}
			}
		})
	}
	running.Wait()
}

func TestTLSGoesOnAfterMissingInputAndTimeouts(t *testing.T) {
	c, peer := connect(t, newDock(t))
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certified.Certificate())
	server, client := tls.Server(c, certified.TLS), tls.Client(peer, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})
	go func() { _, _ = io.Copy(client, client) }()
	must(t, server.Handshake())

	got := make([]byte, 1)
	var once sync.Once
	must(t, stay(c, func() bool {
		_, err := server.Read(got)
		once.Do(func() { _, _ = server.Write([]byte{1}) })
		return errors.Is(err, ErrNoInput)
	}))
	if got[0] != 1 {
		t.Fatal("no echo while docked")
	}
	must(t, c.SetReadDeadline(time.Now()))
	if _, err := server.Read(got); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a late read gave %v", err)
	}
	must(t, c.SetReadDeadline(time.Time{}))
	_, _ = server.Write([]byte{2})
	if _, err := server.Read(got); err != nil || got[0] != 2 {
		t.Fatalf("after the timeout, a read gave %v and %v", got, err)
	}
}

func TestWriteThatWouldBlockEndsTheStayAndIsFinished(t *testing.T) {
	c, peer := connect(t, newDock(t))
	sent := make([]byte, 32<<20)
	_, _ = rand.Read(sent)
	written, stayed := make(chan struct{}), make(chan error)
	go func() {
		stayed <- stay(c, func() bool {
			_, _ = c.Write(sent[:len(sent)-1])
			_, _ = c.Write(sent[len(sent)-1:])
			close(written)
			return true
		})
	}()
	<-written
	got := make([]byte, len(sent))
	_, err := io.ReadFull(peer, got)
	must(t, errors.Join(err, <-stayed))
	if !bytes.Equal(got, sent) {
		t.Error("the peer got other bytes")
	}
}

func TestWhatEndsAStay(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(c *Conn, peer net.Conn) error
		then error
	}{
		"the peer closes": {func(_ *Conn, peer net.Conn) error { return peer.Close() }, io.EOF},
		"Close":           {func(c *Conn, _ net.Conn) error { return c.Close() }, os.ErrClosed},
		"a deadline":      {func(c *Conn, _ net.Conn) error { return c.SetReadDeadline(time.Now()) }, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			conn, peer := connect(t, newDock(t))
			var once sync.Once
			must(t, stay(conn, func() bool {
				once.Do(func() { go func() { _ = c.end(conn, peer) }() })
				return true
			}))
			if errors.Is(c.then, os.ErrDeadlineExceeded) {
				must(t, conn.SetReadDeadline(time.Now()))
			}
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, c.then) {
				t.Errorf("the next read gave %v", err)
			}
			if conn.Kick() {
				t.Error("still docked")
			}
		})
	}
}

func TestWorkFollowsEveryKickAndNeverOverlaps(t *testing.T) {
	const kickers, kicks = 8, 5000
	c, _ := connect(t, newDock(t))
	var given, inside atomic.Int32
	var once sync.Once
	must(t, stay(c, func() bool {
		defer inside.Add(-1)
		if inside.Add(1) > 1 {
			t.Error("work runs twice at once")
		}
		once.Do(func() {
			for range kickers {
				go func() {
					for range kicks {
						given.Add(1)
						c.Kick()
					}
				}()
			}
		})
		return given.Load() < kickers*kicks
	}))
}

func TestPanicReachesTheOwner(t *testing.T) {
	c, peer := connect(t, newDock(t))
	defer func() {
		if cause := fmt.Sprint(recover()); !strings.HasPrefix(cause, "bug") {
			t.Errorf("the owner met %s", cause)
		}
	}()
	go func() { _, _ = peer.Write([]byte{1}) }()
	_ = stay(c, func() bool {
		if n, _ := c.Read(make([]byte, 2)); n > 0 {
			panic("bug")
		}
		return true
	})
}

func TestEveryKickOfABurstIsServed(t *testing.T) {
	d := newDock(t)
	var served, stays sync.WaitGroup
	conns := make([]*Conn, 50)
	for i := range conns {
		c, _ := connect(t, d)
		conns[i], c.near = c, false
		served.Add(1)
		stays.Go(func() {
			_ = stay(c, func() bool {
				served.Done()
				return true
			})
		})
	}
	served.Wait()
	for range 3 {
		d.spreader.mu.Lock()
		d.spreader.line.allowance.take(burst, time.Since(d.spreader.began))
		d.spreader.mu.Unlock()
		served.Add(len(conns))
		for _, c := range conns {
			c.Kick()
		}
		served.Wait()
	}
	for _, c := range conns {
		c.Close()
	}
	stays.Wait()
}

// The loop that watches the sockets is held up in a worker, as it is by the runtime while all threads are busy.
func TestCrewWithABacklogHearsInput(t *testing.T) {
	d := newDock(t)
	var entered, stays sync.WaitGroup
	holding, heard := make(chan struct{}), make(chan struct{})
	dockOne := func(onInput func()) (*Conn, net.Conn) {
		c, peer := connect(t, d)
		entered.Add(1)
		enter := sync.OnceFunc(entered.Done)
		stays.Go(func() {
			_ = stay(c, func() bool {
				if n, _ := c.Read(make([]byte, 2)); n > 0 {
					onInput()
				}
				enter()
				return true
			})
		})
		return c, peer
	}
	holder, holders := dockOne(func() {
		close(holding)
		<-heard
	})
	hearer, hearers := dockOne(func() { close(heard) })
	conns := []*Conn{holder, hearer}
	for range 3 * backlog {
		c, _ := dockOne(nil)
		conns = append(conns, c)
	}
	entered.Wait()
	_, _ = holders.Write([]byte{0})
	<-holding
	_, _ = hearers.Write([]byte{0})
	for done := false; !done; {
		var kicked []*Conn
		for _, c := range conns[2:] {
			if c.mark() == resting {
				kicked = append(kicked, c)
			}
		}
		d.crew.add(kicked...)
		select {
		case <-heard:
			done = true
		case <-time.After(time.Millisecond):
		}
	}
	for _, c := range conns {
		c.Close()
	}
	stays.Wait()
}
