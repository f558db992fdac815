package dock

import (
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestLateReplyLeavesTheNextOneItsAcknowledgment(t *testing.T) {
	d := newDock(t)
	c, peer := connect(t, d)
	c.near = false
	var (
		stays   sync.WaitGroup
		answers atomic.Bool
	)
	asked := make(chan struct{})
	stays.Go(func() {
		_ = stay(c, func() bool {
			if n, _ := c.Read(make([]byte, 2)); n > 0 {
				close(asked)
			}
			if answers.Swap(false) {
				_, _ = c.Write([]byte("a"))
			}
			return true
		})
	})
	_, err := peer.Write([]byte("q"))
	must(t, err)
	<-asked
	time.Sleep(3 * promptTime)
	since := time.Since(d.began)
	if arrived, _ := c.delivery(since); arrived {
		t.Error("a reply has arrived before it was written")
	}
	answers.Store(true)
	c.Kick()
	_, err = io.ReadFull(peer, make([]byte, 1))
	must(t, err)
	for arrived := false; !arrived || c.state.Load() != resting; time.Sleep(time.Millisecond) {
		arrived, _ = c.delivery(since)
	}
	if atOnce, err := unix.GetsockoptInt(c.fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK); err != nil || atOnce != 0 {
		t.Errorf("the next request would be acknowledged at once: %d, %v", atOnce, err)
	}
	c.Close()
	stays.Wait()
}
