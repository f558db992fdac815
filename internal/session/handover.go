package session

import (
	"slices"

	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/carry"
	"pgcarpool/internal/session/classify"
)

// While a channel moves from a leased backend to the hub, both get its notifications, each in its own time.
// All listeners read one queue, though, so a notification of our own marks the same place in both streams:
// the backend supplies what precedes the mark, and the hub what follows.

// lendChannels has the backend listen on the session's channels too, before a statement that looks at them or
// changes them. Its stream then has the order of notifications on old and new channels.
func (s *session) lendChannels(summary *classify.Summary, effects classify.Effects) error {
	l := s.link
	ch := &l.channel
	if s.listener == nil {
		return nil
	}
	switch {
	case s.tx == wire.TxIdle && !l.bound && effects.Has(classify.ListsChannels):
		if ok, err := s.maySync(); !ok {
			return err
		}
		s.queueListens()
		l.sync(op{hidden: true})
		ch.Lent, ch.Touched = true, true
	case !ch.Lent && summary.Calls("pg_listening_channels") && len(s.listener.Channels()) > 0:
		l.fail(errListedLate())
	case summary.Has(classify.DiscardAll):
		ch.Touched = true
	case summary.Has(classify.Listen, classify.Unlisten, classify.UnlistenAll):
		if !ch.Touched && s.tx != wire.TxFailed {
			s.queueListens()
		}
		ch.Touched = true
	}
	return nil
}

// errListedLate stands in for an incomplete list: a LISTEN lent now would take effect only at the commit.
func errListedLate() *wire.Error {
	e := wire.Errorf("0A000", "pgcarpool cannot list a session's channels inside a transaction block")
	e.Hint = "Call pg_listening_channels() outside one."
	return e
}

func (s *session) queueListens() {
	for _, channel := range s.listener.Channels() {
		s.link.run("LISTEN " + sqltext.QuoteIdent(channel))
		s.link.reach.Effects |= classify.Listens
	}
}

// settleChannels moves the lease's changes to the hub.
func (s *session) settleChannels(effects classify.Effects) error {
	ch := &s.link.channel
	ch.End(!ch.Failed)
	var listed []string
	if effects.Has(classify.Listens) {
		s.m.metrics.probes.channels.Inc()
		rows, err := s.ask("SELECT pg_catalog.pg_listening_channels()")
		if err != nil {
			return err
		}
		listed = slices.Concat(rows...)
	}
	kept := s.keepChannels(listed)
	if slices.ContainsFunc(listed, func(channel string) bool { return !kept[channel] }) {
		return missed(s.handOver(listed, kept))
	}
	if len(listed) > 0 {
		if _, err := s.ask("UNLISTEN *"); err != nil {
			return err
		}
	}
	s.out = append(s.out, carry.OnChannels(ch.Received, kept, false)...) // the hub has the others
	// The server delivers all that has been committed before it answers a NOTIFY.
	if len(kept) > 0 && (len(ch.Received) > 0 || effects.Has(classify.Notifies)) {
		return missed(s.catchUpNotifications())
	}
	return nil
}

// missed makes an error end the session, whose client may have missed notifications.
func missed(err error) error {
	if err == nil {
		return nil
	}
	return asServerError(err).WithSeverity("FATAL")
}

// keepChannels drops the hub's channels that the lease has left, and returns the others.
func (s *session) keepChannels(listed []string) map[string]bool {
	l := s.link
	if s.listener == nil {
		return nil
	}
	kept := map[string]bool{}
	for _, channel := range s.listener.Channels() {
		if (l.channel.Lent && !l.failed || l.channel.Drops(channel)) && !slices.Contains(listed, channel) {
			s.listener.Unlisten(channel)
		} else {
			kept[channel] = true
		}
	}
	return kept
}

// catchUpNotifications delivers what the hub has for the client, up to the present.
func (s *session) catchUpNotifications() error {
	err := s.listener.Sync(s.ctx)
	limit := len(s.out) + s.m.cfg.maxMessage()
	for size := -1; err == nil && len(s.out) > size && len(s.out) < limit; {
		size = len(s.out)
		err = s.takeNotifications()
	}
	return err
}

// handOver moves the backend's channels to the hub, and delivers all notifications up to then, each once.
// The hub has had those that are kept all along.
func (s *session) handOver(channels []string, kept map[string]bool) error {
	mark := newName()
	for _, channel := range append(channels, mark) {
		if e := s.listen(s.ctx, channel); e != nil { // it has committed, so a cancel is too late
			return e
		}
	}
	defer s.listener.Unlisten(mark)
	quoted := sqltext.QuoteIdent(mark)
	// A backend reads the queue when it is idle, so each query's effect is complete before the next.
	for _, sql := range []string{
		"SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = 0; LISTEN " + quoted + "; NOTIFY " + quoted,
		"UNLISTEN *",
	} {
		if _, err := s.ask(sql); err != nil {
			return err
		}
	}
	shared, later, err := s.takeUpTo(mark)
	if err != nil {
		return err
	}
	own, _, _ := carry.CutAt(s.link.channel.Received, mark)
	s.out = slices.Concat(s.out, carry.Without(carry.OnChannels(shared, kept, true), own), own, later)
	s.link.channel.Received = nil
	return nil
}

// takeUpTo takes the hub's notifications until that on the channel mark, and cuts them there.
func (s *session) takeUpTo(mark string) (before, after []byte, err error) {
	for found := false; !found; {
		var taken []byte
		if err = s.listener.Sync(s.ctx); err == nil {
			taken, err = s.listener.Take(nil)
		}
		if err != nil {
			return nil, nil, err
		}
		taken, after, found = carry.CutAt(taken, mark)
		before = append(before, taken...)
	}
	return before, after, nil
}
