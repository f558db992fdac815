package session

import (
	"bytes"
	"crypto/rand"
	"slices"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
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
		if existing := s.statements.get(p.Name); existing != nil { // let the server say so
			s.lendName(classify.NameOf(p.Name), existing)
			l.send = wire.Append(l.send, wire.MsgParse, body)
			l.push(op{typ: wire.MsgParse})
			return nil
		}
		if e := s.roomFor(len(p.SQL)); e != nil {
			l.fail(e)
			return nil
		}
	}
	st := s.statements.create(p, s.parsing)
	if err := s.vet(st); err != nil {
		return err
	}
	if err := s.leadUpToParse(st); err != nil {
		return err
	}
	st.parsing = s.parsing
	o := op{typ: wire.MsgParse, stmt: st, name: bytes.Clone(p.Name), replaced: s.statements.put(p.Name, st)}
	if len(p.Name) == 0 && s.nextIs(wire.MsgBind) { // mostly used once, so not worth a name
		l.send = wire.Append(l.send, wire.MsgParse, body)
		l.push(o)
		l.unnamed = st
		return nil
	}
	s.prepareAfresh(st, o)
	if l.lentAll && len(p.Name) > 0 { // or it would be taken for one that a function has deallocated
		s.lend(classify.NameOf(p.Name), st)
	}
	return nil
}

// prepareAfresh parses a statement even if the backend has its like, since only a new Parse tells what the
// text means now.
func (s *session) prepareAfresh(st *statement, o op) {
	l := s.link
	st.prepared = s.parseAsBefore(st, st.sql, o)
	if !s.summaryOf(st).Plannable {
		l.store(s.keyFor(st), st.prepared)
		return
	}
	l.send = wire.AppendDescribe(l.send, wire.KindStatement, st.prepared.name)
	l.push(op{typ: wire.MsgDescribe, hidden: true, learns: true, stmt: st, prepared: st.prepared})
}

// isDated reports whether a statement's literals would be read differently now than when it was parsed.
func (s *session) isDated(st *statement) bool {
	return st.parsing != s.parsing && s.summaryOf(st).Strings && st.summary.Plannable
}

// parseAsBefore parses a statement under the settings of the client's own Parse.
func (s *session) parseAsBefore(st *statement, sql []byte, o op) *prepared {
	if s.isDated(st) {
		s.link.run(adjustingSQL(s.parsing, st.parsing))
		defer s.link.run(adjustingSQL(st.parsing, s.parsing))
	}
	return s.link.parse(sql, st.params(), o)
}

// keyFor returns the key under which a classified statement is shared.
func (s *session) keyFor(st *statement) cacheKey {
	if st.unnamed { // a shared one would turn to a generic plan, so each only replaces the last
		return cacheKey{}
	}
	key := cacheKey{st.identity(), s.parsing}
	if s.link.parsing != parsingReported && st.summary.Strings { // the settings are not known, so it is shared with nobody
		rand.Read(key.digest[:])
	}
	return key
}

// learned completes prepareAfresh.
func (s *session) learned(o *op) {
	l, st := s.link, o.stmt
	st.desc, st.digest = &merge.Description{Params: l.answer.params, Fields: l.answer.fields}, digest{}
	if l.has(o.prepared) {
		l.store(s.keyFor(st), o.prepared)
	}
}

// locate returns the backend's name for a client's statement, after preparing it there if need be. The
// caller must check s.skipping.
func (s *session) locate(name []byte, st *statement) ([]byte, error) {
	l := s.link
	switch {
	case st == nil:
		return s.missing(name), nil
	case st.native:
		return name, nil
	case s.tx == wire.TxFailed && !l.recovers && !s.summaryOf(st).Recovers():
		// The server would parse nothing now. It refuses to bind an empty statement as it would the real one.
		p := l.parse(nil, st.params(), op{hidden: true})
		l.retire(p)
		return p.name, nil
	case s.needsOwnCopy(st):
		sql, edits := s.rewrite(st)
		p := s.parseAsBefore(st, sql, op{hidden: true, edited: edits})
		defer l.retire(p)
		return p.name, s.checkResult(st, p.name, nil)
	case l.unnamed == st:
		return nil, nil
	case l.has(st.prepared):
		return st.prepared.name, nil
	case st.desc == nil && s.summaryOf(st).Plannable:
		s.prepareAfresh(st, op{hidden: true})
		return st.prepared.name, nil
	}
	s.summaryOf(st)
	key := s.keyFor(st)
	if p := l.cache[key]; !st.unnamed && l.has(p) {
		st.prepared = p
		return p.name, nil
	}
	p := s.parseAsBefore(st, st.sql, op{hidden: true})
	l.store(key, p)
	st.prepared = p
	return p.name, s.checkResult(st, p.name, p)
}

// needsOwnCopy reports whether a statement is parsed anew for each use. When the server plans a cached statement
// again it also reads its literals again, so a dated one could be misled by a shared copy, or spoil it.
func (s *session) needsOwnCopy(st *statement) bool {
	return s.isDated(st) || len(s.summaryOf(st).SequenceCalls) > 0 && s.sequences.any()
}

