package session

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/notify"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// A leased backend listens on its session's channels, beside the hub. So whatever a statement does with them, in a
// function or under a savepoint, the server works out the result, and its list is read when the transaction has ended.
//
// While a new channel moves to the hub, both get its notifications, each in its own time.
// All listeners read one queue, though, so a notification of our own marks the same place in both streams:
// the backend supplies what precedes the mark, and the hub what follows.

// lentAtOnce keeps what is sent before an answer is read within maxAhead.
const lentAtOnce = 128

// lendChannels has an idle backend listen on the session's channels.
func (s *session) lendChannels() error {
	l := s.link
	if s.listener == nil || l.work.channel.Lent != nil {
		return nil
	}
	l.work.channel.Lent = s.listener.Channels()
	if lost := s.lostChannels(); lost != nil {
		return lost
	}
	s.listener.Claim(l.Conn.PID, s.pid)
	for some := range slices.Chunk(l.work.channel.Lent, lentAtOnce) {
		l.work.reach.Kinds |= plain.Channels
		if err := s.listenOnBackend(some); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) listenOnBackend(channels []string) (err error) {
	l, own := s.link, relay.Asked()
	for range askAttempts {
		l.Undefer()
		l.Execute("SELECT pg_catalog.set_config('statement_timeout', '0', true), pg_catalog.set_config('client_encoding', $1, true)", own, notify.Unconverted)
		for _, channel := range channels {
			l.Execute("LISTEN "+sqltext.QuoteIdent(channel), own)
		}
		l.Sync(own)
		if _, err = s.takeAnswer(); !wire.HasCode(err, wire.CodeCancelled) {
			break
		}
	}
	return err
}

const channelsSQL = "SET LOCAL statement_timeout = 0; SET LOCAL client_encoding = " + notify.Unconverted + "; SELECT pg_catalog.pg_listening_channels()"

// settleChannels moves the lease's changes to the hub, and leaves the backend with no channel.
func (s *session) settleChannels() error {
	ch := &s.link.work.channel
	if s.holds &^= carry.Unmarked; ch.Lent == nil && !s.link.work.reach.Kinds.Has(plain.Channels) {
		return nil
	}
	s.m.metrics.Probes.Channels.Inc()
	rows, err := s.ask(channelsSQL)
	switch listed := slices.Concat(rows...); {
	case err == nil && (s.listensAlone() || ch.Lent == nil && s.hubIsShutOut(listed)):
		s.keepChannels(listed)
	case err == nil:
		err = s.adoptChannels(listed)
	case ch.Lent == nil:
		return err // it may be tried again, since the hub delivers nothing meanwhile
	}
	*ch = carry.Channels{}
	if err != nil { // the client may have missed notifications
		return sqlerr.From(err).WithSeverity("FATAL")
	}
	return nil
}

// adoptChannels makes the backend's channels those of the session.
func (s *session) adoptChannels(listed []string) error {
	ch := &s.link.work.channel
	s.link.noteUnmarked()
	kept := map[string]bool{}
	if ch.Lent != nil {
		onBackend := setOf(listed)
		var left []string
		for _, channel := range ch.Lent {
			if onBackend[channel] {
				kept[channel] = true
			} else {
				left = append(left, channel)
			}
		}
		s.listener.Unlisten(left...)
	}
	if len(listed) > len(kept) || !ch.AllOn(kept) {
		return s.handOver(listed, kept)
	}
	if len(kept) == 0 {
		return nil
	}
	if s.link.needsMark() {
		return s.handOver(listed, kept)
	}
	return s.leaveToHub()
}

// leaveToHub ends the listening of a backend that has had no notification which the hub lacks.
func (s *session) leaveToHub() error {
	if _, err := s.ask("UNLISTEN *"); err != nil {
		return err
	}
	ctx := s.signals.Context() // after a cancel, others' notifications only come later
	if s.link.mayHaveNotified() {
		ctx = s.ctx // its own must come within the lease
	}
	_ = s.listener.Sync(ctx)
	return nil
}

// handOver moves the backend's channels to the hub, and delivers all notifications up to then, each once.
// The hub has had those that are kept all along.
func (s *session) handOver(channels []string, kept map[string]bool) error {
	l, mark := s.link, relay.NewName()
	if e := s.listen(s.ctx, channels); e != nil { // it has committed, so a cancel is too late
		return e
	}
	if err := s.listener.ListenForMark(s.ctx, mark); err != nil {
		return sqlerr.OfWait(s.ctx, err)
	}
	defer s.listener.Unlisten(mark)
	err := s.sendMark(mark, markPatience)
	if noneCanNotify(err) { // then none is under way
		if l.work.channel.AllOn(kept) && (len(kept) == 0 || s.doWithoutMark()) {
			return s.leaveToHub()
		}
		err = s.sendMark(mark, "0")
	}
	if err == nil {
		_, err = s.ask("UNLISTEN *")
	}
	if err != nil {
		return err
	}
	if err = s.listener.SyncTo(s.ctx, mark, kept); err == nil && !l.work.channel.AllOn(kept) {
		err = s.deliverReceived()
	}
	if err == nil {
		l.unmarked, l.work.marked = false, true
	}
	return err
}

// deliverReceived gives the client its backend's notifications, behind those that are due and that the backend has not had.
func (s *session) deliverReceived() (err error) {
	l := s.link
	var shared []byte
	for err == nil && s.listener.Due() && len(shared) <= carry.MaxReceived {
		shared, err = s.listener.Take(s.ctx, shared, l.Conn.Param("client_encoding"))
	}
	if err != nil {
		return err
	} else if l.work.channel.Overflowed() || s.listener.Due() {
		return notify.Overflow()
	}
	own, had := l.work.channel.Received, len(s.out)
	carry.ReplaceSender(own, l.Conn.PID, s.pid)
	s.out = slices.Concat(s.out, carry.Without(shared, own), own)
	s.showSenders(s.out[had:])
	return nil
}

// receiveNotification takes one from the backend. Where the hub has none for the client, they need not pile up behind a reply that is held back.
func (s *session) receiveNotification(body []byte) (err error) {
	ch := &s.link.work.channel
	if ch.Receive(body); ch.Lent == nil && len(ch.Received) > maxWhole {
		var earlier []byte
		earlier, s.out = carry.Sift(s.out)
		s.link.work.flight.Noticed = 0
		_, err = s.Write(append(earlier, s.takeReceived()...))
	}
	return err
}

// takeReceived returns the backend's notifications so far, as the client is to see them.
func (s *session) takeReceived() (own []byte) {
	l := s.link
	own, l.work.channel.Received = l.work.channel.Received, nil
	carry.ReplaceSender(own, l.Conn.PID, s.pid)
	s.showSenders(own)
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
	return "SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = " + lockTimeout + "; NOTIFY " + sqltext.QuoteIdent(mark)
}

// sendMark notifies a channel, and returns when the backend has read the queue up to there.
func (s *session) sendMark(mark, lockTimeout string) error {
	ch := &s.link.work.channel
	ch.Mark = mark
	_, err := s.ask(markSQL(mark, lockTimeout) + "; LISTEN " + sqltext.QuoteIdent(mark))
	// PostgreSQL 19 does not wake a backend for its own notification if another is about to.
	for err == nil && !ch.Marked {
		err = s.receive()
	}
	return err
}
