package flush

import (
	"cmp"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A patient flush has one client's row or unit. It holds nothing that others need, so it may wait for locks as that client would.

// Waiter is that client. A timeout of zero is no limit.
type Waiter struct {
	LockTimeout, StatementTimeout time.Duration
	// TransactionTimeout is that setting's value, or empty.
	TransactionTimeout string
	// StopCancels keeps the client's cancel from the backend from now on, and reports whether it has come.
	StopCancels func() (cancelled bool)
	// TakeRoom asks for so much more than maxReplies.
	TakeRoom func(bytes int) bool

	reachWait time.Duration // zero if this try goes without those locks; see reach.go
}

// FlushPatiently runs such a job.
func (b *Backend) FlushPatiently(job *Job, w Waiter) Result {
	usual := b.patience
	defer func() { b.patience, b.patient = usual, nil }()
	b.patience, b.patient = Patience{Lock: w.LockTimeout, Statement: w.StatementTimeout}, &w
	job.LockWait, job.Careful, job.ReachLocks = w.LockTimeout, true, MaxReachLocks
	result := b.flushInTries(job, &w)
	if job.Units && result.End != batch.Committed { // a table may have joined without its check
		b.ran.since = 0
	}
	result.OutlastedClient = w.TransactionTimeout != "" && result.End == batch.RolledBack && wire.HasCode(result.Err, codeTransactionTimeout)
	return result
}

// flushInTries keeps the rows from waiting while they hold their reach, which could close a deadlock, and from waiting for a part of it unchecked.
func (b *Backend) flushInTries(job *Job, w *Waiter) Result {
	has := func(is func(*Table) bool) bool {
		first := job.Rows[0]
		return is(first.table()) || first.unit != nil && slices.ContainsFunc(first.unit.Rows, func(r *Row) bool { return is(r.table()) })
	}
	if !has(func(t *Table) bool { return t.reach.locks > 0 }) {
		return b.Flush(job)
	}
	began := time.Now()
	try := func(reachWait, lockWait time.Duration) (_ Result, waited bool) {
		if w.reachWait, job.LockWait = reachWait, lockWait; w.StatementTimeout > 0 {
			b.patience.Statement = max(0, w.StatementTimeout-time.Since(began)) + time.Millisecond
		}
		r := b.Flush(job)
		return r, !b.lost && !job.Rows[0].RunsOnce && (isLockFailure(r.Err) || r.missedReach && !wire.HasCode(r.Err, wire.CodeCancelled))
	}
	wait := min(longestReachWait, cmp.Or(w.StatementTimeout/8, longestReachWait), cmp.Or(w.LockTimeout/8, longestReachWait))
	for range reachTries {
		result, waited := try(wait, unlockedWait)
		if !waited {
			return result
		} else if !result.missedReach || !isLockFailure(result.Err) { // its lock is another, or they cannot be had at all
			break
		}
		if result, waited = try(0, unlockedWait); !waited || w.LockTimeout > 0 && time.Since(began) >= w.LockTimeout {
			return result
		}
		// Outside a function, only a wait for a row has a context.
		if e, _ := wire.Refusal(result.Err); e.Where != "" && !has(func(t *Table) bool { return t.runsCode }) {
			break
		}
	}
	result, _ := try(0, w.LockTimeout)
	return result
}

func isLockFailure(err error) bool {
	e, refused := wire.Refusal(err)
	return refused && isLockWait(e)
}

func millisecondsOrNone(d time.Duration) []byte {
	if d == 0 {
		return []byte("0")
	}
	return milliseconds(d)
}

// ownStatement returns that for one row. A patient row cannot leave a wide result to its session, where its time would be late.
func (p *program) ownStatement(f *Form) *Statement {
	if p.backend.patient != nil && f.wide.SQL != "" {
		return &f.wide
	}
	return &f.own
}

// allowWaits gives a patient transaction its client's limits.
func (p *program) allowWaits() {
	p.set("lock_timeout", millisecondsOrNone(p.backend.patience.Lock))
	p.set("statement_timeout", millisecondsOrNone(p.backend.patience.Statement))
	if limit := p.backend.patient.TransactionTimeout; limit != "" {
		p.set("transaction_timeout", []byte(limit))
	}
}

// IsRowsError reports whether a patient flush has had an error that its client's text would.
// That is a constraint's, a policy's, a value's, or one that a function has raised. Any other may come from the SQL around the row.
func (r *Result) IsRowsError() bool {
	e, refused := wire.Refusal(r.Err)
	if !refused || r.Cause != batch.BadRow || r.InGuard || r.Unbound {
		return false
	} else if routine := e.Field(wire.FieldRoutine); inClass(e, classIntegrity) || routine == "exec_stmt_raise" || routine == "ExecWithCheckOptions" {
		return true
	}
	return r.Named && inClass(e, classData) && (e.Code != codeCheckFailed || e.Where != "")
}
