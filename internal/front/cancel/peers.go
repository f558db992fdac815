package cancel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

// Anyone may send a cancel request, so the work that one can cause is bounded.
const (
	maxForwards    = 256
	forwardTimeout = 5 * time.Second
)

// Config names this node and the others behind the same balancer.
type Config struct {
	NodeID    int            `name:"node-id" help:"This node's number in cancel keys, from 1 to 255. Without it, or at 0, the node draws one that no other has, or takes 1 if peers is given."`
	Peers     map[int]string `name:"peers" mapsep:"," placeholder:"ID=HOST:PORT,..." help:"The nodes to which cancel requests are forwarded. All nodes can share one list. Without it, they find each other through the database."`
	Advertise string         `name:"advertise" placeholder:"IP:PORT" help:"Where other nodes can reach this one. Without it, at its listen address, or if that has no host, at the one from which it reaches the database."`
}

// Validate names the first setting that is out of range.
func (c Config) Validate() error {
	if c.NodeID < 0 || c.NodeID > maxNodeID {
		return fmt.Errorf("node-id: %d is not from 1 to %d", c.NodeID, maxNodeID)
	}
	if address, err := netip.ParseAddrPort(c.Advertise); c.Advertise != "" && (err != nil || !address.Addr().Is4()) {
		return fmt.Errorf("advertise: %q is not an IPv4 address and a port; with IPv6, leave it out or give peers", c.Advertise)
	}
	for id, addr := range c.Peers {
		if id < 1 || id > maxNodeID {
			return fmt.Errorf("peers: ID %d is not from 1 to %d", id, maxNodeID)
		}
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("peers: %w", err)
		}
	}
	return nil
}

// forwardToEach forwards to some peers at once. The outcome is "" if there is none.
func (r *Registry) forwardToEach(ctx context.Context, peers []string, key Key) (outcome string) {
	key.PID |= forwarded
	var forwarding sync.WaitGroup
	var failed atomic.Bool
	for _, peer := range peers {
		outcome = "forwarded"
		forwarding.Go(func() {
			if err := r.forward(ctx, peer, key); err != nil {
				r.log.Warn("cannot forward a cancel request", "peer", peer, "error", err)
				failed.Store(true)
			}
		})
	}
	if forwarding.Wait(); failed.Load() {
		return "forward_failed"
	}
	return outcome
}

// forward sends the request to peer and waits for it to hang up. A client
// waits in the same way, so that its cancel cannot hit its next statement.
func (r *Registry) forward(ctx context.Context, peer string, key Key) error {
	ctx, stop := context.WithTimeout(ctx, forwardTimeout)
	defer stop()
	select {
	case r.forwards <- struct{}{}:
		defer func() { <-r.forwards }()
	case <-ctx.Done():
		return errors.New("too many requests are being forwarded")
	}

	request, err := (&pgproto3.CancelRequest{ProcessID: key.PID, SecretKey: key.Secret}).Encode(nil)
	if err != nil {
		return err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", peer)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if _, err := conn.Write(request); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, conn)
	return err
}
