package listen

import "github.com/pgcarpool/pgcarpool/internal/pg/wire"

// maxReceived bounds the notifications that are kept of one backend.
const maxReceived = 32 << 20

// Channels is how a leased backend listens.
type Channels struct {
	Lent     []string // the session's channels, on which it listened before the client's first statement
	Answered bool     // a statement has had a reply or an error
	Received []byte   // its notifications, until they overflow
	mark     string   // the channel on which the first notification ends them
	marked   bool     // that has come

	heard map[string]bool // their channels, also past an overflow
}

// Receive takes the body of a NotificationResponse. One that comes ahead of the client's statements is left to the
// shared backend: by the time it is delivered, the client may have another encoding.
func (ch *Channels) Receive(body []byte) {
	channel := channelOf(body)
	if ch.marked = ch.marked || ch.mark != "" && channel == ch.mark; ch.marked || !ch.Answered && ch.Lent != nil {
		return
	}
	if ch.heard == nil {
		ch.heard = map[string]bool{}
	}
	if ch.heard[channel] = true; !ch.overflowed() {
		ch.Received = wire.Append(ch.Received, wire.MsgNotificationResponse, body)
	}
}

// overflowed reports whether more have come than are kept.
func (ch *Channels) overflowed() bool { return len(ch.Received) > maxReceived }

// allOn reports whether each of them was on one of the channels.
func (ch *Channels) allOn(channels map[string]bool) bool {
	for channel := range ch.heard {
		if !channels[channel] {
			return false
		}
	}
	return true
}
