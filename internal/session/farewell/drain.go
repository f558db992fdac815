package farewell

import (
	"errors"
	"os"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/ending"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// A draining node does not close a connection right behind its last reply. A driver that sees both together fails a
// statement that has committed, and a balancer may reset what it has yet to pass on. So the node stays until the client
// has had time to read, and gives 57P01 as the answer to its next request. Only an idle client is told unasked.

// Behind a balancer the node cannot see what a client has received, and its close may come as a reset that discards the
// rest. There a client is taken to read at least slowReader bytes a second, and to be at most mostBehind behind.
const (
	slowReader = 128 << 10
	mostBehind = time.Minute
)

// balancerLag is how long a busy balancer is given to pass a goodbye on. If HAProxy finds the close along with it,
// the firewall rule drops both, and the client's statement seems uncertain.
const balancerLag = 3 * time.Second

// leastWait lets what has arrived already be read.
const leastWait = 100 * time.Millisecond

// Pace is how far behind its replies a client may be.
type Pace struct {
	wroteAt time.Time // of its last reply
	readBy  time.Time // when even a slow client has read them all
}

// Wrote takes a write to the client.
func (p *Pace) Wrote(bytes int, balanced bool) {
	now := time.Now()
	if !balanced {
		bytes = 0
	}
	behind := max(0, p.readBy.Sub(now)) + time.Duration(bytes)*time.Second/slowReader
	p.wroteAt, p.readBy = now, now.Add(min(behind, mostBehind))
}

// Drain runs nothing more for the client of a draining node, and returns the cause with which its session ends.
// send writes replies, opens reports whether a message would begin a transaction, and letGo frees all that the client holds.
func (c *Client) Drain(send func([]byte) error, opens func(typ byte, body []byte) bool, letGo func()) error {
	d, readBy := ending.Drain{Tidier: c.Tidier}, c.Pace.readBy
	for until := readBy.Add(Parting); !d.Told() || time.Now().Before(until); {
		typ, body, err := c.nextBy(until)
		idle, begins := errors.Is(err, os.ErrDeadlineExceeded), err == nil && !d.Begun() && opens(typ, body)
		switch {
		case idle && d.Told():
			return d.Cause()
		case idle, begins && !d.Told():
			if !c.mayLinger() {
				return sqlerr.Shutdown()
			}
			until = time.Now().Add(Parting)
			if err := send(d.Goodbye(nil, begins)); err != nil {
				return err
			}
			letGo()
			continue
		case err != nil, typ == wire.MsgTerminate:
			return ending.ErrClientLeft
		}
		out, wait := d.Answer(nil, typ, body, begins)
		switch wait {
		case ending.Longer:
			until = later(until, time.Now().Add(Parting))
		case ending.UntilRead:
			until = readBy
		}
		if err := send(out); err != nil {
			return err
		}
	}
	return d.Cause()
}

// mayLinger reports whether a close should wait for a balancer. Two drivers use a connection until it is closed.
func (c *Client) mayLinger() bool {
	return c.Balanced && !c.Asyncpg && !c.PostgresJS && !c.Signals.Killed.Load()
}

// closeBy returns when to close on a client that has had its last message, and stays silent.
func (c *Client) closeBy(cause error) time.Time {
	wait := Parting
	if errors.Is(cause, ending.ErrSeenOff) && c.mayLinger() {
		wait = max(wait, min(balancerLag, time.Until(*c.LeaveBy.Load())))
	}
	return time.Now().Add(wait)
}

// nextBy waits for the client's next message until the given time, or until the drain must end.
func (c *Client) nextBy(until time.Time) (typ byte, body []byte, err error) {
	for {
		c.Signals.Woken.Store(false)
		deadline := *c.LeaveBy.Load()
		if !time.Now().Before(deadline) || c.Signals.Killed.Load() {
			return 0, nil, os.ErrDeadlineExceeded
		}
		if until = later(until, time.Now().Add(leastWait)); until.Before(deadline) {
			deadline = until
		}
		c.Raw.SetReadDeadline(deadline)
		if c.Signals.Woken.Load() {
			continue
		}
		if typ, body, err = c.In.Next(); !errors.Is(err, os.ErrDeadlineExceeded) || !c.Signals.Woken.Load() {
			return typ, body, err
		}
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
