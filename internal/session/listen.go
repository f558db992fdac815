package session

import (
	"context"
	"slices"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// A session listens through the hub. A LISTEN that ran on a leased backend, in a transaction or a function,
// is found by a probe and moved to the hub. An UNLISTEN leaves nothing to find there, so it is followed here.

// channelChanges is what a lease has done to the session's channels.
type channelChanges struct {
	pending   []classify.Command // UNLISTENs of the open transaction, and the savepoints after the first
	committed []classify.Command
	failed    bool   // the open transaction will roll back unless it returns to a savepoint
	lent      bool   // the backend listened on all of them, so its list is the whole truth
	touched   bool   // a statement has listened, or ceased to, so it is too late to lend
	received  []byte // notifications that came to the leased backend
}

// follow takes each command that completes.
func (ch *channelChanges) follow(c *classify.Command, rolledBack bool) {
	switch c.Verb {
	case classify.Unlisten, classify.UnlistenAll:
		ch.pending = append(ch.pending, *c)
	case classify.DiscardAll: // which commits by itself
		ch.committed = append(ch.committed, *c)
	case classify.Savepoint:
		if len(ch.pending) > 0 {
			ch.pending = append(ch.pending, *c)
		}
	case classify.RollbackTo:
		ch.pending, ch.failed = ch.pending[:ch.savepoint(c.Name)+1], false
	case classify.Release:
		from := max(ch.savepoint(c.Name), 0)
		kept := slices.DeleteFunc(ch.pending[from:], func(c classify.Command) bool { return c.Verb == classify.Savepoint })
		ch.pending = ch.pending[:from+len(kept)]
	case classify.Commit, classify.Rollback:
		ch.end(!rolledBack)
	}
}

// savepoint returns the index of the latest savepoint of this name, or -1 if it is older than all.
func (ch *channelChanges) savepoint(name classify.Name) int {
	for i, c := range slices.Backward(ch.pending) {
		if c.Verb == classify.Savepoint && c.Name == name {
			return i
		}
	}
	return -1
}

func (ch *channelChanges) end(committed bool) {
	if committed {
		ch.committed = append(ch.committed, ch.pending...)
	}
	ch.pending, ch.failed = nil, false
}

// drops reports whether a committed command has ended the listening on a channel.
func (ch *channelChanges) drops(channel string) bool {
	return slices.ContainsFunc(ch.committed, func(c classify.Command) bool {
		return c.Verb == classify.UnlistenAll || c.Verb == classify.DiscardAll || c.Verb == classify.Unlisten && c.Name.String() == channel
	})
}

func (s *session) listen(ctx context.Context, channel string) *wire.Error {
	if s.listener == nil {
		s.listener = s.m.hub.Subscriber(s.client.Login, s.wake)
		s.listener.SetEncoding(s.param("client_encoding"))
	}
	if err := s.listener.Listen(ctx, channel); err != nil {
		return waitError(ctx, err)
	}
	return nil
}

// listenToAll runs LISTEN commands, all or none.
func (s *session) listenToAll(commands []classify.Command) *wire.Error {
	var before []string
	if s.listener != nil && len(commands) > 1 {
		before = s.listener.Channels()
	}
	for i := range commands {
		if e := s.listen(s.waitContext(), commands[i].Name.String()); e != nil {
			for _, c := range commands[:i] {
				if channel := c.Name.String(); !slices.Contains(before, channel) {
					s.listener.Unlisten(channel)
				}
			}
			return e
		}
	}
	return nil
}

func (s *session) unlisten(c *classify.Command) {
	switch {
	case s.listener == nil:
	case c.Verb == classify.Unlisten:
		s.listener.Unlisten(c.Name.String())
	default:
		s.listener.UnlistenAll()
	}
}

func (s *session) takeNotifications() (err error) {
	s.out, err = s.listener.Take(s.out)
	return err
}
