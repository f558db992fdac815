package carry

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/notify"
)

// Channels is how a leased backend listens.
type Channels struct {
	Lent     []string // the session's channels, on which it listened before the client's first statement
	Answered bool     // a statement has had a reply or an error
	Received []byte   // its notifications, until they overflow
}

// Receive takes the body of a NotificationResponse. One that comes ahead of the client's statements is left to the
// shared backend: by the time it is delivered, the client may have another encoding.
func (ch *Channels) Receive(body []byte) {
	if (ch.Answered || ch.Lent == nil) && !ch.Overflowed() {
		ch.Received = wire.Append(ch.Received, wire.MsgNotificationResponse, body)
	}
}

// Overflowed reports whether more have come than may wait for a client.
func (ch *Channels) Overflowed() bool { return len(ch.Received) > notify.MaxClientBacklog }
