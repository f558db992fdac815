package session

import (
	"bytes"
	"crypto/rand"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/prepared"
)

// A client's statements live on backends under the proxy's names, where clients that prepared the same thing
// share them. The session's table changes as each message is forwarded, so that later messages of a pipeline
// see the change, and undo takes it back if the server fails or skips the message.

func (s *session) forwardParse(body []byte) error {
	l, p := s.link, &s.parse
	if p.Decode(body) != nil {
		l.fail(errMalformed())
		return nil
	}
	if len(p.Name) > 0 {
		if existing := s.statements.Get(p.Name); existing != nil { // let the server say so
			s.lendName(classify.NameOf(p.Name), existing)
			l.pass(body, op{typ: wire.MsgParse})
			return nil
		}
		if e := s.roomFor(len(p.SQL)); e != nil {
			l.fail(e)
			return nil
		}
	}
	st := s.statements.Create(p, s.parsing)
	if err := s.leadUpToParse(st); err != nil {
		return err
	}
	st.Parsing = s.parsing
	o := op{typ: wire.MsgParse, stmt: st, name: bytes.Clone(p.Name), replaced: s.statements.Put(p.Name, st)}
	if len(p.Name) == 0 && s.nextIs(wire.MsgBind) { // mostly used once, so not worth a name
		l.pass(body, o)
		l.unnamed = st
		return nil
	}
	if len(p.Name) > 0 {
		l.named++
	}
	s.prepareAfresh(st, o)
	if l.lentAll && len(p.Name) > 0 { // or it would be taken for one that a function has deallocated
		s.lend(classify.NameOf(p.Name), st)
	}
	return nil
}

// prepareAfresh parses a statement even if the backend has its like, since only a new Parse tells what the
// text means now.
func (s *session) prepareAfresh(st *prepared.Statement, o op) {
	l := s.link
	st.Copy = s.parseAsBefore(st, st.SQL, o)
	if !s.summaryOf(st).Plannable {
		l.cache.Store(s.keyFor(st), st.Copy)
		return
	}
	l.describe(wire.KindStatement, st.Copy.Name, op{hidden: true, learns: true, stmt: st, prepared: st.Copy})
}

// isDated reports whether a statement's literals would be read differently now than when it was parsed.
func (s *session) isDated(st *prepared.Statement) bool {
	return st.Parsing != s.parsing && s.summaryOf(st).Strings && st.Summary.Plannable
}

// asBefore queues the settings of a statement's own Parse, and returns what queues the present ones again.
func (s *session) asBefore(st *prepared.Statement) (restore func()) {
	if !s.isDated(st) {
		return func() {}
	}
	s.link.run(adjustingSQL(s.parsing, st.Parsing))
	return func() { s.link.run(adjustingSQL(st.Parsing, s.parsing)) }
}

func (s *session) parseAsBefore(st *prepared.Statement, sql []byte, o op) *prepared.Copy {
	defer s.asBefore(st)()
	return s.link.parse(sql, st.Params(), o)
}

// keyFor returns the key under which a classified statement is shared.
func (s *session) keyFor(st *prepared.Statement) prepared.Key {
	if st.Unnamed { // a shared one would turn to a generic plan, so each only replaces the last
		return prepared.Key{}
	}
	key := prepared.Key{Digest: st.Identity(), Parsing: s.parsing}
	if s.link.parsing != parsingReported && st.Summary.Strings { // the settings are not known, so it is shared with nobody
		rand.Read(key.Digest[:])
	}
	return key
}

// learned completes prepareAfresh.
func (s *session) learned(o *op) {
	l, st := s.link, o.stmt
	st.Described(&merge.Description{Params: l.answer.params, Fields: l.answer.fields})
	if l.cache.Has(o.prepared) {
		l.cache.Store(s.keyFor(st), o.prepared)
	}
}

