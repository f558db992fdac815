package session

import (
	"bytes"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/wire"
)

// request is a whole transaction of one statement, or the preparing of one: a simple Query, or
//
//	[Parse] [Describe statement] [Bind [Describe portal] Execute] Sync
//
// Without a Bind it may end in Flush. It stays in the read buffer until it has been answered, so that it can
// still be passed to a backend as it came.
type request struct {
	size              int // of all its messages
	simple            bool
	parses            bool // scratch.parse is filled
	describeStatement bool
	binds             bool // scratch.bind is filled
	describePortal    bool
	maxRows           int32
	syncs             bool
}

func (r *request) runs() bool { return r.simple || r.binds }

// serveLocally answers the next request if that needs no backend of the session's own.
func (s *session) serveLocally() (done bool, err error) {
	typ, body, err := s.peekAt(0)
	if typ == wire.MsgClose && err == nil {
		return s.closeLocally(body), nil
	}
	st, err := s.recognise()
	if st == nil {
		return false, err
	}
	return s.answerLocally(st, s.offer(st))
}

// recognise reads the next messages into s.current, and returns their statement if they are a request.
func (s *session) recognise() (*statement, error) {
	typ, body, err := s.peekAt(0)
	switch {
	case err != nil:
		return nil, err
	case typ == wire.MsgQuery:
		return s.recogniseQuery(body), nil
	case typ == wire.MsgParse, typ == wire.MsgBind:
		return s.recogniseExtended()
	}
	return nil, nil
}

func (s *session) recogniseQuery(body []byte) *statement {
	sql, err := wire.DecodeString(body)
	if err != nil {
		return nil
	}
	s.statements.recycle(s.statements.put(nil, nil))
	s.query.sql, s.query.classified = sql, false
	s.current = request{size: wire.HeaderLen + len(body), simple: true, syncs: true}
	return &s.query
}

func (s *session) recogniseExtended() (st *statement, err error) {
	r := &s.current
	*r = request{}
	if r.size, err = s.measure(); r.size == 0 || !s.decode(r) {
		return nil, err
	}
	if !r.parses {
		return s.statements.get(s.bind.Statement), nil
	}
	if name := s.parse.Name; len(name) > 0 && (s.statements.get(name) != nil || s.roomFor(len(s.parse.SQL)) != nil) {
		return nil, nil
	}
	return s.statements.create(&s.parse, s.parsing), nil
}

// answerLocally answers the current request if it can. The merge engine may have been offered it.
func (s *session) answerLocally(st *statement, offered bool) (done bool, err error) {
	r := &s.current
	if offered {
		if done, err = s.answerInsert(r, st); done {
			return true, err
		}
	}
	s.habit = outOfHabit
	if r.runs() {
		done, err = s.builtin(r, st)
	} else {
		done, err = s.prepareLocally(r, st)
	}
	if !done {
		s.forget(st)
	}
	return done, err
}

// forget undoes recognise.
func (s *session) forget(st *statement) {
	if s.current.parses {
		s.statements.recycle(st)
	}
}

// closeLocally answers a Close, unless it could concern something on a pinned backend.
func (s *session) closeLocally(body []byte) bool {
	var target wire.Target
	if s.link != nil || target.Decode(body) != nil || target.Kind != wire.KindStatement && target.Kind != wire.KindPortal {
		return false
	}
	if target.Kind == wire.KindStatement {
		s.statements.recycle(s.statements.put(target.Name, nil))
	}
	s.out = wire.AppendEmpty(s.out, wire.MsgCloseComplete)
	s.in.Discard(wire.HeaderLen + len(body))
	return true
}

func (s *session) prepareLocally(r *request, st *statement) (bool, error) {
	var desc *merge.Description
	if s.mayMerge() {
		desc = s.merger.Describe(st.sql, st.declared)
	}
	if desc == nil {
		if desc = s.describeBuiltin(st); desc == nil {
			return false, nil
		}
	}
	s.acknowledge(r, st, desc)
	return true, s.finish(r)
}

