package session

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// exchange sends the queued messages and relays replies until all are answered.
func (s *session) exchange() error { return s.exchangeBut(0) }

// exchangeBut is an exchange that does not wait for the answers to the last few messages.
func (s *session) exchangeBut(few int) error {
	l := s.link
	if l.broken != nil {
		return errBackendLost
	}
	if s.skipping {
		s.skipToSyncOp(false)
	}
	if len(l.send) > 0 {
		err := l.conn.Write(l.send)
		l.send = l.send[:0]
		if err != nil {
			return l.lose(err)
		}
	}
	for l.head < len(l.ops)-few {
		if s.shouldSend() {
			if err := s.sendReplies(); err != nil {
				return err
			}
		}
		if err := s.receive(); err != nil {
			return err
		}
	}
	if few == 0 {
		clear(l.ops)
		l.ops, l.head, l.names = l.ops[:0], 0, l.names[:0]
	}
	return nil
}

// shouldSend passes on what the server has sent before we wait for more. A replay's completion is held back
// until its outcome is certain.
func (s *session) shouldSend() bool {
	l := s.link
	o, full := &l.ops[l.head], len(s.out) >= chunk
	if l.replay {
		return full && o.typ == wire.MsgExecute && !o.hidden
	}
	return !o.hidden && (full || len(l.conn.R.Buffered()) == 0)
}

// askAttempts bounds the tries of a query that the client's statement timeout or a late cancel keeps hitting.
const askAttempts = 5

// ask runs a query of the session's own. Any INFO message counts as a row of one column.
func (s *session) ask(sql string) (rows [][]string, err error) {
	if s.tx != wire.TxIdle { // a failure is that of the client's transaction
		s.link.queueAsk(sql)
		return s.takeAnswer()
	}
	for range askAttempts {
		s.link.queueAsk(s.link.undeferred(sql))
		if rows, err = s.takeAnswer(); !wire.HasCode(err, wire.CodeCancelled) {
			break
		}
	}
	return rows, err
}

// undeferred keeps a query that is a transaction of its own from waiting for a safe snapshot.
func (l *link) undeferred(sql string) string {
	if l.mayDefer() {
		return backend.Undeferred + ";" + sql
	}
	return sql
}

// mayDefer reports whether the next transaction may be read-only, by what is reported or by a statement under way.
func (l *link) mayDefer() bool {
	return l.conn.MayDefer() || slices.Contains(l.reach.Settings, backend.ReadOnlyDefault)
}

// queueAsk queues a query of the session's own, which takes the place of the unnamed statement.
func (l *link) queueAsk(sql string) {
	l.send, l.unnamed = wire.AppendQuery(l.send, sql), nil
	l.push(op{typ: wire.MsgQuery, hidden: true, asked: true})
}

// takeAnswer runs the queued messages, and returns the rows of those that are asked.
func (s *session) takeAnswer() ([][]string, error) {
	l := s.link
	l.answer = answer{}
	if err := s.exchange(); err != nil {
		return nil, err
	}
	a := l.answer
	l.answer = answer{}
	if a.err != nil {
		return nil, a.err
	}
	return a.rows, nil
}

func (l *link) lose(cause error) error {
	if l.broken == nil {
		l.broken = cause
	}
	return errBackendLost
}

// receive handles one message from the backend.
func (s *session) receive() error {
	l := s.link
	typ, length, err := l.conn.R.Header()
	if err != nil {
		return l.lose(err)
	}
	var o *op
	if l.head < len(l.ops) {
		o = &l.ops[l.head]
	}
	if length > chunk && (typ == wire.MsgDataRow || typ == wire.MsgCopyData) && o != nil && !o.hidden {
		return s.stream()
	}
	typ, body, err := l.conn.Next()
	if err != nil {
		return l.lose(err)
	}

	switch {
	case typ == wire.MsgParameterStatus:
		name, _, _ := wire.DecodeParameterStatus(body)
		l.reported = append(slices.DeleteFunc(l.reported, func(old string) bool { return old == string(name) }), string(name))
	case typ == wire.MsgNotificationResponse:
		l.channel.received = wire.Append(l.channel.received, typ, body)
	case typ == wire.MsgNoticeResponse:
		s.notice(o, body)
	case typ == wire.MsgErrorResponse:
		return s.failure(o, body)
	case o == nil:
		return l.lose(fmt.Errorf("unexpected message %q", typ))
	default:
		return s.reply(o, typ, body)
	}
	return nil
}

// stream relays a large message without holding it.
func (s *session) stream() error {
	if err := s.sendReplies(); err != nil {
		return err
	}
	if err := s.link.conn.R.Stream(s); err != nil {
		s.link.broken = err
		return errReset // the client has part of a message, so it can be told nothing more
	}
	return nil
}

