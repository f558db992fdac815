package notify

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// takeSize bounds one Take, so that a burst is not copied whole for every client at once.
const takeSize = 256 << 10

// Subscriber is one client's channels and waiting notifications. One goroutine at a time may use it.
type Subscriber struct {
	hub   *Hub
	login backend.Login
	wake  func()

	serverEncoding string

	// Guarded by hub.mu.
	feed     *feed          // nil unless there are channels
	channels map[string]int // each with its place in the order of listening
	listens  int
	queue    []*notification
	due      uint64      // the number of the last notification that Take waits for
	backlog  int         // bytes in queue
	mark     string      // the latest channel for SyncTo, which is in no stretch
	lost     *wire.Error // set once notifications have been missed
	claimed  uint32      // the backend whose notifications are the client's own
	pid      uint32      // which they get
}

// Listen returns once the client listens on the channels: it will get every notification that is committed after
// that, and on a new channel none that was committed before the call. If Listen fails, nothing has changed.
func (s *Subscriber) Listen(ctx context.Context, channels ...string) error {
	return s.listen(ctx, channels, maxChannels)
}

// ListenForMark is Listen for the channel that SyncTo waits on, which does not count as one of the client's.
func (s *Subscriber) ListenForMark(ctx context.Context, mark string) error {
	s.hub.mu.Lock()
	s.mark = mark
	s.hub.unlock()
	return s.listen(ctx, []string{mark}, maxChannels+1)
}

func (s *Subscriber) listen(ctx context.Context, channels []string, limit int) error {
	r, err := s.startListen(channels, limit)
	if r == nil {
		return err
	}
	if err = r.wait(ctx); err == nil && r.err != nil {
		err = r.err
	}
	if err != nil {
		s.Unlisten(r.channels...)
	}
	return err
}

func (s *Subscriber) startListen(channels []string, limit int) (*request, error) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	added := slices.DeleteFunc(slices.Clone(channels), func(name string) bool { return s.channels[name] > 0 })
	switch {
	case s.lost != nil:
		return nil, s.lost
	case s.hub.ctx.Err() != nil:
		return nil, wire.Errorf("57P01", "pgcarpool is shutting down")
	case len(added) == 0:
		return nil, nil
	case len(s.channels)+len(added) > limit:
		return nil, wire.Errorf("54000", "pgcarpool: a client cannot listen on more than %d channels", maxChannels)
	}
	if s.feed == nil {
		s.feed, s.channels = s.hub.feed(s.login), map[string]int{}
		s.feed.join(s)
	}
	for _, name := range added {
		if s.channels[name] == 0 {
			s.listens++
			s.channels[name] = s.listens
		}
	}
	return s.feed.listen(s, added), nil
}

// Unlisten stops listening on the channels. Like the server, it drops their waiting notifications.
func (s *Subscriber) Unlisten(channels ...string) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	for _, name := range channels {
		s.unlisten(name)
	}
	if s.lost == nil {
		s.drop(func(_ uint64, channel string) bool { return s.channels[channel] == 0 })
	}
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

// Lost returns the FATAL error that has ended the subscription, or nil.
func (s *Subscriber) Lost() *wire.Error {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	return s.lost
}

// Sync returns once every notification that was committed before the call is due, or Take has their loss to report.
// Its error is ctx's.
func (s *Subscriber) Sync(ctx context.Context) error {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	if s.feed != nil {
		if err := s.await(ctx, s.feed.sync()); err != nil {
			return err
		}
	}
	s.due = s.hub.count
	return nil
}

// SyncTo is Sync up to the notification on the channel mark, which must have been committed. It drops that one,
// and those before it that are not on a channel of kept.
func (s *Subscriber) SyncTo(ctx context.Context, mark string, kept map[string]bool) error {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	for s.lost == nil {
		if at := slices.IndexFunc(s.queue, func(n *notification) bool { return string(n.channel) == mark }); at >= 0 {
			s.due = s.queue[at].number
			s.drop(func(number uint64, channel string) bool { return number <= s.due && !kept[channel] })
			return nil
		}
		if err := s.await(ctx, s.feed.sync()); err != nil {
			return err
		}
	}
	return s.lost
}

