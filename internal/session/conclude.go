package session

import (
	"errors"
	"slices"
	"time"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/lease"
)

var errMisplacedScrub = errors.New("a transaction that should have ended is still open")

// conclude runs the queued messages, which end in one that the server answers with ReadyForQuery.
func (s *session) conclude() error {
	l := s.link
	l.asked, l.ends = true, l.executed && !s.inBlock()
	if err := s.exchangeBut(s.scrubAhead()); err != nil {
		return err
	}
	if err := s.endThwarted(); err != nil {
		return err
	}
	l.noteReady(s.tx)
	s.widen()
	if err := s.secure(s.checked()); err != nil {
		return err
	}
	if !l.replaySince.IsZero() {
		s.m.metrics.replays.Observe(time.Since(l.replaySince).Seconds())
	}
	scrubbing, resets := s.lease.Phase() == lease.Scrubbing, l.resets
	switch {
	case s.tx == wire.TxIdle:
		return s.endLease(true)
	case scrubbing && s.tx == wire.TxOpen:
		return l.lose(errMisplacedScrub)
	case scrubbing: // the request has failed, and so does the scrub
		if err := s.exchange(); err != nil {
			return err
		}
		s.lease.Run()
	}
	l.inFlight = inFlight{}
	if resets && l.runs && s.tx == wire.TxOpen { // outside a transaction, save does this
		if err := s.restoreName(&l.reach.State); isRefusal(err) {
			s.out = asServerError(err).Append(s.out)
		}
	}
	l.asked = false
	s.reportParams()
	return s.ready()
}

// endLease answers a request that has left no transaction open, and gives up the backend unless it is pinned.
// Neither the client nor the pool waits for the other. synced says that the client is owed a ReadyForQuery.
func (s *session) endLease(synced bool) error {
	s.link.inFlight, s.link.asked = inFlight{}, false
	s.setRunning(nil)
	var err error
	switch scrubbing := s.lease.Phase() == lease.Scrubbing; {
	case !scrubbing || s.lease.Progress() == lease.Stopped:
		err = s.save()
	case s.lease.Progress() == lease.Confirmed:
		s.reportParams()
		err = s.giveBack()
	default:
		s.reportParams()
	}
	if err != nil { // the request's outcome is known, so it is delivered before the session ends
		if synced {
			s.out = wire.AppendReadyForQuery(s.out, s.tx)
		}
		return err
	}
	answer := s.sendReplies
	if synced {
		answer = s.ready
	}
	if err := answer(); err != nil || s.link == nil {
		return err
	}
	defer s.readDelay.endNow(time.Now())
	return s.giveBack()
}

// maxScrubAhead bounds the names in a scrub that follows a request, since the server may not read it at once.
const maxScrubAhead = 256

// scrubAhead saves round trips: if the queued request should end the transaction, and is expected to leave nothing
// but sequences' values, the scrub goes behind it. It returns how many messages then follow the request's last.
func (s *session) scrubAhead() int {
	l := s.link
	ends := (s.tx == wire.TxIdle || l.closes) && !l.opens && !l.mixed && s.asciiSafe
	if !ends || l.copies || s.skipping || l.ops.Head() == nil || s.holds != 0 {
		return 0
	}
	if s.widen(); !s.leftNothing() || l.reach.Size() > maxScrubAhead || s.settings.Size()+s.given.Size()+l.absent.size > maxAhead/4 {
		return 0
	}
	request, end := len(l.ops.Pending()), op{hidden: true, asked: true}
	shares := l.endsInCommit() // sharing its Sync spares the server a send
	if shares {
		l.send, end.hidden = l.send[:len(l.send)-wire.HeaderLen], false
		l.ops.Pop()
	}
	test := s.test()
	if l.probing = l.bound && l.reach.MayDraw(); l.probing {
		s.queueSequenceProbe(&test)
	}
	s.queueScrub(&test)
	if l.sync(end); shares {
		return 0
	}
	return len(l.ops.Pending()) - request
}

// leftNothing reports whether, by the hint, a scrub would take nothing from the client but sequences' values.
func (s *session) leftNothing() bool {
	l, r := s.link, &s.link.reach
	effects := classify.Lasting | classify.Taints | classify.ChangesSchema
	if !s.hadTemporary {
		effects |= classify.Creates
	}
	unknown := func(name string) bool { return !s.knows(name) }
	return !r.Effects.Has(effects) && len(r.Settings) == 0 && !slices.ContainsFunc(r.Locals, unknown) &&
		len(l.lent) == 0 && r.Complete(s.catalog.LastChange())
}

// endsInCommit reports whether the queued messages end with the client's Execute of a COMMIT, and its Sync.
func (l *link) endsInCommit() bool {
	ops := l.ops.Pending()
	n := len(ops)
	if n < 2 || ops[n-1].typ != wire.MsgSync || ops[n-1].hidden {
		return false
	}
	last := &ops[n-2]
	return last.typ == wire.MsgExecute && last.stmt != nil && last.stmt.Summary.Only() == classify.Commit
}

// readDelay is the latest stretch for which a client was not read, because its scrub was running or memory was short.
// If the database stalls, that can be long, and the client's next insert has been waiting meanwhile.
type readDelay struct {
	length time.Duration
	ended  time.Time
}

func (d *readDelay) endNow(began time.Time) {
	d.ended = time.Now()
	d.length = d.ended.Sub(began)
}

// take returns how long the request that has just been read may have waited. The later it came, the less.
func (d *readDelay) take() (waited time.Duration) {
	if d.length > 0 {
		waited, d.length = max(0, d.length-time.Since(d.ended)), 0
	}
	return waited
}
