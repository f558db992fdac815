package cancel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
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
	NodeID int            `name:"node-id" default:"1" help:"This node's number in cancel keys, from 1 to 255. Nodes behind one balancer need different numbers."`
	Peers  map[int]string `name:"peers" mapsep:"," placeholder:"ID=HOST:PORT,..." help:"The nodes to which cancel requests are forwarded. All nodes can share one list."`
}

// Validate names the first setting that is out of range.
func (c Config) Validate() error {
	if c.NodeID < 1 || c.NodeID > maxNodeID {
		return fmt.Errorf("node-id: %d is not from 1 to %d", c.NodeID, maxNodeID)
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
