package session

import (
	"bytes"
	"encoding/binary"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// forwardSimple forwards a Query or a FunctionCall.
func (s *session) forwardSimple(typ byte, body []byte) error {
	if ok, err := s.maySync(); !ok {
		return err
	}
	l, recognised := s.link, s.offered && s.between()
	implicit := s.midPipeline && s.tx == wire.TxIdle && l.bound
	if s.midPipeline { // the server may not commit after it
		l.opens, l.mixed = true, true
	}
	s.midPipeline = false
	o := op{typ: typ}
	sql, malformed := wire.DecodeString(body)
	if typ == wire.MsgQuery && malformed == nil {
		if !recognised {
			s.query.sql, s.query.classified = sql, false
		}
		o.stmt = &s.query
		s.statements.put(nil, nil)
		if runs, err := s.leadUpToQuery(implicit); err != nil {
			return err
		} else if !runs {
			return s.conclude()
		}
		sql, o.edited = s.rewrite(&s.query)
		if s.tx == wire.TxOpen && s.query.summary.Only() == classify.Commit { // so that probes can share its Sync
			l.bindUnnamed(sql, o.edited)
			l.executeUnnamed(o.stmt)
			return s.forwardSync()
		}
		l.send = wire.AppendQuery(l.send, sql)
	} else {
		if typ == wire.MsgFunctionCall && !callsLargeObjects(body) {
			l.footprint.Effects |= classify.Unknown | classify.Opaque
		}
		l.send = wire.Append(l.send, typ, body)
	}
	l.unnamed, l.bound = nil, true
	l.push(o)
	return s.conclude()
}

// bindUnnamed begins to send the one statement of a Query in the extended protocol.
func (l *link) bindUnnamed(sql []byte, edits *edited) {
	l.send = wire.AppendParse(l.send, "", sql, nil)
	l.push(op{typ: wire.MsgParse, hidden: true, edited: edits})
	l.send = (&wire.Bind{}).Append(l.send)
	l.push(op{typ: wire.MsgBind, hidden: true})
	l.unnamed, l.bound = nil, true
}

// executeUnnamed runs what bindUnnamed has bound. If st is given, its commands are followed.
func (l *link) executeUnnamed(st *statement) {
	l.send = wire.AppendExecute(l.send, "", 0)
	l.push(op{typ: wire.MsgExecute, stmt: st})
}

// callsLargeObjects reports whether a FunctionCall is of the large-object interface, its one use today.
func callsLargeObjects(body []byte) bool {
	if len(body) < 4 {
		return false
	}
	switch binary.BigEndian.Uint32(body) { // the OIDs of built-in functions never change
	case 715, 957, 964, // lo_create, lo_creat, lo_unlink
		952, 953, 954, 955, // lo_open, lo_close, loread, lowrite
		956, 958, 1004, // lo_lseek, lo_tell, lo_truncate
		3170, 3171, 3172: // their 64-bit forms
		return true
	}
	return false
}

// leadUpToQuery does what must come before the current Query, and reports whether that may then run.
// implicit says that the Query continues a pipeline's transaction.
func (s *session) leadUpToQuery(implicit bool) (runs bool, err error) {
	if runs, err := s.recoverFirst(); !runs {
		return false, err
	}
	l, failedBefore := s.link, s.link.failed
	if s.summaryOf(&s.query).Has(classify.Prepare) {
		s.query.sql = bytes.Clone(s.query.sql) // a COPY in the same Query would overwrite it
	}
	l.failed = false
	defer func() { l.failed = l.failed || failedBefore }()
	if err := s.admit(&s.query); err != nil {
		return false, err
	}
	l.noteEnds(s.query.summary)
	l.copies = s.query.summary.Has(classify.Copy)
	if n := len(l.ops); !l.unsynced && (n == 0 || l.ops[n-1].typ == wire.MsgQuery) {
		return true, nil
	}
	if implicit || s.tx != wire.TxIdle { // a Sync could commit what the client has run
		if err := s.catchUp(); err != nil || !s.skipping {
			return err == nil, err
		}
	}
	l.sync(op{hidden: true})
	err = s.exchange()
	return !l.failed, err
}
