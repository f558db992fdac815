package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func pair(t *testing.T) (near, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)); err == nil {
		far, err = listener.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		near.Close()
		far.Close()
	})
	return near, far
}

// The writer outruns the reader, so that small writes meet a full socket too.
func TestWritesOfAnySizeArriveWholeAndThenTheEnd(t *testing.T) {
	near, far := pair(t)
	_ = near.SetWriteBuffer(32 << 10)
	sent := make([]byte, 8<<20)
	_, _ = rand.Read(sent)
	go func() {
		defer near.Close()
		s := NewStream(near)
		for rest, size := sent, 2*bulk; len(rest) > 0; size = (size + 7) % (2 << 10) {
			n, err := s.Write(rest[:min(size, len(rest))])
			if err != nil || n != min(size, len(rest)) {
				t.Errorf("a write of %d gave %d and %v", size, n, err)
				return
			}
			rest = rest[n:]
		}
	}()
	if got, err := io.ReadAll(NewStream(far)); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes that differ, or %v", len(got), err)
	}
}

func TestDeadlinesAndResetsAreReported(t *testing.T) {
	near, far := pair(t)
	s, buf := NewStream(near), make([]byte, 1)
	_ = near.SetDeadline(time.Now())
	_, readErr := s.Read(buf)
	n, writeErr := s.Write(buf)
	if !errors.Is(readErr, os.ErrDeadlineExceeded) || !errors.Is(writeErr, os.ErrDeadlineExceeded) || n != 0 {
		t.Errorf("past the deadline, a read gave %v, and a write %d and %v", readErr, n, writeErr)
	}
	_ = near.SetDeadline(time.Time{})
	_ = far.SetLinger(0)
	far.Close()
	if _, err := s.Read(buf); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("after a reset, a read gave %v", err)
	}
	if _, err := s.Write(buf); err == nil {
		t.Error("after a reset, a write succeeded")
	}
}
