package flush

import (
	"errors"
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

	skipsLocks bool // see reach.go
}

// FlushPatiently runs such a job.
func (b *Backend) FlushPatiently(job *Job, w Waiter) Result {
	usual := b.patience
	defer func() { b.patience, b.patient = usual, nil }()
	b.patience, b.patient = Patience{Lock: w.LockTimeout, Statement: w.StatementTimeout}, &w
	job.LockWait, job.Careful = w.LockTimeout, true
	began := time.Now()
	try := func(skipsLocks bool, lockWait time.Duration) Result {
		if w.skipsLocks, job.LockWait = skipsLocks, lockWait; w.StatementTimeout > 0 {
			b.patience.Statement = max(time.Millisecond, w.StatementTimeout-time.Since(began)+time.Millisecond)
		}
		return b.Flush(job)
	}
	result := b.Flush(job)
	for result.missedReach && !b.lost && !wire.HasCode(result.Err, wire.CodeCancelled) {
		if !isLockFailure(result.Err) { // they cannot be had at all
			result = try(true, w.LockTimeout)
		} else if result = try(true, unlockedWait); isLockFailure(result.Err) && !job.Rows[0].RunsOnce && (w.LockTimeout == 0 || time.Since(began) < w.LockTimeout) {
			result = try(false, w.LockTimeout)
		}
	}
	if job.Units && result.End != batch.Committed { // a table may have joined without its check
		b.ran.since = 0
	}
	result.OutlastedClient = w.TransactionTimeout != "" && result.End == batch.RolledBack && wire.HasCode(result.Err, codeTransactionTimeout)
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

// outlastCancels follows a commit, for which the client's cancel is too late. If that has ended the wait for a standby, it waits again.
func (b *Backend) outlastCancels(end ending) ending {
	if b.patient != nil && b.patient.StopCancels() && errors.Is(end.uncertain, errUnreplicated) {
		end.uncertain = b.awaitDurable()
	}
	return end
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
