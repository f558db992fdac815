// Package listen gives a client its notifications, each once and in order, whichever backends it uses.
//
// A client listens through the hub. While it has a backend, that listens on the same channels. So whatever a statement
// does with them, in a function or under a savepoint, the server works out the result, and its list is read when the
// transaction has ended.
package listen

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/notify"
)

// Client is one that may listen.
type Client struct {
	*notify.Subscriber // nil until its first LISTEN

	PID  uint32 // the one that it got at its login
	Told uint32 // what its last SELECT of pg_backend_pid() gave
}

// HasListened reports whether it has a Subscriber.
func (c *Client) HasListened() bool { return c.Subscriber != nil }

// IsPlain reports whether the server would take a channel's name as it is, with nothing to convert, fold or cut.
// The node answers such a LISTEN or UNLISTEN itself.
func IsPlain(name *classify.Name) bool {
	return sqltext.IsASCII(name.Bytes()) && len(name.Bytes()) < len(name)-1
}

// Drop takes an UNLISTEN, or any other command that drops all channels.
func (c *Client) Drop(command *classify.Command) {
	switch {
	case !c.HasListened():
	case command.Verb == classify.Unlisten:
		c.Unlisten(command.Name.String())
	default:
		c.UnlistenAll()
	}
}

// Lost returns the error with which its subscription has ended, or nil.
func (c *Client) Lost() *wire.Error {
	if !c.HasListened() {
		return nil
	}
	return c.Subscriber.Lost()
}

// Deliver adds to pending all that are due, or else some of those that wait. flush empties it in between.
func (c *Client) Deliver(ctx context.Context, pending *[]byte, encoding string, flush func() error) (err error) {
	for err == nil {
		had := len(*pending)
		*pending, err = c.Take(ctx, *pending, encoding)
		if c.showSenders((*pending)[had:]); err != nil || !c.Due() {
			break
		}
		err = flush()
	}
	return err
}

// showSenders takes notifications of which the client's own have its process ID. A client knows those by the ID that it
// was told last, so they get that one, and no other may have it.
func (c *Client) showSenders(notifications []byte) {
	if c.Told != 0 {
		replaceSender(notifications, c.Told, 0)
		replaceSender(notifications, c.PID, c.Told)
	}
}
