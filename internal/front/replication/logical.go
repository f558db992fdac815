package replication

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// logical serves a connection with replication=database, which takes SQL as well as replication commands.
//
// A write there waits out a pause, and gets its success only after a barrier. Nothing else may wait for either: the
// client may be the very standby that the barrier needs, or that must catch up during the pause. So a read runs inside a
// transaction, and counts as a write only if the server has given that an ID, or a table is locked for writing.
//
// Requests go to the server one at a time, so that the proxy's own fit in between. COPY data flows both ways meanwhile.
type logical struct {
	pool    *pool.Pool
	barrier *barrier.Barrier
	conn    *backend.Conn
	client  *auth.Client

	in       *wire.Reader  // listen's, but serve's from a receive on requests until a send on taken
	requests chan struct{} // a request is next in the input
	taken    chan struct{}
	sending  sync.Mutex   // held for each whole message to the server
	copies   atomic.Int32 // how many more of the request's COPY FROM STDIN the server has begun than the client has ended

	cancelled      chan struct{}   // has room for one cancel request
	staying        context.Context // ends when the client leaves, or with dismiss
	dismiss        func()
	countUncertain func()

	// The rest is serve's.
	out   *bufio.Writer
	spoke chan struct{} // closed when the server has, since it was last idle; nil if nobody is waiting for that
	commits
	tx       byte
	skipping bool   // the server has refused a message of the extended protocol, and waits for a Sync
	leave    func() // set from a transaction's passing the gate to its end
	wrote    bool   // the transaction may have
	held     []byte // the latest CommandComplete, and what must follow it
}

const (
	buffer     = 32 << 10
	maxQuery   = 1 << 20 // a longer one is passed on unread, as a write
	goneChecks = time.Second
)

// errTold ends a connection whose client has been given the reason.
var errTold = errors.New("the connection cannot go on")

func newLogical(staying context.Context, r *Relay, conn *backend.Conn, out *outlet, cancelled chan struct{}) *logical {
	staying, leave := context.WithCancel(staying)
	dismiss := func() {
		out.closeSoon()
		leave()
	}
	return &logical{
		dismiss: dismiss, countUncertain: r.countUncertain,
		pool: r.pool, barrier: r.barrier, conn: conn, client: out.client, cancelled: cancelled, staying: staying, tx: wire.TxIdle,
		in: wire.NewReader(out.client.Conn, buffer, maxQuery), out: bufio.NewWriterSize(out, buffer),
		requests: make(chan struct{}), taken: make(chan struct{}, 1),
	}
}

// listen reads the client until it leaves or ctx ends.
func (l *logical) listen(ctx context.Context) {
	for ctx.Err() == nil {
		switch typ, _, err := l.in.Header(); {
		case err != nil:
			return
		case bytes.IndexByte(unanswered, typ) >= 0:
			if typ == wire.MsgCopyDone || typ == wire.MsgCopyFail {
				l.copies.Add(-1)
			}
			if l.forward() != nil {
				return
			}
		case !l.handOver(ctx, typ):
			return
		}
	}
}

var unanswered = []byte{wire.MsgCopyData, wire.MsgCopyDone, wire.MsgCopyFail, wire.MsgFlush, wire.MsgTerminate}

// handOver waits until serve has taken the next message out of the input. It gives up if the client leaves first.
func (l *logical) handOver(ctx context.Context, typ byte) bool {
	socket, _ := l.client.Raw.(interface{ Gone() bool })
	for requests, tick := l.requests, time.Tick(goneChecks); ; {
		if typ == wire.MsgSync && requests != nil && l.copies.Load() > 0 { // the server would ignore it
			return l.in.Stream(io.Discard) == nil
		}
		select {
		case requests <- struct{}{}:
			requests = nil
		case <-l.taken:
			return true
		case <-ctx.Done():
			return false
		case <-tick:
			if socket != nil && socket.Gone() {
				return false
			}
		}
	}
}

// forward passes the client's next message on.
func (l *logical) forward() error {
	l.sending.Lock()
	defer l.sending.Unlock()
	return l.in.Stream(sender{l.conn})
}

// take consumes the request that was handed over, and passes it on if it is to run.
func (l *logical) take(runs bool) error {
	defer func() { l.taken <- struct{}{} }()
	if l.copies.Store(0); runs {
		return l.forward()
	}
	return l.in.Stream(io.Discard)
}

// serve answers the client until the server ends. It returns nil if the client has been sent all that there was to say.
func (l *logical) serve(ctx context.Context) (err error) {
	defer l.finish()
	for err == nil {
		if l.spoke == nil {
			spoke := make(chan struct{})
			l.spoke = spoke
			go func() {
				defer close(spoke)
				_, _, _ = l.conn.R.Header() // the next read meets the same error
			}()
		}
		select {
		case <-l.spoke:
			if _, err = l.next(); err == nil {
				err = l.conn.R.Stream(l.out)
			}
		case <-l.requests:
			err = l.answer(ctx)
		}
		err = errors.Join(err, l.out.Flush())
	}
	if errors.Is(err, io.EOF) || errors.Is(err, errTold) {
		return l.out.Flush()
	}
	return err
}

// next waits for the server's next message, and leaves it unread.
func (l *logical) next() (typ byte, err error) {
	if l.spoke != nil {
		<-l.spoke
		l.spoke = nil
	}
	if !l.conn.R.Ready() {
		if err := l.out.Flush(); err != nil {
			return 0, err
		}
	}
	typ, _, err = l.conn.R.Header()
	return typ, err
}
