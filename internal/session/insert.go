package session

import (
	"time"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/wire"
)

// mayMerge reports whether an insert would mean the same on another backend.
func (s *session) mayMerge() bool { return s.asciiSafe && s.holds&(holdsTemporary|holdsUnknown) == 0 }

// offer gives the current request to the merge engine, if that could take it. Then answerInsert must follow.
func (s *session) offer(st *statement) bool {
	r := &s.current
	if !r.runs() || !s.mayMerge() || !r.simple && s.isDated(st) {
		return false
	}
	s.request = merge.Request{
		SQL: st.sql, Params: st.params(), Described: st.desc,
		StatementTimeout: s.statementTimeout, LockTimeout: s.lockTimeout, Waited: s.unheard.take(),
	}
	if r.binds {
		s.request.Bind = &s.bind
	}
	s.offered = true
	s.setState(Merging)
	s.merger.Start(&s.request, !s.docked)
	return true
}

// answerInsert waits for the merge engine, and answers the request unless the engine lets it pass.
func (s *session) answerInsert(r *request, st *statement) (done bool, err error) {
	switch result := s.merger.Finish(); result.Outcome {
	case merge.Pass:
		return false, nil
	case merge.Committed:
		for _, drawn := range result.Sequences {
			s.sequences.drew(drawn)
			s.sequences.judged = s.judgement()
		}
		s.habit.note(r, result)
		tag := "INSERT 0 1"
		if result.Count == 0 {
			tag = "INSERT 0 0"
		}
		s.acknowledge(r, st, result.Description)
		s.appendResult(r, result.Description, result.Row, tag)
		return true, s.ready()
	case merge.Replay:
		return true, s.replay(r, st, pool.Replay, result)
	case merge.Blocked:
		return true, s.replay(r, st, pool.Waiter, result)
	case merge.Refused:
		return true, s.refuse(r, st, result.Description, withSeverity(result.Err, "ERROR"))
	case merge.Uncertain:
		s.m.metrics.ended.uncertain.Inc()
		s.acknowledge(r, st, result.Description)
		return true, s.tellLoss(result.Err)
	}
	return true, errClientLeft
}

// refuse fails a request that has certainly not run.
func (s *session) refuse(r *request, st *statement, desc *merge.Description, e *wire.Error) error {
	s.acknowledge(r, st, desc)
	if e.Fatal() {
		return s.tellLoss(e.WithSeverity("ERROR"))
	}
	s.out = e.Append(s.out)
	return s.ready()
}

// replay runs an insert alone, and relays whatever the server says. It differs from a request that
// is passed through in that its success must mean a durable commit.
func (s *session) replay(r *request, st *statement, class pool.Class, result *merge.Result) error {
	start := time.Now()
	defer func() { s.m.metrics.replays.Observe(time.Since(start).Seconds()) }()
	if s.link == nil {
		if e := s.acquire(class, result.Table, nil); e != nil {
			return s.refuse(r, st, st.desc, e)
		}
	} else {
		s.setRunning(s.link.conn)
	}
	l := s.link
	l.replay, l.doubtful = true, result.Doubtful
	if r.simple {
		return s.replayQuery(r, st)
	}
	if r.parses {
		s.statements.recycle(st)
	}
	for l.replay {
		if err := s.passMessage(); err != nil || s.link != l {
			return err
		}
	}
	return nil
}

// replayQuery sends a simple Query in the extended protocol. Only there can the commit be made durable
// without changing the text, and only there does an error prove that nothing was committed.
func (s *session) replayQuery(r *request, st *statement) error {
	l := s.link
	s.in.Discard(r.size)
	l.untouched = true
	if err := s.admit(st); err != nil {
		return err
	}
	l.simple = true
	l.bindUnnamed(s.rewrite(st))
	l.send = wire.AppendDescribe(l.send, wire.KindPortal, "")
	l.push(op{typ: wire.MsgDescribe})
	l.executeUnnamed(nil)
	return s.forwardSync()
}

// durableCommit runs after a replayed insert, in its transaction. It makes the commit wait for the disk, and
// lets through the warning that the commit gives if it stops waiting for a standby.
const durableCommit = `SELECT pg_catalog.set_config('client_min_messages', 'warning', true),
CASE WHEN pg_catalog.current_setting('synchronous_commit') = 'off' THEN pg_catalog.set_config('synchronous_commit', 'on', true) END`

// notePassed tells the merge engine of an insert that it was not offered.
func (s *session) notePassed(st *statement) {
	if s.offered || st.summary.Count == 0 || len(st.summary.Commands) == 0 || st.summary.Commands[0].Verb != classify.Insert {
		return
	}
	why := "it is part of a pipeline"
	switch {
	case s.tx != wire.TxIdle:
		why = "it is in an explicit transaction"
	case st != &s.query && s.isDated(st):
		why = "it was prepared under other settings"
	case !s.asciiSafe:
		why = sqltext.ErrHiddenASCII.Error()
	case !s.mayMerge():
		why = "the session has temporary objects or other state on its backend"
	}
	s.merger.NotePassed(st.sql, why)
}
