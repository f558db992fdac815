package listen

import (
	"context"
	"errors"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/notify"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// What the hub hears from a backend while a listener has it is that client's own. So the hub must have heard all that
// the backend has sent when such a lease begins, and when it ends.
//
// Before PostgreSQL 19 any answer of the shared backend shows that. Since then a commit wakes no listener that another
// is about to wake, and only a mark does: a notification of the node's own.

// Backend stays with one.
type Backend struct {
	Line            *relay.Line
	MayHaveNotified func() bool // in the present transaction
	Unmarked        bool        // it may have sent a notification since its last mark

	Channels      // of the present transaction
	hasMark  bool // a mark has followed that
}

// NeedsMark reports whether only a mark shows that the hub has heard all that the backend has sent.
func (b *Backend) NeedsMark() bool {
	const wakesLate = 19
	return b.Unmarked && b.Line.Conn.MayBeAtLeast(wakesLate)
}

func (b *Backend) noteUnmarked() {
	if !b.Unmarked && !b.hasMark {
		b.Unmarked = b.MayHaveNotified()
	}
}

// EndTransaction must come before its verdicts are forgotten. The channels stay if they are yet to be settled.
func (b *Backend) EndTransaction(settled bool) {
	b.noteUnmarked()
	if b.hasMark = false; settled {
		b.Forget()
	}
}

// ErrUnheard says that a listener needs another backend.
var ErrUnheard = errors.New("notifications of the backend's earlier clients may be still to come")

// HearOut waits until the hub has all that a newly leased backend has sent for other clients. replaceable reports whether
// the client could get another.
func (b *Backend) HearOut(ctx context.Context, c *Client, replaceable func() bool) error {
	if !b.NeedsMark() {
		return c.Sync(ctx)
	}
	channels, mark := setOf(c.Channels()), relay.NewName()
	if len(channels) == 0 {
		return nil
	}
	if err := c.ListenForMark(ctx, mark); err != nil {
		return err
	}
	defer c.Unlisten(mark)
	_, err := b.Line.Ask(relay.Query{SQL: markSQL(mark, markPatience)})
	if noneCanNotify(err) && replaceable() {
		return ErrUnheard
	} else if err == nil {
		err = c.SyncTo(ctx, mark, channels)
	}
	b.Unmarked = err != nil
	return err
}

// lentAtOnce keeps what is sent before an answer is read within relay.MaxAhead.
const lentAtOnce = 128

// Lend has an idle backend listen on the client's channels.
func (b *Backend) Lend(c *Client) error {
	l := b.Line
	b.Lent = c.Channels()
	if lost := c.Lost(); lost != nil {
		return lost
	}
	c.Claim(l.Conn.PID, c.PID)
	for some := range slices.Chunk(b.Lent, lentAtOnce) {
		_, err := l.Ask(relay.Query{SQL: "SELECT pg_catalog.set_config('client_encoding', $1, true)", Args: []string{notify.Unconverted}, Queue: func() {
			for _, channel := range some {
				l.Execute("LISTEN "+sqltext.QuoteIdent(channel), relay.Asked())
			}
		}})
		if err != nil {
			return err
		}
	}
	return nil
}

// List returns the channels on which an idle backend listens.
func (b *Backend) List() ([]string, error) {
	rows, err := b.Line.Ask(relay.Query{SQL: "SET LOCAL client_encoding = " + notify.Unconverted + "; SELECT pg_catalog.pg_listening_channels()"})
	return slices.Concat(rows...), err
}

// Receive takes the body of a NotificationResponse.
func (b *Backend) Receive(c *Client, body []byte) { b.receive(body, b.Line.Conn.PID, c.PID) }

// TakeReceived returns the notifications so far of a backend that was lent no channels, as the client is to see them.
func (b *Backend) TakeReceived(c *Client) (own []byte) {
	own, b.received.last = b.received.last, nil
	c.showSenders(own)
	return own
}

const markPatience = "'200ms'"

// noneCanNotify reports whether a mark has failed because the server's queue is full, or because a commit that notifies
// keeps all others from doing so, as while it waits for a standby.
func noneCanNotify(err error) bool {
	const queueFull = "54000"
	return wire.HasCode(err, wire.CodeLockTimeout) || wire.HasCode(err, queueFull)
}

func markSQL(mark, lockTimeout string) string {
	return "SET LOCAL lock_timeout = " + lockTimeout + "; NOTIFY " + sqltext.QuoteIdent(mark)
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}
