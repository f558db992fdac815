package session

import (
	"time"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/prepared"
	"pgcarpool/internal/upstream/backend"
	"pgcarpool/internal/upstream/pool"
)

// mayMerge reports whether an insert would mean the same on another backend. A pinned client's would not: it may
// rely on a lock, and only on that lock's backend can its commit not outlive the lock.
func (s *session) mayMerge() bool { return s.asciiSafe && !s.bulky && s.link == nil }

// offer gives the current request to the merge engine, if that could take it. Then answerInsert must follow.
func (s *session) offer(st *prepared.Statement) bool {
	r := &s.current
	if !r.runs() || !s.mayMerge() || s.cancelled.Load() || !r.simple && s.isDated(st) {
		return false
	}
	if s.watched.Stale() && (s.docked || !s.followReload(false)) {
		return false
	}
	s.request = merge.Request{
		SQL: st.SQL, Params: st.Params(), Described: st.Desc, Parses: r.parses,
		StatementTimeout: s.statementTimeout, LockTimeout: s.lockTimeout, TransactionTimeout: s.transactionTimeout(), Waited: s.readDelay.take(),
	}
	if r.binds {
		s.request.Bind = &s.bind
	}
	s.offered = true
	s.setState(Merging)
	s.merger.Start(&s.request, !s.docked)
	return true
}

// transactionTimeout returns the client's transaction_timeout, which older servers lack.
func (s *session) transactionTimeout() time.Duration {
	if value, set := s.settings.Get("transaction_timeout"); set {
		limit, _ := backend.ParseDuration(value)
		return limit
	}
	return s.watched.TransactionTimeout
}

// answerInsert waits for the merge engine, and answers the request unless it must pass through.
func (s *session) answerInsert(r *request, st *prepared.Statement) (done bool, err error) {
	result := s.merger.Finish()
	if len(result.Sequences) > 0 {
		s.sequences.Drew(result.Sequences)
	}
	switch result.Outcome {
	case merge.Pass:
		return false, nil
	case merge.Committed:
		s.habit.note(r, result)
		tag := "INSERT 0 1"
		if result.Count == 0 {
			tag = "INSERT 0 0"
		}
		s.acknowledge(r, st, result.Description)
		s.out = append(s.out, result.Notices...)
		s.appendResult(r, result.Description, result.Row, tag)
		r.returned = len(result.Row) > 0
		return true, s.finish(r)
	case merge.Replay:
		return s.replay(r, st, result)
	case merge.Refused:
		if result.Unparsed {
			s.failParse(r, st)
		}
		if result.Unbound {
			r.binds, r.describePortal = false, false
		}
		s.acknowledge(r, st, result.Description)
		s.out = append(s.out, result.Notices...)
		if result.Err == merge.ErrTransactionTimeout {
			return true, result.Err
		}
		return true, s.refuse(withSeverity(result.Err, "ERROR"), true)
	case merge.Uncertain:
		s.m.metrics.ended.uncertain.Inc()
		s.acknowledge(r, st, result.Description)
		s.out = append(s.out, result.Notices...)
		return true, s.tellLoss(result.Err, false)
	}
	return true, errClientLeft
}

// failParse keeps a request's Parse from being acknowledged. As on a server, it leaves no unnamed statement.
func (s *session) failParse(r *request, st *prepared.Statement) {
	if s.forget(st); len(s.parse.Name) == 0 {
		s.statements.Recycle(s.statements.Put(nil, nil))
	}
	r.parses, r.describeStatement = false, false
}

// replay leases a backend for a row that the engine hands back. The request then passes through like any lone insert.
func (s *session) replay(r *request, st *prepared.Statement, result *merge.Result) (done bool, err error) {
	n, start := need{class: pool.Replay, table: result.Table, deadline: result.Deadline, first: st, runs: true}, time.Now()
	if r.binds {
		n.params = s.bind.Params
	}
	if e := s.acquire(n); e != nil {
		s.acknowledge(r, st, st.Desc)
		return true, s.refuse(e, true)
	}
	s.link.replaySince = start
	return false, nil
}

// inserts reports whether a text is one INSERT, or one EXECUTE of an INSERT.
func (s *session) inserts(st *prepared.Statement) bool {
	summary := s.summaryOf(st)
	if summary.Only() == classify.Execute {
		if st = s.statements.Named[summary.Commands[0].Name]; st != nil {
			summary = s.summaryOf(st)
		}
	}
	return summary.Only() == classify.Insert
}

// notePassed tells the merge engine of an insert that it was not offered.
func (s *session) notePassed(st *prepared.Statement) {
	if s.offered || st.Summary.Count == 0 || len(st.Summary.Commands) == 0 || st.Summary.Commands[0].Verb != classify.Insert {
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
	case s.bulky:
		why = "the session's built-in settings take more than 4 KiB"
	case s.holds != 0:
		why = "the session holds a lock, temporary objects or other state on its backend"
	}
	s.merger.NotePassed(st.SQL, why)
}