func (s *session) reply(o *op, typ byte, body []byte) error {
	l := s.link
	switch {
	case typ == wire.MsgReadyForQuery:
		if len(body) != 1 || !o.endsInReady() {
			return l.lose(errors.New("unexpected ReadyForQuery"))
		}
		s.tx, s.skipping, l.unsynced = body[0], false, false
		if l.head++; s.settingUp {
			s.endSetUp()
		}
		return nil
	case typ == wire.MsgDataRow && (o.refreshes || o.swallows > 0):
		s.takeParsing(body)
		return nil
	case o.swallows > 0:
		if typ == wire.MsgCommandComplete {
			o.swallows--
		}
		return nil
	case o.listens:
		l.quiet = l.quiet || typ == wire.MsgDataRow
	case o.hidden:
		if err := l.answer.add(o, typ, body); err != nil {
			return l.lose(err)
		}
	case typ != wire.MsgNoData || !l.simple:
		s.out = wire.Append(s.out, typ, body)
	}

	switch typ {
	case wire.MsgCopyInResponse:
		return s.copyIn(o)
	case wire.MsgCommandComplete:
		s.completed(o, body)
	}
	if o.endsWith(typ) {
		if o.learns && o.stmt != nil {
			s.learned(o)
		}
		l.head++
	}
	return nil
}

func (o *op) endsInReady() bool {
	return o.typ == wire.MsgSync || o.typ == wire.MsgQuery || o.typ == wire.MsgFunctionCall
}

// endsWith reports whether a reply of this type is the last to an op of the extended protocol.
func (o *op) endsWith(typ byte) bool {
	switch o.typ {
	case wire.MsgParse, wire.MsgBind, wire.MsgClose:
		return true
	case wire.MsgDescribe:
		return typ != wire.MsgParameterDescription
	case wire.MsgExecute:
		return typ == wire.MsgCommandComplete || typ == wire.MsgEmptyQueryResponse || typ == wire.MsgPortalSuspended
	}
	return false
}

func (a *answer) add(o *op, typ byte, body []byte) (err error) {
	switch {
	case o.learns && typ == wire.MsgParameterDescription:
		a.fields, a.typed = nil, true
		a.params, err = wire.DecodeParameterDescription(body)
	case o.learns && typ == wire.MsgRowDescription:
		a.fields, err = wire.DecodeRowDescription(body)
	case o.asked && typ == wire.MsgDataRow:
		var buf [4][]byte
		values, err := wire.DecodeDataRow(buf[:0], body)
		row := make([]string, len(values))
		for i, v := range values {
			row[i] = string(v)
		}
		a.rows = append(a.rows, row)
		return err
	}
	return err
}

// completed follows the commands of a statement that has succeeded.
func (s *session) completed(o *op, tag []byte) {
	l, index := s.link, o.done
	l.justReset = l.justReset && o.hidden
	o.done++
	if o.stmt == nil {
		return
	}
	if o.edited != nil && slices.Contains(o.edited.refreshes, o.done) {
		o.swallows++
	}
	commands := o.stmt.summary.Commands
	i, _ := slices.BinarySearchFunc(commands, index, func(c classify.Command, index int) int { return c.Index - index })
	for ; i < len(commands) && commands[i].Index == index; i++ {
		c := &commands[i]
		if o.edited != nil && s.restoresAfter(o.stmt, c) {
			o.swallows++
		}
		switch c.Verb {
		case classify.Prepare, classify.Deallocate, classify.DeallocateAll:
			s.followStatements(c, o.stmt.sql)
		case classify.ResetAll:
			l.justReset = true
		case classify.DiscardAll:
			s.followStatements(c, nil)
			s.sequences, l.justReset = sequences{}, true
			if s.holds&holdsOpaque != 0 { // the client has no more use for it, and nobody else may see it
				s.holds, l.spoiled = s.holds&^holdsOpaque, true
			}
		case classify.DiscardSequences:
			s.sequences = sequences{}
		case classify.Commit, classify.Rollback:
			l.ended = true
		}
		l.channel.follow(c, bytes.HasPrefix(tag, []byte("ROLLBACK")))
	}
}

func (s *session) notice(o *op, body []byte) {
	l := s.link
	switch {
	case o != nil && o.asked:
		if e := wire.DecodeError(body); e.Severity == "INFO" {
			l.answer.rows = append(l.answer.rows, []string{e.Message})
		}
	case o != nil && o.hidden:
	case o != nil && o.typ == wire.MsgSync && l.replay && !l.failed && isCommitWarning(wire.DecodeError(body)):
		l.unreplicated = true
	case l.simple: // a simple Query describes its rows only once it has run
		before := trimReplies(s.out, wire.MsgRowDescription)
		s.out = slices.Insert(s.out, len(before), wire.Append(nil, wire.MsgNoticeResponse, body)...)
	default:
		s.out = wire.Append(s.out, wire.MsgNoticeResponse, body)
	}
}

// isCommitWarning tells the server's own warnings from those of a deferred trigger, which have a context.
func isCommitWarning(e *wire.Error) bool { return e.Severity == "WARNING" && e.Where == "" }
