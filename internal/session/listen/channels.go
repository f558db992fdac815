package listen

import "github.com/pgcarpool/pgcarpool/internal/pg/wire"

// Channels is how a leased backend listens.
type Channels struct {
	Lent     []string // the session's channels, on which it listened before the client's first statement
	Answered bool     // a statement has had a reply or an error
	received stream   // its notifications, until they overflow. Only with Lent do they go to disk
	mark     string   // the channel on which the first notification ends them
	marked   bool     // that has come

	heard map[string]bool // their channels, also past an overflow
}

// receive takes the body of a NotificationResponse. One that comes ahead of the client's statements is left to the
// shared backend: by the time it is delivered, the client may have another encoding.
func (ch *Channels) receive(body []byte, backendPID, pid uint32) {
	channel := channelOf(body)
	if ch.marked = ch.marked || ch.mark != "" && channel == ch.mark; ch.marked || !ch.Answered && ch.Lent != nil {
		return
	}
	if ch.heard == nil {
		ch.heard = map[string]bool{}
	}
	ch.heard[channel] = true
	if s := &ch.received; !s.overflowed() {
		had := len(s.last)
		s.last = wire.Append(s.last, wire.MsgNotificationResponse, body)
		if replaceSender(s.last[had:], backendPID, pid); ch.Lent != nil {
			s.spill(pieceSize)
		}
	}
}

// Received returns the bytes of notifications that are in memory.
func (ch *Channels) Received() int { return len(ch.received.last) }

// Forget drops the channels and their notifications.
func (ch *Channels) Forget() {
	ch.received.free()
	*ch = Channels{}
}

// allOn reports whether each of them was on one of the channels.
func (ch *Channels) allOn(channels map[string]bool) bool {
	for channel := range ch.heard {
		if !channels[channel] {
			return false
		}
	}
	return true
}
