package main

import (
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A relay carries one node's connections to both servers. Its counters say how many faults want each effect.
type relay struct {
	holdUp, holdDown, flaky, severed atomic.Int32
	open                             atomic.Int32 // the links that the node has not closed
	links                            sync.Map     // the node's end of each link, and the server's
}

func (r *relay) listen(port, target int) {
	listener := must(net.Listen("tcp", address(port)))
	go func() {
		for {
			go r.carry(must(listener.Accept()).(*net.TCPConn), target)
		}
	}()
}

func (r *relay) carry(near *net.TCPConn, target int) {
	defer near.Close()
	if r.severed.Load() > 0 {
		return
	}
	conn, err := net.Dial("tcp", address(target))
	if err != nil {
		return
	}
	far := conn.(*net.TCPConn)
	defer far.Close()
	r.links.Store(near, far)
	defer r.links.Delete(near)
	var pumps sync.WaitGroup
	pumps.Go(func() {
		sent := newTap()
		defer sent.close()
		r.open.Add(1)
		defer r.open.Add(-1)
		r.pump(near, far, &r.holdUp, sent.read)
	})
	pumps.Go(func() { r.pump(far, near, &r.holdDown, func([]byte) {}) })
	pumps.Wait()
}

// pump reads on when the sink has failed, so that all that a node sends is noted.
func (r *relay) pump(source, sink *net.TCPConn, hold *atomic.Int32, note func([]byte)) {
	buffer := make([]byte, 32<<10)
	for {
		n, err := source.Read(buffer)
		note(buffer[:n])
		for hold.Load() > 0 {
			time.Sleep(2 * time.Millisecond)
		}
		if err != nil {
			_ = sink.CloseWrite()
			_ = sink.SetReadDeadline(time.Now().Add(20 * time.Second))
			return
		}
		if r.flaky.Load() > 0 && rand.IntN(100) == 0 {
			_, _ = sink.Write(buffer[:rand.IntN(n+1)])
			sever(source, sink)
			return
		}
		_, _ = sink.Write(buffer[:n])
	}
}

// peak returns the most links that the node has had for half a second on end, once stop is set. A hold hides its closes.
func (r *relay) peak(stop *atomic.Bool) (most int) {
	for !stop.Load() {
		least := math.MaxInt
		for range 50 {
			if least = min(least, int(r.open.Load())); r.holdUp.Load() > 0 {
				least = 0
			}
			time.Sleep(10 * time.Millisecond)
		}
		most = max(most, least)
	}
	return most
}

func (r *relay) cut() {
	for near, far := range r.links.Range {
		sever(near.(*net.TCPConn), far.(*net.TCPConn))
	}
}

// sever ends each side with a reset or an orderly close.
func sever(ends ...*net.TCPConn) {
	for _, end := range ends {
		end.SetLinger(-rand.IntN(2))
		end.Close()
	}
}
