package barrier

import (
	"context"
	"slices"
	"sync"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// lane runs one round at a time. A round begins after all its callers have joined it, so it covers what they did before.
type lane struct {
	run func(context.Context, *round) error

	mu   sync.Mutex
	next *round // has yet to begin
	busy bool
}

// round is one exchange with the server, on behalf of many.
type round struct {
	client *backend.Conn // the latest caller's
	marks  []*backend.Mark

	// What run has found.
	conn    *backend.Conn
	alone   bool            // no standby is named
	flushed bool            // and the disk has the whole log
	end     uint64          // of the log, or 0 if it has not been read
	quiet   []*backend.Mark // those since which nothing has committed

	err     error
	done    chan struct{}
	ctx     context.Context // ends when the last caller leaves
	stop    context.CancelFunc
	callers int
}

// join waits for the end of the next round. The mark may be nil.
func (l *lane) join(ctx context.Context, client *backend.Conn, mark *backend.Mark) (*round, error) {
	r := l.enter(client, mark)
	defer l.leave(r)
	select {
	case <-r.done:
		return r, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *lane) enter(client *backend.Conn, mark *backend.Mark) *round {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next == nil {
		l.next = &round{done: make(chan struct{})}
		l.next.ctx, l.next.stop = context.WithCancel(context.Background())
	}
	r := l.next
	r.client = client
	if r.callers++; mark != nil && !slices.Contains(r.marks, mark) {
		r.marks = append(r.marks, mark)
	}
	if !l.busy {
		l.busy = true
		go l.serve()
	}
	return r
}

func (l *lane) leave(r *round) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.callers--; r.callers > 0 {
		return
	}
	if r.stop(); l.next == r {
		l.next = nil
	}
}

func (l *lane) serve() {
	for r := l.begin(); r != nil; r = l.begin() {
		r.err = l.run(r.ctx, r)
		close(r.done)
	}
}

func (l *lane) begin() (r *round) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, l.next = l.next, nil
	l.busy = r != nil
	return r
}
