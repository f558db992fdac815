// Package faultlink is a TCP relay that understands PostgreSQL's framing and fails
// on purpose. Tests and benchmarks put it between a node and its database.
//
// Start a Relay, give its Addr to the side that dials, and then either install
// a Rule, which decides the fate of each message, or fail the whole network
// with SetDelay, SetLoss and CutAll. A link that negotiates TLS is opaque:
// network faults apply to it, but no Rule sees its messages.
//
// A peer's close or reset reaches the other peer as an orderly close.
package faultlink

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Relay forwards each connection it accepts to one target. Its methods may be
// called from any goroutine.
type Relay struct {
	listener *net.TCPListener
	ctx      context.Context // ends at Close
	cancel   context.CancelFunc
	running  sync.WaitGroup

	target atomic.Pointer[string]
	rule   atomic.Pointer[Rule]
	delay  atomic.Int64 // a time.Duration

	mu    sync.Mutex // guards the fields below
	links map[*Link]struct{}
	loss  float64
}

// Start relays from a free loopback port to target.
func Start(target string) (*Relay, error) { return Listen("127.0.0.1:0", target) }

// Listen relays from address to target.
func Listen(address, target string) (*Relay, error) {
	ctx, cancel := context.WithCancel(context.Background())
	// The relay's own keepalives would end links that its peers should judge.
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false) // multipath sockets take no packet filter
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		cancel()
		return nil, fmt.Errorf("start relay: %w", err)
	}
	r := &Relay{listener: listener.(*net.TCPListener), ctx: ctx, cancel: cancel, links: map[*Link]struct{}{}}
	r.SetTarget(target)
	r.SetRule(nil)
	r.running.Go(r.accept)
	return r, nil
}

// Addr returns the host and port to dial.
func (r *Relay) Addr() string { return r.listener.Addr().String() }

// SetTarget changes where new links go.
func (r *Relay) SetTarget(target string) { r.target.Store(&target) }

// SetRule replaces the rule on all links. A nil rule forwards everything.
func (r *Relay) SetRule(rule Rule) { r.rule.Store(&rule) }

// SetDelay adds d in each direction without limiting throughput.
func (r *Relay) SetDelay(d time.Duration) { r.delay.Store(int64(d)) }

// SetLoss makes the kernel drop the given share of the packets that either
// peer sends. A share of 1 is a black hole: connection attempts, data and
// keepalives all go unanswered, and TCP recovers by retransmitting once the
// share is 0 again. It needs Linux but no privilege.
func (r *Relay) SetLoss(share float64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.loss = share
	err := dropPackets(r.listener, share)
	for l := range r.links {
		err = errors.Join(err, l.SetLoss(share))
	}
	return err
}

// AdmitNewLinks ends the loss for all but the links that are open, as when an address has passed to another machine.
func (r *Relay) AdmitNewLinks() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.loss = 0
	return dropPackets(r.listener, 0)
}

// Links returns the links that are open.
func (r *Relay) Links() []*Link {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.links))
}

// CutAll cuts every open link. New links are still accepted.
func (r *Relay) CutAll() {
	for _, l := range r.Links() {
		l.Cut()
	}
}

// Close ends every link and waits until no Rule is running.
func (r *Relay) Close() {
	r.cancel()
	_ = r.listener.Close()
	r.running.Wait()
}

func (r *Relay) accept() {
	for {
		client, err := r.listener.AcceptTCP()
		if err != nil {
			return
		}
		r.running.Go(func() { r.serve(client) })
	}
}

func (r *Relay) serve(client *net.TCPConn) {
	dialer := net.Dialer{KeepAlive: -1}
	server, err := dialer.DialContext(r.ctx, "tcp", *r.target.Load())
	if err != nil {
		abort(client)
		return
	}
	l := newLink(r, client, server.(*net.TCPConn))
	r.add(l)
	defer r.remove(l)
	l.run()
}

func (r *Relay) add(l *Link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.links[l] = struct{}{}
	// The socket inherited whichever filter the listener had at its handshake.
	_ = l.SetLoss(r.loss) // SetLoss has reported a system without filters
}

func (r *Relay) remove(l *Link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.links, l)
}

// abort closes conn with a reset.
func abort(conn *net.TCPConn) {
	_ = conn.SetLinger(0)
	_ = conn.Close()
}

// dropPackets filters what arrives at a socket. A closed socket needs no filter.
func dropPackets(socket syscall.Conn, share float64) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return fmt.Errorf("set packet loss: %w", err)
	}
	_ = raw.Control(func(fd uintptr) { err = setFilter(int(fd), share) })
	if err != nil {
		return fmt.Errorf("set packet loss: %w", err)
	}
	return nil
}
