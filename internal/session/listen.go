package session

import (
	"bytes"
	"slices"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/sqltext"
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
	received  []byte // notifications that came to the leased backend
}

// follow takes each command that completes.
func (ch *channelChanges) follow(c *classify.Command, rolledBack bool) {
	switch c.Verb {
	case classify.Unlisten, classify.UnlistenAll, classify.DiscardAll:
		ch.pending = append(ch.pending, *c)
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

func (s *session) listen(channel string) *wire.Error {
	if s.listener == nil {
		s.listener = s.m.hub.Subscriber(s.client.Login, s.wake)
		s.listener.SetEncoding(s.param("client_encoding"))
	}
	ctx := s.waitContext()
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
		if e := s.listen(commands[i].Name.String()); e != nil {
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

// lendChannels has the backend listen too, if a transaction starts with a statement that looks at the channels.
func (s *session) lendChannels(summary *classify.Summary) {
	l := s.link
	if s.listener == nil || s.tx != wire.TxIdle || l.bound || !s.catalog.Has(&summary.Footprint, classify.ListsChannels) {
		return
	}
	for _, channel := range s.listener.Channels() {
		l.run("LISTEN " + sqltext.QuoteIdent(channel))
	}
	l.sync(op{hidden: true})
	l.footprint.Effects |= classify.Listens
	l.channel.lent = true
}

// settleChannels moves the lease's changes to the hub.
func (s *session) settleChannels(effects classify.Effects) error {
	l := s.link
	ch := &l.channel
	ch.end(!ch.failed)
	var moved, before []string
	if s.listener != nil && effects.Has(classify.Listens) {
		before = s.listener.Channels()
	}
	if effects.Has(classify.Listens) {
		s.m.metrics.probes.channels.Inc()
		rows, err := s.ask("SELECT pg_catalog.pg_listening_channels()")
		if err != nil {
			return err
		}
		for _, row := range rows {
			if e := s.listen(row[0]); e != nil {
				return e.WithSeverity("FATAL")
			}
			moved = append(moved, row[0])
		}
	}
	if s.listener == nil {
		s.out = append(s.out, ch.received...)
		return nil
	}
	if len(ch.committed) > 0 || ch.lent && !l.failed {
		for _, channel := range s.listener.Channels() {
			if !slices.Contains(moved, channel) && (ch.lent && !l.failed || ch.drops(channel)) {
				s.listener.Unlisten(channel)
			}
		}
	}
	if len(moved) > 0 {
		if _, err := s.ask("UNLISTEN *"); err != nil {
			return err
		}
	}
	if len(ch.received) > 0 || effects.Has(classify.Notifies) {
		return s.catchUpNotifications(before)
	}
	return nil
}

// catchUpNotifications delivers all that has been committed, as the server does before it answers a NOTIFY.
// While both the hub and the leased backend listened, each got a copy, and the client must get only one.
// The hub alone serves the channels that it had before the lease, since its copy may come later than Sync.
func (s *session) catchUpNotifications(before []string) error {
	err := s.listener.Sync(s.ctx)
	var taken []byte
	for size := -1; err == nil && len(taken) > size && len(taken) < s.m.cfg.maxMessage(); {
		size = len(taken)
		taken, err = s.listener.Take(taken)
	}
	copies := map[string]int{}
	for _, body, rest, ok := wire.Cut(taken); ok; _, body, rest, ok = wire.Cut(rest) {
		copies[string(body)]++
	}
	for typ, body, rest, ok := wire.Cut(s.link.channel.received); ok; typ, body, rest, ok = wire.Cut(rest) {
		const pidSize = 4
		channel, _, _ := bytes.Cut(body[min(pidSize, len(body)):], []byte{0})
		copies[string(body)]--
		if copies[string(body)] < 0 && !slices.Contains(before, string(channel)) {
			s.out = wire.Append(s.out, typ, body)
		}
	}
	s.out, s.link.channel.received = append(s.out, taken...), nil
	if err != nil {
		return asServerError(err).WithSeverity("FATAL")
	}
	return nil
}