// locate returns the backend's name for a client's statement, after preparing it there if need be. The
// caller must check s.skipping.
func (s *session) locate(name []byte, st *prepared.Statement) ([]byte, error) {
	l := s.link
	switch {
	case st == nil:
		return s.missing(name), nil
	case st.Native:
		return name, nil
	case s.tx == wire.TxFailed && !l.recovers && !s.summaryOf(st).Recovers():
		// The server would parse nothing now. It refuses to bind an empty statement as it would the real one.
		p := l.parse(nil, st.Params(), op{hidden: true})
		l.cache.Retire(p)
		return p.Name, nil
	case s.needsOwnCopy(st):
		sql, edits := s.rewrite(st)
		p := s.parseAsBefore(st, sql, op{hidden: true, edited: edits})
		defer l.cache.Retire(p)
		return p.Name, s.checkResult(st, p.Name, nil)
	case l.unnamed == st:
		return nil, nil
	case l.cache.Has(st.Copy):
		return st.Copy.Name, nil
	case st.Desc == nil && s.summaryOf(st).Plannable:
		s.prepareAfresh(st, op{hidden: true})
		return st.Copy.Name, nil
	}
	s.summaryOf(st)
	key := s.keyFor(st)
	if p := l.cache.Find(key); !st.Unnamed && p != nil {
		st.Copy = p
		return p.Name, nil
	}
	p := s.parseAsBefore(st, st.SQL, op{hidden: true})
	l.cache.Store(key, p)
	st.Copy = p
	return p.Name, s.checkResult(st, p.Name, p)
}

// needsOwnCopy reports whether a statement is parsed anew for each use. When the server plans a cached statement
// again it also reads its literals again, so a dated one could be misled by a shared copy, or spoil it.
func (s *session) needsOwnCopy(st *prepared.Statement) bool {
	return s.isDated(st) || len(s.summaryOf(st).SequenceCalls) > 0 && s.sequences.Any()
}

// checkResult fails as the server would if DDL has changed the result of a statement just prepared again.
// That must be known before the statement runs, so it costs a round trip.
func (s *session) checkResult(st *prepared.Statement, name []byte, shared *prepared.Copy) error {
	l := s.link
	if st.Desc == nil || len(st.Desc.Fields) == 0 || !st.Summary.Plannable {
		return nil
	}
	l.describe(wire.KindStatement, name, op{hidden: true, learns: true, prepared: shared})
	if err := s.catchUp(); err != nil || s.skipping || prepared.SameResult(st.Desc.Fields, l.answer.fields) {
		return err
	}
	if shared != nil {
		l.cache.Retire(shared)
	}
	l.fail(errResultChanged())
	return s.catchUp()
}

// missing returns a name for which the server will say that the client has no such statement.
func (s *session) missing(name []byte) []byte {
	l := s.link
	if bytes.HasPrefix(name, []byte(prepared.Prefix)) {
		return []byte(absentName)
	}
	if len(name) == 0 || s.mayBeStray(classify.NameOf(name)) {
		l.close(wire.KindStatement, name, op{hidden: true})
	}
	return name
}

func (s *session) forwardBind(body []byte) error {
	l, b := s.link, &s.bind
	if b.Decode(body) != nil {
		l.fail(errMalformed())
		return nil
	}
	name, st := b.Statement, s.statements.Get(b.Statement)
	if st != nil {
		if replacement, e := s.signalling(st, b); e != nil {
			l.fail(e)
			return nil
		} else if replacement != nil {
			st = replacement
		}
		if err := s.admit(st, b.Params); err != nil {
			return err
		}
		st.Bound = true
	}
	alias, err := s.locate(name, st)
	if err != nil || s.skipping {
		return err
	}
	var room [128]byte
	l.relay(wire.MsgBind, wire.AppendString(wire.AppendString(room[:0], b.Portal), alias), body[len(b.Portal)+len(name)+2:])
	l.bound, l.admitted = true, st
	l.push(op{typ: wire.MsgBind, name: l.keep(name), alias: l.keep(alias), portal: l.keep(b.Portal), replaced: l.statementOf(b.Portal)})
	l.notePortal(b.Portal, st)
	return nil
}

