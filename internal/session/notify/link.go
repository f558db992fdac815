package notify

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// pidLen is the size of the process ID with which a notification starts.
const pidLen = 4

// connect returns a backend that has answered. An idle one may have gone unnoticed.
func (f *feed) connect(ctx context.Context, login backend.Login) (*pool.Lease, error) {
	// The role's own settings must not end or hold up a backend that others share.
	settings := settings.Set{}.With("application_name", "pgcarpool listen").With("client_encoding", Unconverted).
		With("idle_session_timeout", "0").With("statement_timeout", "0").With("exit_on_error", "off").
		With("default_transaction_deferrable", "off")
	for began := time.Now(); ; {
		lease, err := f.hub.pool.Acquire(ctx, pool.Request{Class: pool.Listen, Login: login, Settings: settings})
		if err != nil {
			return nil, err
		}
		want := settings
		if lease.Conn.TransactionLimit() > 0 {
			want = want.With("transaction_timeout", "0")
		}
		if err = lease.Conn.Configure(ctx, want); err == nil {
			return lease, nil
		}
		lease.Discard()
		if _, refused := wire.Refusal(err); refused || ctx.Err() != nil || time.Since(began) >= f.hub.pool.Patience(pool.Listen) {
			return nil, fmt.Errorf("configure the backend: %w", err)
		}
	}
}

// run owns the feed's backend until that fails or ctx ends.
func (f *feed) run(ctx context.Context, login backend.Login) error {
	lease, err := f.connect(ctx, login)
	if err != nil {
		return err
	}
	defer lease.Discard()

	// Writing has a goroutine of its own because the server may be blocked on sending notifications.
	var writer sync.WaitGroup
	defer writer.Wait()
	defer f.stop()
	defer context.AfterFunc(ctx, lease.Conn.Close)()
	defer lease.Conn.Close()
	writer.Go(func() { f.write(ctx, lease.Conn) })
	writer.Go(func() { f.watch(ctx, lease.Conn) })
	return f.read(lease.Conn)
}

func (f *feed) write(ctx context.Context, conn *backend.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.kick:
		}
		f.hub.mu.Lock()
		unsent := f.unsent
		f.unsent, f.nextSync = nil, nil
		f.hub.unlock()
		if err := conn.Write(unsent); err != nil {
			conn.Close() // read reports it
			return
		}
	}
}

func (f *feed) read(conn *backend.Conn) error {
	var got reply // to the oldest request
	for {
		typ, body, err := conn.Next()
		if err != nil {
			return err
		}
		switch f.heard.Store(true); typ {
		case wire.MsgNotificationResponse:
			err = f.receive(body)
		case wire.MsgDataRow:
			got.row, err = backend.TextRow(body)
		case wire.MsgErrorResponse:
			if got.err = wire.DecodeError(body); got.err.Fatal() {
				return got.err
			}
		case wire.MsgReadyForQuery:
			err = f.ready(got)
			got = reply{}
		}
		if err != nil {
			return err
		}
	}
}

func (f *feed) receive(body []byte) error {
	n, ok := parse(wire.Append(make([]byte, 0, wire.HeaderLen+len(body)), wire.MsgNotificationResponse, body))
	if !ok {
		return wire.ErrMalformed
	}
	f.hub.received.Inc()
	f.hub.mu.Lock()
	defer f.hub.unlock()
	if c := f.channels[string(n.channel)]; c != nil {
		f.hub.deliver(n, c.active)
		f.hub.awaitDisk()
	}
	return nil
}

func (f *feed) ready(got reply) error {
	f.hub.mu.Lock()
	defer f.hub.unlock()
	// A Sync cannot fail. Its error, or an answer too many, means that the server failed to send a notification.
	switch {
	case len(f.requests) == 0:
		return errors.New("the server answered a request that was not sent")
	case got.err != nil && f.requests[0].syncs:
		return got.err
	}
	f.answer(got)
	return nil
}
