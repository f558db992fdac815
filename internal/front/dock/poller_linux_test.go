package dock

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A lost event would hang this test.
func TestInputIsHeardBeforeAndInAWait(t *testing.T) {
	p, err := newPoller()
	must(t, err)
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	must(t, err)
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	must(t, p.add(pair[0]))
	draws := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		sent := make(chan error)
		time.AfterFunc(time.Duration(draws.IntN(200))*time.Microsecond, func() { _, err := unix.Write(pair[1], []byte{0}); sent <- err })
		if length := draws.IntN(300) - 100; length > 0 {
			time.Sleep(time.Duration(length) * time.Microsecond)
		}
		if events := p.wait(); len(events) != 1 || events[0] != (event{fd: pair[0]}) {
			t.Fatalf("got %v", events)
		}
		must(t, <-sent)
		_, err := unix.Read(pair[0], make([]byte, 1))
		must(t, err)
	}
	if p.close(); p.wait() != nil {
		t.Error("it goes on after its close")
	}
}