// measure waits for the end of a request and returns its size, or zero as soon as the messages prove to be
// something else. Waiting is safe, since a client may expect no reply before its Sync or Flush.
func (s *session) measure() (size int, err error) {
	for order := []byte{wire.MsgParse, wire.MsgDescribe, wire.MsgBind, wire.MsgDescribe, wire.MsgExecute}; ; {
		typ, body, err := s.peekAt(size)
		if err != nil {
			return 0, err
		}
		size += wire.HeaderLen + len(body)
		if typ == wire.MsgSync || typ == wire.MsgFlush {
			return size, nil
		}
		for len(order) > 0 && order[0] != typ {
			order = order[1:]
		}
		if len(order) == 0 {
			return 0, nil
		}
		order = order[1:]
	}
}

// decode reads the measured messages. It reports whether they are a request about one statement.
func (s *session) decode(r *request) bool {
	var execute wire.Execute
	var target wire.Target
	executes, ok := false, true
	for rest := s.in.Buffered()[:r.size]; ok && len(rest) > 0; {
		var typ byte
		var body []byte
		switch typ, body, rest, _ = wire.Cut(rest); {
		case typ == wire.MsgParse:
			r.parses, ok = true, s.parse.Decode(body) == nil
		case typ == wire.MsgBind:
			r.binds, ok = true, s.bind.Decode(body) == nil && (!r.parses || bytes.Equal(s.bind.Statement, s.parse.Name))
		case typ == wire.MsgDescribe && r.binds:
			r.describePortal = true
			ok = target.Decode(body) == nil && target.Kind == wire.KindPortal && bytes.Equal(target.Name, s.bind.Portal)
		case typ == wire.MsgDescribe:
			ok = !r.describeStatement && target.Decode(body) == nil && target.Kind == wire.KindStatement &&
				bytes.Equal(target.Name, s.parse.Name)
			r.describeStatement = true
		case typ == wire.MsgExecute:
			executes, ok = true, r.binds && execute.Decode(body) == nil && bytes.Equal(execute.Portal, s.bind.Portal)
		default:
			r.syncs, ok = typ == wire.MsgSync, len(body) == 0
		}
	}
	r.maxRows = execute.MaxRows
	// On a pinned backend a named portal could collide with a held cursor.
	return ok && r.binds == executes && (!r.binds || r.syncs && (s.link == nil || len(s.bind.Portal) == 0))
}

// acknowledge takes the request out of the input, keeps its statement, and appends the replies that come before a
// result. Without a description it stops where the first one would go.
func (s *session) acknowledge(r *request, st *statement, desc *merge.Description) {
	s.in.Discard(r.size)
	if r.parses {
		st.desc = desc
		s.statements.recycle(s.statements.put(s.parse.Name, st))
		s.out = wire.AppendEmpty(s.out, wire.MsgParseComplete)
	}
	if r.describeStatement {
		if desc == nil {
			return
		}
		s.out = wire.AppendRowDescription(wire.AppendParameterDescription(s.out, desc.Params), desc.Fields, nil)
	}
	if r.binds {
		s.out = wire.AppendEmpty(s.out, wire.MsgBindComplete)
	}
	if r.describePortal && desc != nil && s.bind.ResultFormats.Fits(len(desc.Fields)) {
		s.out = wire.AppendRowDescription(s.out, desc.Fields, s.bind.ResultFormats)
	}
}

// appendResult appends the replies to one statement. Its row, if it has one, is a whole message.
func (s *session) appendResult(r *request, desc *merge.Description, row []byte, tag string) {
	if r.simple && desc != nil && desc.Fields != nil {
		s.out = wire.AppendRowDescription(s.out, desc.Fields, nil)
	}
	s.out = append(s.out, row...)
	if row != nil && r.maxRows == 1 {
		s.out = wire.AppendEmpty(s.out, wire.MsgPortalSuspended)
	} else {
		s.out = wire.AppendCommandComplete(s.out, tag)
	}
}

func (s *session) finish(r *request) error {
	if r.syncs {
		return s.ready()
	}
	return s.sendReplies()
}
