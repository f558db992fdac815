package session

import (
	"cmp"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/hint"
	"pgcarpool/internal/session/lease"
	"pgcarpool/internal/session/prepared"
	"pgcarpool/internal/upstream/pool"
)

// A server never refuses a valid BEGIN or SET, so clients send further statements without waiting for the answer. When the
// proxy refuses one, for want of a backend, those must not run as if it had never been asked.

// intent is what a request that has yet to run anything would do to the statements that follow it.
type intent struct {
	refused  bool // outside a transaction
	opens    bool // it leaves a transaction open
	sets     bool // it changes a setting or the role
	prepares bool // it may leave something else that they rely on, such as a lock or a temporary table
	stays    bool // it, or an earlier one of a transaction that has failed without a backend, is known to leave one of those

	dropped []*prepared.Statement // by a DEALLOCATE; see addLeavings
	unread  *classify.Footprint   // of its statements that name what has not been looked up
	unnamed *prepared.Statement   // what a refused or skipped Parse would have made the unnamed statement
}

// noteIntent takes each message for as long as the proxy could refuse its request, or has.
func (s *session) noteIntent(typ byte, body []byte) {
	if s.lease.Phase() == lease.Failed {
		if s.skipping { // or it may end the transaction; if not, it is noted as it is turned away
			s.addMessage(typ, body)
		}
		return
	}
	if !s.midPipeline && !s.skipping {
		s.intent = intent{}
	}
	if s.intent.refused || !s.skipping && (s.link == nil || !s.link.bound) {
		s.addMessage(typ, body)
	}
}

func (s *session) addMessage(typ byte, body []byte) {
	n := s.needOf(typ, body)
	if s.skipping {
		s.queryNoted = false
	}
	if typ == wire.MsgBind && len(s.bind.Statement) == 0 && s.intent.unnamed != nil {
		n.first = s.intent.unnamed
	} else if typ == wire.MsgBind && n.first == nil {
		n.first = s.statements.Refused(classify.NameOf(s.bind.Statement))
	}
	if n.first != nil {
		s.addIntent(n.first, n.params)
	}
	if s.skipping {
		s.noteUnparsed(typ, body)
	}
}

// noteUnparsed takes a message that the server will not get, and reports whether it is a Parse of the unnamed statement.
func (s *session) noteUnparsed(typ byte, body []byte) bool {
	if typ != wire.MsgParse || s.parse.Decode(body) != nil || len(s.parse.Name) > 0 {
		return false
	}
	s.intent.unnamed = s.statements.Create(&s.parse, s.parsing)
	return true
}

func (s *session) addIntent(st *prepared.Statement, params [][]byte) {
	i, summary := &s.intent, s.summaryOf(st)
	i.opens = summary.Opens || i.opens && !summary.Has(classify.Commit, classify.Rollback)
	s.addLeavings(st, params)
	for k := range summary.Commands {
		if c := &summary.Commands[k]; c.Verb == classify.Execute && s.statements.Named[c.Name] != nil {
			s.addLeavings(s.statements.Named[c.Name], nil)
		}
	}
}

// addLeavings adds what a statement would leave in the session.
func (s *session) addLeavings(st *prepared.Statement, params [][]byte) {
	i, summary := &s.intent, s.summaryOf(st)
	// A driver that evicts a statement relies only on its name being free for a Parse, which can be arranged.
	if summary.Only() == classify.Deallocate && s.link == nil {
		if old := s.statements.Get(summary.Commands[0].Name.Bytes()); old == nil {
			return
		} else if old.Source == nil {
			i.dropped = append(i.dropped, old)
			return
		}
	}
	i.sets = i.sets || len(summary.Settings) > 0 || summary.Effects.Has(classify.AnySetting)
	for _, p := range summary.SettingParams {
		i.sets = i.sets || !p.Local
	}
	r := s.resolve(st, params)
	if i.addReach(r); r.Unread {
		i.unread = cmp.Or(i.unread, new(classify.Footprint))
		i.unread.Add(&summary.Footprint)
	}
}

func (i *intent) addReach(r *hint.Reach) {
	i.stays = i.stays || i.sets || len(r.Settings) > 0 || r.Effects.Has(classify.Holds)
	i.prepares = i.prepares || len(r.Settings) > 0 || r.Effects.Has(classify.Lasting|classify.Creates)
}

// lookUpIntent reads what a refused request names, on a backend that no client can take. What stays unread may leave anything.
func (s *session) lookUpIntent(i *intent) {
	if i.unread == nil {
		return
	}
	var r hint.Reach
	if !s.m.pool.Down() {
		s.refresh(s.asideFor(s.m.pool.Patience(pool.Session)), i.unread, nil, s.catalog.LastChange())
	}
	s.catalog.Widen(i.unread, s.path, &r)
	i.addReach(&r)
	i.prepares = i.prepares || r.Unread
}

// relies reports whether a client goes on from a transaction that has failed without a backend as if that had left something.
func (s *session) relies(next *prepared.Statement) bool {
	if s.lease.Phase() != lease.Failed {
		return false
	}
	if next != nil && s.summaryOf(next).Recovers() && next.Summary.Commands[0].Verb == classify.Rollback {
		return false
	}
	s.lookUpIntent(&s.intent)
	return s.intent.stays
}

