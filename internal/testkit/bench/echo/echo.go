// Package echo is a server that answers every statement at once, and stores nothing.
// A load against it measures the network and the load's own machines.
package echo

import (
	"context"
	"net"
	"sync"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Serve answers clients until the context ends. It asks for no password, and offers no TLS.
func Serve(ctx context.Context, listener net.Listener) error {
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() }) // which ends Accept
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		clients.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			if admit(conn) == nil {
				answer(conn)
			}
		})
	}
}

func admit(conn net.Conn) error {
	for backend := pgproto3.NewBackend(conn, conn); ; {
		message, err := backend.ReceiveStartupMessage()
		if err != nil {
			return err
		}
		if _, ok := message.(*pgproto3.StartupMessage); ok {
			backend.Send(&pgproto3.AuthenticationOk{})
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			return backend.Flush()
		}
		if _, err := conn.Write([]byte{'N'}); err != nil {
			return err
		}
	}
}

var (
	inserted  = wire.AppendReadyForQuery(wire.AppendCommandComplete(nil, "INSERT 0 1"), 'I')
	described = wire.AppendEmpty(nil, wire.MsgNoData)
)

func answer(conn net.Conn) {
	const buffer, largest = 1024, 1 << 30
	var last byte
	for in := wire.NewReader(conn, buffer, largest); ; {
		typ, _, err := in.Next()
		switch {
		case err != nil:
		case typ == wire.MsgSync || typ == wire.MsgQuery:
			_, err = conn.Write(inserted)
		case typ == wire.MsgFlush && last == wire.MsgDescribe:
			_, err = conn.Write(described)
		}
		if last = typ; err != nil {
			return
		}
	}
}
