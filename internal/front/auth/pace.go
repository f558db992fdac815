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
	tickets semaphore // one for each login under way
	turns   semaphore // one for each TLS handshake that is computing
	heap    *collector
}

const (
	ticketsPerCore = 2
	// ticketLife is how long a slow or silent client can keep another waiting.
	// So however slow they are, 250 logins start each second on each core.
	ticketLife = 8 * time.Millisecond
)

func newPace() pace {
	cores := runtime.GOMAXPROCS(0)
	return pace{make(semaphore, ticketsPerCore*cores), make(semaphore, max(1, cores*3/4)), new(collector)}
}

// begin waits until a login may go on. Call end when it is over.
func (p pace) begin(ctx context.Context) (end func(), err error) {
	if err := p.tickets.take(ctx); err != nil {
		return nil, err
	}
	if len(p.tickets) > cap(p.tickets)/2 { // a lone login does not wait for a collection
		p.heap.collectIfDue()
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

// pacedConn holds a turn from the client's hello to our reply, and so never while it waits for the network.
type pacedConn struct {
	net.Conn
	early []byte // read before the connection was known to be TLS
	pace
	hasTurn bool
}

func (c *pacedConn) takeTurn(ctx context.Context) (err error) {
	if !c.hasTurn {
		err = c.turns.take(ctx)
		c.hasTurn = err == nil
		c.heap.await()    // the collector has the cores that handshakes leave
		runtime.Gosched() // or the turn's next holder would run ahead of the connected clients
	}
	return err
}

func (c *pacedConn) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		c.turns.give()
	}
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
	c.endTurn()
	return c.Conn.Write(p)
}