// errMissed ends a session whose client takes a failed transaction's SET for done, since it does not roll back.
func errMissed() *wire.Error {
	e := wire.Fatalf("25P02", "this transaction got no backend, and later statements could rely on a setting or a lock that it has not made")
	e.Hint = "Connect again. End a transaction with ROLLBACK once it has failed."
	return e
}

// errForsaken ends a session at a request that was sent behind a refused one, and could rely on it.
func errForsaken() *wire.Error {
	e := wire.Fatalf("08006", "an earlier statement got no backend, and this one could rely on a setting or a lock that it has not made")
	e.Detail = notRun
	return e
}

// turnAwayMessage refuses a request at one of its messages. As on a server, a Parse that fails leaves no unnamed statement.
func (s *session) turnAwayMessage(e *wire.Error, typ byte, body []byte) error {
	if s.lease.Phase() == lease.Failed {
		s.addMessage(typ, body)
	}
	if s.noteUnparsed(typ, body) {
		s.statements.Put(nil, nil)
	} else if typ == wire.MsgParse && s.tx == wire.TxIdle {
		s.setAside(body)
	}
	return s.turnAway(e, typ == wire.MsgQuery || typ == wire.MsgFunctionCall)
}

// setAside takes a Parse of a request that was refused outside a transaction.
func (s *session) setAside(body []byte) {
	if p := &s.parse; p.Decode(body) == nil && len(p.Name) > 0 {
		s.statements.SetAside(classify.NameOf(p.Name), s.statements.Create(p, s.parsing))
	}
}

// followRefused lets a client either use a statement whose Parse was refused, or prepare its name again.
func (s *session) followRefused(typ byte, body []byte) {
	all := &s.statements
	switch {
	case typ == wire.MsgParse && s.skipping && s.intent.refused:
		s.setAside(body)
	case typ == wire.MsgParse && s.parse.Decode(body) == nil && len(s.parse.Name) > 0:
		all.ForgetRefused(classify.NameOf(s.parse.Name))
		if st := all.Get(s.parse.Name); st != nil && st.Refused && !s.skipping && all.Copy(st) == prepared.Absent {
			all.Put(s.parse.Name, nil)
		}
	case s.skipping || !all.AnyRefused():
	case typ == wire.MsgBind && s.bind.Decode(body) == nil:
		s.takeUp(s.bind.Statement)
	case typ == wire.MsgParse || typ == wire.MsgQuery:
		if st := s.needOf(typ, body).first; st != nil && s.summaryOf(st).Only() == classify.Deallocate {
			s.takeUp(st.Summary.Commands[0].Name.Bytes())
		}
	}
}

// takeUp gives a name the statement that is set aside under it.
func (s *session) takeUp(name []byte) {
	st := s.statements.Refused(classify.NameOf(name))
	if st != nil && s.roomFor(prepared.SizeOf(len(st.SQL), len(st.Declared))) == nil {
		s.statements.Put(name, st)
	}
}

// turnAway refuses a request that has not reached the server.
func (s *session) turnAway(e *wire.Error, whole bool) error {
	s.intent.refused = s.tx == wire.TxIdle
	return s.refuse(e, whole)
}

// refuse fails a request that has certainly stored nothing. If its end has yet to come, the rest is skipped.
func (s *session) refuse(e *wire.Error, whole bool) error {
	if s.stoppedByKill(e) {
		return errKilled()
	}
	if s.queryNoted = false; e != nil && e.Fatal() {
		s.midPipeline = !whole
		return s.tellLoss(e.WithSeverity("ERROR"), s.tx != wire.TxIdle)
	} else if e != nil {
		s.out = e.Append(s.out)
	}
	if whole {
		return s.endUnsent()
	}
	s.midPipeline, s.skipping = false, true
	return s.sendReplies()
}

// endUnsent ends a request that has not reached the server. If it was refused, the transaction that it would have opened
// has failed. What else it would have left cannot be made up for, so the session ends.
func (s *session) endUnsent() error {
	i := s.intent
	fails := s.lease.Phase() == lease.Failed || i.refused && i.opens
	if s.intent = (intent{}); fails {
		s.intent = intent{stays: i.stays, unread: i.unread}
	}
	if !i.refused {
		return s.ready()
	}
	for _, st := range i.dropped {
		st.Refused = true
	}
	ends := i.sets || i.opens && s.link != nil
	followed := false
	if !ends && (i.prepares || i.unread != nil) && !i.opens { // a client that waits for the answer may try again
		var err error
		if followed, err = s.awaitMore(0, false); err != nil {
			return err
		} else if followed {
			s.lookUpIntent(&i)
			ends = i.prepares
		}
	}
	if ends {
		s.m.log.Warn("ending a session whose later statements could rely on a refused one", "client", s.client.Raw.RemoteAddr())
		s.m.metrics.ended.stateLost.Inc()
		if s.midPipeline = false; followed && s.link == nil && s.listener == nil { // a mere close would leave that request in doubt
			s.doom, s.habit = errForsaken(), outOfHabit
			return s.ready()
		}
		return s.tellLoss(nil, i.opens)
	}
	if i.opens {
		s.failBegun()
	}
	return s.ready()
}
