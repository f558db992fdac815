package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

const (
	readBuffer = 512 // holds any reply but an error
	maxReply   = 1 << 20
	maxBackoff = 200 * time.Millisecond
	maxRoom    = 50_000_000 // attempts, or 3 GB, for which a process makes room before it starts
)

// client is one connection's state. Only its goroutine touches it, but for the counts.
type client struct {
	run      *Run
	id       int
	driver   mode
	mode     mode // of the attempts under way
	answered atomic.Int64
	slow     atomic.Int64

	node      int
	renewals  int64    // the run's, when it last looked
	conn      net.Conn // nil while disconnected
	in        *wire.Reader
	out       []byte
	values    [][]byte
	returned  workload.Reply
	prepared  []bool        // by statement, on this connection
	uses      []uint8       // likewise, as far as its driver counts them
	refreshed time.Duration // when the connection's deadline was last moved

	rows      []workload.Row // the attempts under way
	next      time.Duration  // at a fixed rate, when the next attempt is due
	attempts  record.Attempts
	connects  []connect
	readBacks map[int]time.Duration
}

type connect struct {
	at   time.Time
	node int
}

func newClient(r *Run, id int) *client {
	// Each client keeps its pace from a random offset, so that together they arrive at random.
	offset := rand.New(rand.NewPCG(r.workload.Seed, uint64(id))).Float64()
	return &client{
		run: r, id: id, driver: modes[cmp.Or(r.config.Mode, r.workload.Driver(id))],
		node:     (id/r.config.Machines + r.config.Machine) % len(r.dialer.configs), // so that each machine uses every node
		rows:     make([]workload.Row, r.config.Pipeline),
		next:     time.Duration(offset * float64(max(r.interval, r.config.Ramp))),
		attempts: r.roomForAttempts(offset),
	}
}

// roomForAttempts returns an empty record that will not have to grow, if the run's rate and length are fixed.
// All clients' records would grow at the same moment, and that pause would count as the server's latency.
// In a run that is too long for that, the client's offset, from 0 to 1, spreads those moments out.
func (r *Run) roomForAttempts(offset float64) record.Attempts {
	if r.interval == 0 {
		return nil
	}
	mean := float64(r.config.Duration / r.interval)
	size := min(int(mean+2*math.Sqrt(mean))+2, r.config.Limit) // uneven gaps make the count vary by 0.3 of its root
	if most := maxRoom * r.config.Machines / r.workload.Clients; size > most {
		size = most - int(offset*float64(most/2))
	}
	room := make(record.Attempts, size)
	clear(room) // so that its pages are there
	return room[:0]
}

// connect tries the addresses in turn until one admits the client, or the context ends.
func (c *client) connect(ctx context.Context) error {
	nodes := len(c.run.dialer.configs)
	var last error
	for try := 1; ; try++ {
		conn, err := c.run.dialer.dial(ctx, c.node, c.run.workload.Role(c.id), c.run.workload.Settings(c.id), c.run.workload.SetUp(c.id))
		if err == nil {
			c.conn, c.in = conn, wire.NewReader(conn, readBuffer, maxReply)
			c.prepared, c.refreshed = make([]bool, c.run.workload.Statements()), -time.Hour
			c.uses = make([]uint8, len(c.prepared))
			c.connects = append(c.connects, connect{time.Now(), c.node})
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		c.node = (c.node + 1) % nodes
		var pause time.Duration
		if try%nodes == 0 {
			pause = rand.N(min(maxBackoff, time.Duration(try)*20*time.Millisecond))
		}
		if Sleep(ctx, pause) != nil {
			return fmt.Errorf("connect client %d: %w", c.id, last)
		}
	}
}

func (c *client) disconnect() {
	if c.conn == nil {
		return
	}
	// The peer may be gone, and nothing more is wanted from it.
	_ = c.conn.SetDeadline(time.Now().Add(10 * time.Millisecond))
	_, _ = c.conn.Write(wire.AppendEmpty(c.out[:0], wire.MsgTerminate))
	_ = c.conn.Close()
	c.conn = nil
}

// failOver moves to another address. Clients of one node spread over all the others.
func (c *client) failOver() {
	c.disconnect()
	if nodes := len(c.run.dialer.configs); nodes > 1 {
		c.node = (c.node + 1 + rand.IntN(nodes-1)) % nodes
	}
}

func (c *client) loop(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx) // a channel of its own, so that waiting clients share no lock
	defer cancel()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for len(c.attempts)+len(c.rows) <= c.run.config.Limit && ctx.Err() == nil {
		if n := c.run.renewals.Load(); n != c.renewals {
			if c.renewals = n; rand.N(2) == 0 {
				c.disconnect()
			}
		}
		if c.conn == nil && c.connect(ctx) != nil {
			return
		}
		now := c.run.now()
		if shed := c.run.config.Shed; shed > 0 && c.run.interval > 0 && now-c.next > shed {
			c.next = now + rand.N(c.run.interval)
		}
		if now < c.next {
			timer.Reset(c.next - now)
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
			}
			now = c.run.now()
		}
		due := now
		if c.run.interval > 0 {
			due = c.next.Truncate(time.Microsecond)
		}
		if c.send(due, now) != nil {
			c.failOver()
		}
		if slow := c.run.config.Slow; slow.Over > 0 && due >= slow.From && c.attempts[len(c.attempts)-1].Done-due > slow.Over {
			c.slow.Add(1)
		}
		c.next += time.Duration(float64(c.run.interval) * c.run.workload.Gap(&c.rows[0]))
		c.answered.Store(int64(len(c.attempts)))
	}
}

