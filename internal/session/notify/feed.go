package notify

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// linger is how long a feed outlives its last listener, so that clients who listen for a moment, again and
// again, do not each cost a new backend.
const linger = 2 * time.Second

// feedKey names a feed. Roles share none: whoever may end a role's sessions may end its feed, and must be able to.
// A role is known by its OID too, since a name can pass to another.
type feedKey struct{ database, user, identity string }

func keyOf(login backend.Login) feedKey {
	return feedKey{login.Database, login.User, login.Defaults.Identity()}
}

// feed is a shared backend and what it listens on. Its fields are guarded by hub.mu.
//
// Requests go to the backend in order, and each is answered by one ReadyForQuery, before which the server sends
// every notification committed so far. That makes each answer a point in the stream: a subscriber gets what
// follows the answer to its LISTEN, and Sync waits for any answer.
type feed struct {
	hub    *Hub
	key    feedKey
	number uint64
	stop   context.CancelFunc
	kick   chan struct{} // there is something unsent
	heard  atomic.Bool   // the backend has sent something since the last pulse

	members  map[*Subscriber]struct{}
	channels map[string]*channel
	unsent   []byte
	requests []*request // unanswered, oldest first
	nextSync *request   // an unsent request that further Syncs can share
	idle     *time.Timer
}

type channel struct {
	waiting map[*Subscriber]*request // whose LISTEN is unanswered
	active  map[*Subscriber]struct{}
}

type request struct {
	subscriber *Subscriber // set for LISTEN
	channels   []string    // set for LISTEN
	syncs      bool
	done       chan struct{}

	waiters []*Subscriber // to be woken by the answer
	reply                 // readable once done is closed
}

type reply struct {
	row []string
	err *wire.Error
}

func (r *request) answered() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

func (r *request) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// feed returns the feed for a client, and starts one under the client's login if there is none.
func (h *Hub) feed(login backend.Login) *feed {
	key := keyOf(login)
	if f := h.feeds[key]; f != nil {
		return f
	}
	ctx, stop := context.WithCancel(h.ctx)
	h.started++
	f := &feed{
		hub: h, key: key, number: h.started, stop: stop, kick: make(chan struct{}, 1),
		members: map[*Subscriber]struct{}{}, channels: map[string]*channel{},
	}
	h.feeds[key] = f
	h.running.Go(func() { f.end(f.run(ctx, login)) })
	return f
}

func (f *feed) join(s *Subscriber) {
	f.members[s] = struct{}{}
	f.hub.listeners.Inc()
}

func (f *feed) leave(s *Subscriber) {
	delete(f.members, s)
	f.hub.listeners.Dec()
	if len(f.members) > 0 {
		return
	}
	if f.idle == nil {
		f.idle = time.AfterFunc(linger, f.retireIfIdle)
	}
	f.idle.Reset(linger)
}

func (f *feed) retireIfIdle() {
	f.hub.mu.Lock()
	defer f.hub.unlock()
	if len(f.members) == 0 {
		f.retire()
	}
}

// retire makes later listeners start a new feed.
func (f *feed) retire() {
	if f.hub.feeds[f.key] == f {
		delete(f.hub.feeds, f.key)
	}
	f.stop()
}

// listen sends LISTEN even if the backend already listens, for the sake of the answer.
func (f *feed) listen(s *Subscriber, names []string) *request {
	var sql []byte
	for _, name := range names {
		sql = append(sql, "LISTEN "+sqltext.QuoteIdent(name)+";"...)
	}
	r := f.send(wire.AppendQuery(f.unsent, sql))
	r.subscriber, r.channels = s, names
	for _, name := range names {
		c := f.channels[name]
		if c == nil {
			c = &channel{waiting: map[*Subscriber]*request{}, active: map[*Subscriber]struct{}{}}
			f.channels[name] = c
		}
		c.waiting[s] = r
	}
	return r
}

func (f *feed) unlisten(s *Subscriber, name string) {
	c := f.channels[name]
	delete(c.waiting, s)
	delete(c.active, s)
	if len(c.waiting)+len(c.active) == 0 {
		delete(f.channels, name)
		f.send(wire.AppendQuery(f.unsent, "UNLISTEN "+sqltext.QuoteIdent(name)))
	}
}

func (f *feed) sync() *request {
	if f.nextSync == nil {
		f.nextSync = f.send(wire.AppendSync(f.unsent))
		f.nextSync.syncs = true
	}
	return f.nextSync
}

// send takes f.unsent with one more message, and returns the request that its answer completes.
func (f *feed) send(unsent []byte) *request {
	r := &request{done: make(chan struct{})}
	f.unsent, f.requests = unsent, append(f.requests, r)
	select {
	case f.kick <- struct{}{}:
	default:
	}
	return r
}

// answer completes the oldest request.
func (f *feed) answer(got reply) {
	r := f.requests[0]
	f.requests[0], f.requests = nil, f.requests[1:]
	for _, name := range r.channels {
		if c := f.channels[name]; got.err == nil && c != nil && c.waiting[r.subscriber] == r {
			delete(c.waiting, r.subscriber)
			c.active[r.subscriber] = struct{}{}
		}
	}
	f.hub.waking = append(f.hub.waking, r.waiters...)
	r.reply, r.waiters = got, nil
	close(r.done)
}

// end fails whoever depends on a feed whose backend is gone, or could not be had.
func (f *feed) end(cause error) {
	h := f.hub
	h.mu.Lock()
	defer h.unlock()
	f.retire()
	lost := missed("08006", "the connection to the database that received them ended")
	count := 0
	for _, c := range f.channels {
		for s := range c.active {
			s.lose("backend", lost)
			count++
		}
	}
	if count > 0 && h.ctx.Err() == nil {
		h.log.Warn("lost the backend for notifications", "database", f.key.database, "user", f.key.user, "listeners", count, "error", wire.Redact(cause))
	}
	// The remaining members have missed nothing: their first LISTEN fails.
	failure := wire.Errorf("08001", "pgcarpool: cannot listen: the connection to the database ended")
	if refusal, ok := errors.AsType[*wire.Error](cause); ok && refusal.Code != "57P01" { // which would say that the client's own session ends
		failure = refusal.WithSeverity("ERROR")
	}
	for s := range f.members {
		s.unlistenAll()
	}
	for len(f.requests) > 0 {
		f.answer(reply{err: failure})
	}
}