// checkResult fails as the server would if DDL has changed the result of a statement just prepared again.
// That must be known before the statement runs, so it costs a round trip.
func (s *session) checkResult(st *statement, name []byte, shared *prepared) error {
	l := s.link
	if st.desc == nil || len(st.desc.Fields) == 0 || !st.summary.Plannable {
		return nil
	}
	l.send = wire.AppendDescribe(l.send, wire.KindStatement, name)
	l.push(op{typ: wire.MsgDescribe, hidden: true, learns: true, prepared: shared})
	if err := s.catchUp(); err != nil || s.skipping || sameResult(st.desc.Fields, l.answer.fields) {
		return err
	}
	if shared != nil {
		l.retire(shared)
	}
	l.fail(errResultChanged())
	return s.catchUp()
}

// missing returns a name for which the server will say that the client has no such statement.
func (s *session) missing(name []byte) []byte {
	l := s.link
	if bytes.HasPrefix(name, []byte(namePrefix)) {
		return []byte(absentName)
	}
	if len(name) == 0 || slices.Contains(l.lent, classify.NameOf(name)) {
		l.closeName(name)
	}
	return name
}

func (l *link) closeName(name []byte) {
	if len(name) == 0 {
		l.unnamed = nil
	}
	l.send = wire.AppendClose(l.send, wire.KindStatement, name)
	l.push(op{typ: wire.MsgClose, hidden: true})
}

func (s *session) forwardBind(body []byte) error {
	l, b := s.link, &s.bind
	if b.Decode(body) != nil {
		l.fail(errMalformed())
		return nil
	}
	name, st := b.Statement, s.statements.get(b.Statement)
	if st != nil {
		if err := s.admit(st); err != nil {
			return err
		}
		s.noteSettingParams(st.summary, b)
	}
	var err error
	b.Statement, err = s.locate(name, st)
	if err != nil || s.skipping {
		return err
	}
	l.send, l.bound, l.admitted = b.Append(l.send), true, st
	l.push(op{typ: wire.MsgBind, name: l.keep(name), alias: b.Statement, portal: l.keep(b.Portal), replaced: l.statementOf(b.Portal)})
	l.notePortal(b.Portal, st)
	return nil
}

func (s *session) noteSettingParams(summary *classify.Summary, b *wire.Bind) {
	for _, p := range summary.SettingParams {
		if p.Index < len(b.Params) {
			name := classify.FoldSetting(b.Params[p.Index])
			s.link.footprint.AddSetting(name, p.Local)
			if classify.AffectsParsing(name) {
				s.link.noteAdjusted()
			}
		}
	}
}

// statementOf returns what notePortal has remembered.
func (l *link) statementOf(portal []byte) *statement {
	if len(portal) == 0 {
		return l.portal
	}
	return l.portals[classify.NameOf(portal)]
}

// notePortal remembers the statement of a portal if its completion must be followed.
func (l *link) notePortal(portal []byte, st *statement) {
	if st != nil && (len(st.summary.Commands) == 0 || st.summary.Only() == classify.Insert) {
		st = nil
	}
	switch {
	case len(portal) == 0:
		l.portal = st
	case st == nil:
		delete(l.portals, classify.NameOf(portal))
	default:
		if l.portals == nil {
			l.portals = map[classify.Name]*statement{}
		}
		l.portals[classify.NameOf(portal)] = st
	}
}

func (s *session) forwardDescribe(body []byte) error {
	l := s.link
	var target wire.Target
	if target.Decode(body) != nil || target.Kind != wire.KindStatement {
		l.send = wire.Append(l.send, wire.MsgDescribe, body)
		l.push(op{typ: wire.MsgDescribe})
		return nil
	}
	st := s.statements.get(target.Name)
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
	l.send = wire.AppendDescribe(l.send, wire.KindStatement, name)
	l.push(op{typ: wire.MsgDescribe, name: l.keep(target.Name), alias: name})
	return nil
}

func (s *session) mayReturnRows(st *statement) bool {
	if st.desc == nil {
		return s.summaryOf(st).Plannable
	}
	return st.desc.Fields != nil
}

func (s *session) forwardClose(body []byte) {
	l := s.link
	var target wire.Target
	o := op{typ: wire.MsgClose}
	if target.Decode(body) != nil || target.Kind != wire.KindStatement {
		l.send = wire.Append(l.send, wire.MsgClose, body)
	} else {
		o.name, o.replaced = l.keep(target.Name), s.statements.put(target.Name, nil)
		if len(target.Name) == 0 {
			l.unnamed = nil
		} else if bytes.HasPrefix(target.Name, []byte(namePrefix)) {
			target.Name = []byte(absentName)
		}
		l.send = wire.AppendClose(l.send, wire.KindStatement, target.Name)
	}
	if s.pinned {
		l.footprint.Effects |= classify.Releases
	}
	l.push(o)
}

// undo takes back what forwarding an op has changed. The op failed, or else was skipped.
func (s *session) undo(o *op, failed bool) {
	l := s.link
	l.listened = l.listened && !o.listens
	switch o.typ {
	case wire.MsgParse:
		l.unnamed = nil
		if o.prepared != nil {
			l.forget(o.prepared)
		}
		if failed { // the server drops the old unnamed statement first
			o.replaced = nil
		}
		if o.stmt != nil {
			s.statements.put(o.name, o.replaced)
		}
	case wire.MsgBind:
		if !o.hidden {
			l.notePortal(o.portal, o.replaced)
		}
	case wire.MsgDescribe:
		if o.prepared != nil {
			l.retire(o.prepared)
		}
	case wire.MsgClose:
		if o.prepared != nil {
			l.retired = append(l.retired, o.prepared)
		} else if o.replaced != nil {
			s.statements.put(o.name, o.replaced)
		}
	}
}