// errUncertain is a reply that leaves the outcome open; the connection is then of no more use.
var errUncertain = errors.New("the outcome is uncertain")

// send makes and records the next attempts. An error means that the connection is lost.
func (c *client) send(due, now time.Duration) error {
	first := len(c.attempts)
	for i := range c.rows {
		c.attempts = append(c.attempts, record.Attempt{Due: due, Sent: now, Outcome: record.Uncertain, Node: uint8(c.node)})
		c.plan(&c.rows[i], record.NewToken(c.id, first+i), &c.attempts[first+i])
	}
	attempts := c.attempts[first:]
	c.extendDeadline(now)
	err := c.exchange(attempts)
	for i := range attempts {
		a := &attempts[i]
		if a.Outcome == record.Uncertain {
			a.Done = c.run.now()
		}
		if err == nil && a.Outcome == record.Acked && c.rows[i].ReadBack {
			if err = c.readBack(&c.rows[i], a); a.Flags&(record.Seen|record.Unseen) != 0 {
				c.noteReadBack(first + i)
			}
		}
	}
	return err
}

func (c *client) noteReadBack(attempt int) {
	if c.readBacks == nil {
		c.readBacks = map[int]time.Duration{}
	}
	c.readBacks[attempt] = c.run.now()
}

// plan makes an attempt's row. A racing row is offered to the next node, where the first
// client that is about to send a fresh row takes its key instead.
func (c *client) plan(row *workload.Row, token record.Token, a *record.Attempt) {
	w, races := c.run.workload, c.run.races
	switch *row = w.Row(token, a.Due); row.Kind {
	case workload.Racing:
		races[(c.node+1)%len(races)].Store(uint64(token))
	case workload.Fresh:
		if offer := races[c.node].Load(); offer != 0 && record.Token(offer).Client() != c.id && races[c.node].CompareAndSwap(offer, 0) {
			a.Rival = record.Token(offer)
			*row = w.Sent(token, a)
		}
	}
}

// extendDeadline gives the attempt between one and 1.125 timeouts, and so seldom touches the timer.
func (c *client) extendDeadline(now time.Duration) {
	timeout := c.run.config.Timeout
	if now-c.refreshed > timeout/8 {
		c.refreshed = now
		_ = c.conn.SetDeadline(c.run.began.Add(now + timeout + timeout/8)) // a closed connection fails the write
	}
}

func (c *client) record(began time.Time) record.Client {
	out := record.Client{ID: c.id, Attempts: c.attempts, ReadBacks: c.readBacks, Next: c.next}
	for _, made := range c.connects {
		out.Connects = append(out.Connects, record.Connect{At: made.at.Sub(began), Node: uint8(made.node)})
	}
	return out
}