// statementOf returns what notePortal has remembered.
func (l *link) statementOf(portal []byte) *prepared.Statement {
	if len(portal) == 0 {
		return l.portal
	}
	return l.portals[classify.NameOf(portal)]
}

// notePortal remembers the statement of a portal if its completion must be followed.
func (l *link) notePortal(portal []byte, st *prepared.Statement) {
	if st != nil && len(st.Summary.Commands) == 0 && !st.Summary.Opens && st.Signal == nil {
		st = nil
	}
	switch {
	case len(portal) == 0:
		l.portal = st
	case st == nil:
		delete(l.portals, classify.NameOf(portal))
	default:
		if l.portals == nil {
			l.portals = map[classify.Name]*prepared.Statement{}
		}
		l.portals[classify.NameOf(portal)] = st
	}
}

func (s *session) forwardDescribe(body []byte) error {
	l := s.link
	var target wire.Target
	if target.Decode(body) != nil || target.Kind != wire.KindStatement {
		l.pass(body, op{typ: wire.MsgDescribe})
		return nil
	}
	st := s.statements.Get(target.Name)
	if st != nil {
		if err := s.leadUpToParse(st); err != nil {
			return err
		}
	}
	if st != nil && s.tx == wire.TxFailed && !l.recovers && s.mayReturnRows(st) {
		l.fail(errAborted())
		return nil
	}
	name, err := s.locate(target.Name, st)
	if err != nil || s.skipping {
		return err
	}
	l.describe(wire.KindStatement, name, op{name: l.keep(target.Name), alias: name})
	return nil
}

func (s *session) mayReturnRows(st *prepared.Statement) bool {
	if st.Desc == nil {
		return s.summaryOf(st).Plannable
	}
	return st.Desc.Fields != nil
}

func (s *session) forwardClose(body []byte) {
	l := s.link
	var target wire.Target
	if s.holds != 0 {
		l.reach.Effects |= classify.Releases
	}
	if target.Decode(body) != nil || target.Kind != wire.KindStatement {
		l.pass(body, op{typ: wire.MsgClose})
		return
	}
	o := op{name: l.keep(target.Name), replaced: s.statements.Put(target.Name, nil)}
	if bytes.HasPrefix(target.Name, []byte(prepared.Prefix)) {
		target.Name = []byte(absentName)
	}
	l.close(wire.KindStatement, target.Name, o)
}

// undo takes back what forwarding an op has changed. The op failed, or else was skipped.
func (s *session) undo(o *op, failed bool) {
	l := s.link
	switch o.typ {
	case wire.MsgParse:
		l.unnamed = nil
		if o.prepared != nil {
			l.cache.Forget(o.prepared)
		}
		if failed { // the server drops the old unnamed statement first
			o.replaced = nil
		}
		if o.stmt != nil {
			s.statements.Put(o.name, o.replaced)
		}
	case wire.MsgBind:
		if !o.hidden {
			l.notePortal(o.portal, o.replaced)
		}
	case wire.MsgDescribe, wire.MsgClose:
		if o.prepared != nil {
			l.cache.Retire(o.prepared)
		} else if o.replaced != nil {
			s.statements.Put(o.name, o.replaced)
		}
	}
}

// roomFor returns an error if the client may not keep one more named statement of this length.
func (s *session) roomFor(length int) *wire.Error {
	cfg := &s.m.cfg
	if len(s.statements.Named) < cfg.MaxStatements && s.statements.Size()+length <= cfg.maxMessage() {
		return nil
	}
	e := wire.Errorf("54000", "a client may keep %d prepared statements, of %d MiB in all", cfg.MaxStatements, cfg.MaxMessageMB)
	e.Hint = "Close some, or raise pgcarpool's max-client-statements or max-message-mb."
	return e
}
