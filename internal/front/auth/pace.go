package auth

import (
	"context"
	"net"
	"runtime"
	"sync"
	"time"
)

// pace keeps a storm of logins from stalling connected clients. Go runs ready
// goroutines roughly in order, so each step of an insert would otherwise wait
// behind one step of every login.
type pace struct {
	tickets semaphore  // one for each login under way
	lulls   chan *lull // one for each core, less those in use
	heap    *collector
}

const (
	// ticketsPerCore keeps a core busy while most logins wait for their clients.
	ticketsPerCore = 16
	// ticketLife is how long a slow or silent client can keep another waiting.
	// So however slow they are, 250 logins start each second on each core.
	ticketLife = 64 * time.Millisecond
	// maxLulls bounds the open files. A login holds one only for its wait, so a few keep many cores busy.
	maxLulls = 8
)

func newPace() (pace, error) {
	cores := runtime.GOMAXPROCS(0)
	p := pace{make(semaphore, ticketsPerCore*cores), make(chan *lull, min(cores, maxLulls)), new(collector)}
	for range cap(p.lulls) {
		l, err := newLull()
		if err != nil {
			return p, err
		}
		p.lulls <- l
	}
	return p, nil
}

// giveWay comes ahead of a login's costly step. A few logins go on at once.
func (p pace) giveWay(ctx context.Context) error {
	if len(p.tickets) <= cap(p.lulls) {
		return nil
	}
	select {
	case l := <-p.lulls:
		p.heap.collectIfDue()
		l.await()
		p.lulls <- l
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// begin waits until a login may go on. Call end when it is over.
func (p pace) begin(ctx context.Context) (end func(), err error) {
	if err := p.tickets.take(ctx); err != nil {
		return nil, err
	}
	giveBack := sync.OnceFunc(p.tickets.give)
	expiry := time.AfterFunc(ticketLife, giveBack)
	return func() {
		expiry.Stop()
		giveBack()
	}, nil
}

// semaphore serves those who wait in order.
type semaphore chan struct{}

func (s semaphore) take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s semaphore) give() { <-s }

// pacedConn gives way once between the client's hello and our reply.
type pacedConn struct {
	net.Conn
	early []byte // read before the connection was known to be TLS
	pace
	hasTurn bool
}

func (c *pacedConn) takeTurn(ctx context.Context) error {
	if c.hasTurn {
		return nil
	}
	c.hasTurn = true
	return c.giveWay(ctx)
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if len(c.early) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.early)
	c.early = c.early[n:]
	return n, nil
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.hasTurn = false
	return c.Conn.Write(p)
}
