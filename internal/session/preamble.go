package session

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/link"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// A backend never forgets the name of a custom setting, so it suits only clients that have it or are about to make it. A gateway's
// new client shows that only behind a preamble: it first prepares a statement, or takes a local role. Those read no setting, so they
// may run on a backend with the names that such clients usually make. If the next request does not make them, the transaction moves.

// noteUsualNames follows a transaction, before its settings are read back.
func (s *session) noteUsualNames() {
	if s.link.MadeNames() {
		s.catalog.NoteUsualNames(slices.DeleteFunc(slices.Clone(s.link.Work.Reach.Locals), func(name string) bool { return !settings.IsCustom(name) }))
		s.hasItsNames = true
	}
}

// lendsNames adds the usual names to the wanted settings if a request is a preamble, and reports whether it is.
func (s *session) lendsNames(n need, want settings.Set, pins bool) (_ settings.Set, adapts bool) {
	onlyBegins := n.first == nil && !n.runs && s.txn.Begun() // there is no request yet
	if pins || !s.mayLendNames() || !n.preamble && !onlyBegins {
		return want, false
	}
	for name := range s.catalog.UsualNames().All() {
		if !s.env.Knows(name) {
			want = want.With(name, "")
		}
	}
	return want, true
}

// mayLendNames is also true for a client's first transaction: when a gateway starts, all its clients ask before any has shown its names.
func (s *session) mayLendNames() bool {
	return !s.hasItsNames && (!s.hasBegun && s.txn.Begun() || s.catalog.UsualNames() != settings.Set{})
}

// noteLentNames follows, once the request has its backend.
func (s *session) noteLentNames(n need) {
	if s.hasBegun = s.hasBegun || !s.txn.Between(); n.adapts {
		s.link.ForeignNames = nil
		s.link.Work.LentNames = s.link.Conn.Foreign(s.env.Settings)
	}
}

// isPreamble takes the first message of a request, whose statement is n.first.
func (s *session) isPreamble(typ byte, n *need) bool {
	if n.first == nil || !s.mayLendNames() {
		return false
	}
	lone, executes := true, true
	if typ != wire.MsgQuery {
		lone, executes = s.in.Ahead().EndsAfter(typ)
	}
	if !executes {
		blind := s.summaryOf(n.first).Plannable || classify.SetsLocally(n.first.SQL) // the Parse of a SHOW looks for its setting
		return lone && blind && typ == wire.MsgParse && s.queueOfParse(n.first) == pool.PrepareAtOnce
	}
	return lone && !n.overtaken && s.txn.MayKeepLocal() && s.summaryOf(n.first).Count == 1 && classify.SetsLocally(n.first.SQL)
}

// keepPreamble takes one that is about to run on a backend with such names.
func (s *session) keepPreamble(n need) {
	if n.first != nil && n.runs {
		s.txn.KeepLocal(string(n.first.SQL))
	}
}

// settleNames takes the first message of a later request there. It gives up the backend unless that may stay.
func (s *session) settleNames(typ byte, body []byte) {
	l, n := s.link, s.needOf(typ, body)
	switch {
	case n.preamble && !s.txn.Failed():
		s.keepPreamble(n)
		return
	case s.txn.Failed() && n.first != nil && s.summaryOf(n.first).Count > 0 && !n.first.Summary.Recovers(): // the server refuses all of it, in its own words
		return
	case typ == wire.MsgQuery && n.first != nil && link.EndsTransaction(s.summaryOf(n.first)) && !n.first.Summary.Opens:
		return
	}
	want, presumed := s.presume(n, s.proveFirst(n))
	if s.hasItsNames = true; l.Conn.Suits(want) && !s.txn.Failed() {
		l.Work.LentNames, l.Work.Presumed = nil, presumed
		return
	}
	if s.abandon(); s.txn.Failed() {
		s.txn.Strand()
	} else {
		s.txn.Retract()
	}
}

// accountForLocals follows the queuing of a block that has moved.
func (s *session) accountForLocals() {
	for _, sql := range s.txn.Locals() {
		st := &prepared.Statement{SQL: []byte(sql), IsQuery: true}
		v := s.resolve(st, nil)
		s.account(st.Summary, v)
		s.notePlans(st.Summary, v)
		s.link.NoteAdjusts(st.Summary, v)
	}
}
