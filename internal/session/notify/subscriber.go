package notify

import (
	"context"
	"maps"
	"slices"
	"unicode/utf8"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/backend"
)

// takeSize bounds one Take, so that a burst is not copied whole for every client at once.
const takeSize = 256 << 10

// Subscriber is one client's channels and waiting notifications. One goroutine at a time may use it.
type Subscriber struct {
	hub   *Hub
	login backend.Login
	wake  func()

	// Guarded by hub.mu.
	encoding string
	feed     *feed          // nil unless there are channels
	channels map[string]int // each with its place in the order of listening
	listens  int
	queue    []*notification
	backlog  int         // bytes in queue
	lost     *wire.Error // set once notifications have been missed
}

// SetEncoding records the client's client_encoding, in which its channels are named and its notifications sent.
// Until it is called, that is the server's default.
func (s *Subscriber) SetEncoding(name string) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	s.encoding = name
}

// Listen returns once the client listens on channel: it will get every notification that is committed after
// that, and none that was committed before the call. If Listen fails, nothing has changed.
func (s *Subscriber) Listen(ctx context.Context, channel string) error {
	r, err := s.startListen(channel)
	if r == nil {
		return err
	}
	if err = r.wait(ctx); err != nil {
		s.Unlisten(channel)
	}
	return err
}

func (s *Subscriber) startListen(channel string) (*request, error) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	_, listening := s.channels[channel]
	switch {
	case s.lost != nil:
		return nil, s.lost
	case s.hub.ctx.Err() != nil:
		return nil, wire.Errorf("57P01", "pgcarpool is shutting down")
	case s.misreads([]byte(channel)):
		return nil, wire.Errorf("0A000", "pgcarpool: cannot listen on a non-ASCII channel after client_encoding has changed")
	case listening:
		return nil, nil
	case len(s.channels) >= maxChannels:
		return nil, wire.Errorf("54000", "pgcarpool: a client cannot listen on more than %d channels", maxChannels)
	}
	if s.feed == nil {
		s.feed, s.channels = s.hub.feed(s.login, s.encoding), map[string]int{}
		s.feed.join(s)
	}
	s.listens++
	s.channels[channel] = s.listens
	return s.feed.listen(s, channel), nil
}

// misreads reports whether text means something else to the client than to its feed.
func (s *Subscriber) misreads(text []byte) bool {
	return s.feed != nil && s.feed.key.encoding != s.encoding &&
		slices.ContainsFunc(text, func(c byte) bool { return c >= utf8.RuneSelf })
}

// Unlisten stops listening on channel. Like the server, it drops that channel's waiting notifications.
func (s *Subscriber) Unlisten(channel string) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	s.unlisten(channel)
	s.drop(func(n *notification) bool { return string(n.channel) == channel })
}

// UnlistenAll stops listening, and drops all waiting notifications.
func (s *Subscriber) UnlistenAll() {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	s.unlistenAll()
	s.dropAll()
}

// Close ends the subscription.
func (s *Subscriber) Close() { s.UnlistenAll() }

func (s *Subscriber) unlistenAll() {
	for channel := range s.channels {
		s.unlisten(channel)
	}
}

func (s *Subscriber) unlisten(channel string) {
	if _, ok := s.channels[channel]; !ok {
		return
	}
	delete(s.channels, channel)
	s.feed.unlisten(s, channel)
	if len(s.channels) == 0 {
		s.feed.leave(s)
		s.feed, s.channels = nil, nil
	}
}

// Channels lists the client's channels in the order in which it began to listen, as pg_listening_channels does.
func (s *Subscriber) Channels() []string {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	return slices.SortedFunc(maps.Keys(s.channels), func(a, b string) int { return s.channels[a] - s.channels[b] })
}

// Sync returns once every notification that was committed before the call is waiting for Take.
func (s *Subscriber) Sync(ctx context.Context) error {
	s.hub.mu.Lock()
	if s.feed == nil {
		s.hub.unlock()
		return nil
	}
	r := s.feed.sync()
	s.hub.unlock()
	return r.wait(ctx)
}

// Take appends waiting NotificationResponse messages to dst, in order. After about 256 KiB it stops and wakes
// the client again. An error is a FATAL *wire.Error that says that the notifications after these were lost.
func (s *Subscriber) Take(dst []byte) ([]byte, error) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	limit := len(dst) + takeSize
	for len(s.queue) > 0 {
		n := s.queue[0]
		if len(dst) >= limit {
			s.hub.waking = append(s.hub.waking, s)
			return dst, nil
		}
		if s.misreads(n.message[wire.HeaderLen+pidLen:]) {
			s.lose("encoding", missed("0A000", "client_encoding changed while listening, and a notification is not ASCII"))
			s.dropAll()
			break
		}
		dst = append(dst, n.message...)
		s.queue[0], s.queue = nil, s.queue[1:]
		s.release(n)
	}
	s.queue = nil
	if s.lost != nil {
		return dst, s.lost
	}
	return dst, nil
}

func (s *Subscriber) push(n *notification) {
	h := s.hub
	if len(s.queue) == 0 {
		h.behind[s] = struct{}{}
		h.waking = append(h.waking, s)
	}
	n.waiting++
	if n.waiting == 1 {
		h.backlog += len(n.message)
	}
	h.backlog += referenceSize
	s.queue = append(s.queue, n)
	s.backlog += len(n.message)
	if s.backlog > h.clientLimit {
		s.overflow()
	}
}

// release accounts for a notification that has left the queue.
func (s *Subscriber) release(n *notification) {
	h := s.hub
	n.waiting--
	if n.waiting == 0 {
		h.backlog -= len(n.message)
	}
	h.backlog -= referenceSize
	s.backlog -= len(n.message)
	if s.backlog == 0 {
		delete(h.behind, s)
	}
}

func (s *Subscriber) drop(unwanted func(*notification) bool) {
	s.queue = slices.DeleteFunc(s.queue, func(n *notification) bool {
		if !unwanted(n) {
			return false
		}
		s.release(n)
		return true
	})
}

func (s *Subscriber) dropAll() {
	for _, n := range s.queue {
		s.release(n)
	}
	s.queue = nil
}

func (s *Subscriber) overflow() {
	s.lose("overflow", missed("53200", "too many were waiting for this client to read them or to end its transaction"))
	s.dropAll()
}

// lose ends the subscription with an error, which Take reports after what is already waiting.
func (s *Subscriber) lose(reason string, err *wire.Error) {
	if s.lost == nil {
		s.lost = err
		s.hub.disconnects.WithLabelValues(reason).Inc()
		s.hub.waking = append(s.hub.waking, s)
	}
	s.unlistenAll()
}