// Claim gives another process ID, for this client alone, to the notifications that come from a backend from now on.
// It ends the last claim, and a backendPID of 0 makes no new one.
func (s *Subscriber) Claim(backendPID, pid uint32) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	s.claimed, s.pid = backendPID, pid
}

// appendPID appends the process ID of a notification, as this client is to see it.
func (s *Subscriber) appendPID(dst []byte, n *notification) []byte {
	if n.sender == s {
		return binary.BigEndian.AppendUint32(dst, s.pid)
	}
	return append(dst, n.message[wire.HeaderLen:textStart]...)
}

// await releases the hub's lock while it waits for an answer.
func (s *Subscriber) await(ctx context.Context, r *request) error {
	s.hub.unlock()
	defer s.hub.mu.Lock()
	return r.wait(ctx)
}

// Due reports whether a notification that a Sync has found has yet to be taken.
func (s *Subscriber) Due() bool {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	return s.hasDue()
}

func (s *Subscriber) hasDue() bool { return len(s.queue) > 0 && s.queue[0].number <= s.due }

// Take appends waiting NotificationResponse messages to dst, in order and in the client's encoding. If any are due it
// takes only those, and may wait for their conversion. It stops after about 256 KiB, and the client is woken again for
// what it leaves. An error is ctx's, or a FATAL *wire.Error that says that the notifications after these were lost.
func (s *Subscriber) Take(ctx context.Context, dst []byte, encoding string) ([]byte, error) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	for limit, due := len(dst)+takeSize, s.hasDue(); len(s.queue) > 0; {
		packed := s.queue[0].stretch != nil
		if len(dst) >= limit || due != s.hasDue() || packed && len(dst)+unpackSize > limit {
			s.hub.waking = append(s.hub.waking, s)
			return dst, nil
		} else if packed {
			s.unpack()
			continue
		}
		var awaited *request
		if dst, awaited = s.appendNext(dst, encoding); awaited == nil {
			continue
		} else if !due {
			return dst, nil
		} else if err := s.await(ctx, awaited); err != nil {
			return dst, err
		}
	}
	s.queue = nil
	if s.lost != nil {
		return dst, s.lost
	}
	return dst, nil
}

func (s *Subscriber) pop() *notification {
	n := s.queue[0]
	s.queue[0], s.queue = nil, s.queue[1:]
	s.release(n)
	return n
}

func (s *Subscriber) push(n *notification) {
	h := s.hub
	if len(s.queue) == 0 {
		h.behind[s] = struct{}{}
		h.waking = append(h.waking, s)
	}
	if (s.backlog > h.clientLimit || len(s.queue) > 0 && h.backlog > h.nodeLimit/4) && string(n.channel) != s.mark {
		s.pushStretch(n)
	} else {
		s.hold(n, s.claimed)
		s.queue = append(s.queue, n)
	}
}

// hold accounts for a notification that enters the queue.
func (s *Subscriber) hold(n *notification, claimed uint32) {
	h := s.hub
	if claimed != 0 && binary.BigEndian.Uint32(n.message[wire.HeaderLen:]) == claimed {
		n.sender = s
	}
	n.waiting++
	if n.waiting == 1 {
		h.backlog += len(n.message)
	}
	h.backlog += referenceSize
	s.backlog += len(n.message)
}

// release accounts for a notification that has left the queue.
func (s *Subscriber) release(n *notification) {
	h := s.hub
	if n.stretch != nil {
		s.releaseStretch(n.stretch)
	} else {
		if n.waiting--; n.waiting == 0 {
			h.backlog -= len(n.message)
		}
		h.backlog -= referenceSize
		s.backlog -= len(n.message)
	}
	if s.backlog == 0 {
		delete(h.behind, s)
	}
}

func (s *Subscriber) drop(unwanted func(number uint64, channel string) bool) {
	s.queue = slices.DeleteFunc(s.queue, func(n *notification) bool {
		if st := n.stretch; st != nil {
			if maps.DeleteFunc(st.since, func(channel string, first uint64) bool { return unwanted(first, channel) }); len(st.since) > 0 {
				return false
			}
		} else if !unwanted(n.number, string(n.channel)) {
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
	s.lose("overflow", Overflow())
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
