package listen

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/session/notify"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// While a new channel moves to the hub, both get its notifications, each in its own time.
// All listeners read one queue, though, so a mark stands at the same place in both streams:
// the backend supplies what precedes it, and the hub what follows.

// Handover moves a transaction's changes of channels to the hub, and leaves its idle backend with none.
type Handover struct {
	*Backend
	Client  *Client
	Pending *[]byte      // the client's replies
	Flush   func() error // empties that

	Listen func(channels []string) error // on the hub
	Pin    func() bool                   // keeps the backend with the client, if there is room
}

// Adopt makes the backend's channels those of the client. The transaction has committed, so no cancel may end ctx.
func (h *Handover) Adopt(ctx context.Context, listed []string) error {
	h.noteUnmarked()
	kept := map[string]bool{}
	if h.Lent != nil {
		onBackend := setOf(listed)
		var left []string
		for _, channel := range h.Lent {
			if onBackend[channel] {
				kept[channel] = true
			} else {
				left = append(left, channel)
			}
		}
		h.Client.Unlisten(left...)
	}
	switch {
	case len(listed) > len(kept) || !h.allOn(kept) || len(kept) > 0 && h.NeedsMark():
		return h.byMark(ctx, listed, kept)
	case len(kept) > 0:
		return h.leaveToHub(ctx)
	}
	return nil
}

func (h *Handover) unlisten() error {
	_, err := h.Line.Ask(relay.Query{SQL: "UNLISTEN *"})
	return err
}

// leaveToHub ends the listening of a backend that has had no notification which the hub lacks.
func (h *Handover) leaveToHub(ctx context.Context) error {
	if err := h.unlisten(); err != nil {
		return err
	}
	if !h.MayHaveNotified() { // its own must come within the lease, but after a cancel others' only come later
		ctx = h.Line.Signals.Context()
	}
	_ = h.Client.Sync(ctx)
	return nil
}

// byMark moves the channels, and delivers all notifications up to then, each once. The hub has had those that are kept all along.
func (h *Handover) byMark(ctx context.Context, channels []string, kept map[string]bool) error {
	c, mark := h.Client, relay.NewName()
	if err := h.Listen(channels); err != nil {
		return err
	}
	if err := c.ListenForMark(ctx, mark); err != nil {
		return err
	}
	defer c.Unlisten(mark)
	err := h.sendMark(mark, markPatience)
	if noneCanNotify(err) { // then none is under way
		if h.allOn(kept) && (len(kept) == 0 || !h.NeedsMark() || h.Pin()) {
			return h.leaveToHub(ctx)
		}
		err = h.sendMark(mark, "0")
	}
	if err == nil {
		err = h.unlisten()
	}
	if err != nil {
		return err
	}
	if err = c.SyncTo(ctx, mark, kept); err == nil && !h.allOn(kept) {
		err = h.deliverReceived(ctx)
	}
	if err == nil {
		h.Unmarked, h.hasMark = false, true
	}
	return err
}

// sendMark notifies a channel, and returns when the backend has read the queue up to there.
func (h *Handover) sendMark(mark, lockTimeout string) error {
	h.mark = mark
	_, err := h.Line.Ask(relay.Query{SQL: markSQL(mark, lockTimeout) + "; LISTEN " + sqltext.QuoteIdent(mark), Limit: relay.Forever})
	// PostgreSQL 19 does not wake a backend for its own notification if another is about to.
	for err == nil && !h.marked {
		err = h.Line.Replies.Receive()
	}
	return err
}

// deliverReceived gives the client its backend's notifications, behind those that are due and that the backend has not had.
func (h *Handover) deliverReceived(ctx context.Context) (err error) {
	c := h.Client
	var shared stream
	defer shared.free()
	for err == nil && c.Due() && !shared.overflowed() {
		shared.last, err = c.Take(ctx, shared.last, h.Line.Conn.Param("client_encoding"))
		shared.spill(pieceSize)
	}
	if err != nil {
		return err
	} else if h.received.overflowed() || c.Due() {
		return notify.Overflow()
	}
	return join(&shared, &h.received, func(n notification) error {
		had := len(*h.Pending)
		*h.Pending = append(*h.Pending, n...)
		if c.showSenders((*h.Pending)[had:]); len(*h.Pending) < pieceSize {
			return nil
		}
		return h.Flush()
	})
}
