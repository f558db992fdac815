package notify

import (
	"context"
	"errors"
	"time"

	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/backend"
)

// linger is how long a feed outlives its last listener, so that clients who listen for a moment, again and
// again, do not each cost a new backend.
const linger = 2 * time.Second

// feedKey names a feed. The server converts notifications to one encoding for each backend. The role does
// not matter, since anyone who may connect may listen on any channel.
type feedKey struct{ database, encoding string }

// feed is a shared backend and what it listens on. Its fields are guarded by hub.mu.
//
// Requests go to the backend in order, and each is answered by one ReadyForQuery, before which the server sends
// every notification committed so far. That makes each answer a point in the stream: a subscriber gets what
// follows the answer to its LISTEN, and Sync waits for any answer.
type feed struct {
	hub  *Hub
	key  feedKey
	stop context.CancelFunc
	kick chan struct{} // there is something unsent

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
	channel    string      // set for LISTEN and UNLISTEN
	done       chan struct{}
	err        error // readable once done is closed
}

func (r *request) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// feed returns the feed for a client, and starts one under the client's login if there is none.
func (h *Hub) feed(login backend.Login, encoding string) *feed {
	key := feedKey{login.Database, encoding}
	if f := h.feeds[key]; f != nil {
		return f
	}
	ctx, stop := context.WithCancel(h.ctx)
	f := &feed{
		hub: h, key: key, stop: stop, kick: make(chan struct{}, 1),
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

// listen sends LISTEN even if the backend already listens, for the sake of the answer. Each command is a
// query of its own, so that a name which the server refuses fails only its own client.
func (f *feed) listen(s *Subscriber, name string) *request {
	c := f.channels[name]
	if c == nil {
		c = &channel{waiting: map[*Subscriber]*request{}, active: map[*Subscriber]struct{}{}}
		f.channels[name] = c
	}
	r := f.send(wire.AppendQuery(f.unsent, "LISTEN "+sqltext.QuoteIdent(name)))
	r.subscriber, r.channel = s, name
	c.waiting[s] = r
	return r
}

func (f *feed) unlisten(s *Subscriber, name string) {
	c := f.channels[name]
	delete(c.waiting, s)
	delete(c.active, s)
	if len(c.waiting)+len(c.active) == 0 {
		delete(f.channels, name)
		r := f.send(wire.AppendQuery(f.unsent, "UNLISTEN "+sqltext.QuoteIdent(name)))
		r.channel = name
	}
}

func (f *feed) sync() *request {
	if f.nextSync == nil {
		f.nextSync = f.send(wire.AppendSync(f.unsent))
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
func (f *feed) answer(err error) {
	r := f.requests[0]
	f.requests[0], f.requests = nil, f.requests[1:]
	if c := f.channels[r.channel]; err == nil && c != nil && c.waiting[r.subscriber] == r {
		delete(c.waiting, r.subscriber)
		c.active[r.subscriber] = struct{}{}
	}
	r.err = err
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
		h.log.Warn("lost the backend for notifications", "database", f.key.database, "listeners", count, "error", cause)
	}
	// The remaining members have missed nothing: their first LISTEN fails. The backend's login was one client's,
	// so a refusal of it must not end the others' connections.
	failure := wire.Errorf("08006", "pgcarpool: cannot listen: the connection to the database ended")
	if refusal, ok := errors.AsType[*wire.Error](cause); ok {
		failure = refusal.WithSeverity("ERROR")
	}
	for s := range f.members {
		s.unlistenAll()
	}
	for len(f.requests) > 0 {
		f.answer(failure)
	}
}
