// Package flush sends one batch to PostgreSQL and finds out what became of it.
//
// A flush is one write: Bind and Execute for each round of rows, the same for
// the table's check, and one Sync. That is one transaction with no COMMIT
// statement, the only form in which an ERROR always means that nothing was
// committed. Nothing counts as stored before ReadyForQuery. A large batch may go
// as a COPY instead, under the same rules; see Copy. So may rows for different tables; see Mixed.
package flush

import (
	"errors"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/wire"
)

// Outcome is how a flush ended: Committed, RolledBack or Uncertain.
type Outcome interface{ outcome() }

// Committed means that the commit is durable, and each Row says what became of it.
type Committed struct{}

// RolledBack means that no row is stored or ever will be by this flush.
type RolledBack struct {
	batch.Failure
	Err    error       // ErrStale, a *wire.Error, a failed check, or the loss of a backend before the flush was sent
	Remedy plan.Guards // that might prevent this failure
}

// Uncertain means that the rows may be stored. They must never be sent again.
type Uncertain struct{ Err error }

func (Committed) outcome()  {}
func (RolledBack) outcome() {}
func (Uncertain) outcome()  {}

// tryAgain is the outcome of a flush that rolled back through no fault of its rows.
func tryAgain(cause error) RolledBack {
	return RolledBack{Failure: batch.Failure{Cause: batch.Busy}, Err: cause}
}

// inlineWrite is the most that is written before reading if the server may
// answer meanwhile. It fits in a socket's buffer, so neither side can block.
const inlineWrite = 16 << 10

// Flush runs job.
func (b *Backend) Flush(job *Job) Outcome {
	check, err := b.stamped(job.Table)
	if err == nil && job.Plan.DropsCache {
		err = b.exchange(wire.AppendQuery(nil, dropSequences.SQL), nil)
	}
	if err != nil {
		return b.diagnose(job, err, position{})
	}
	var copied int
	if job.Copy != nil {
		copied, err = b.encodeCopy(job, check)
	} else {
		err = b.encode(job, check)
	}
	if err != nil {
		return b.diagnose(job, err, position{})
	}
	replies := newReplies(job, copied, b.values)
	sent, err := b.send(len(job.Ends) > 1, replies.handle)
	b.values = replies.values

	if err == nil {
		if err := replies.settle(); err != nil {
			return Uncertain{b.lose(err)}
		}
		check.stood = true
		return Committed{}
	}
	switch outcome, refused := b.judge(err, sent, replies.stage == atCommit); {
	case outcome != nil:
		return outcome
	case replies.stage == atCheck, replies.stage == atSetUp && refused.Code == codeCheckFailed:
		check.stamp = nil
		if !check.stood {
			return tryAgain(ErrRestless)
		}
		return tryAgain(errRecheck)
	}
	return b.diagnose(job, err, replies.position)
}

// judge says what the failure of send means for any kind of flush. It returns the outcome, unless the server
// has certainly rolled back. Then it returns the server's error, for the caller to explain.
func (b *Backend) judge(err error, sent, atCommit bool) (Outcome, *wire.Error) {
	refused, isRefusal := errors.AsType[*wire.Error](err)
	switch {
	case !sent && b.lost:
		return tryAgain(err), nil
	case !isRefusal, atCommit && !abortsCommit(refused):
		return Uncertain{b.lose(err)}, nil
	}
	return nil, refused
}

// send is exchange for a flush. If sent is false the Sync never left, so nothing can commit.
func (b *Backend) send(answersEarly bool, handle func(typ byte, body []byte) error) (sent bool, err error) {
	defer func() {
		if cap(b.out) > keepBuffer {
			b.out = nil
		}
	}()
	if !answersEarly || len(b.out) <= inlineWrite {
		if err := b.conn.Write(b.out); err != nil {
			return false, b.lose(err)
		}
		return true, b.receive(handle)
	}
	written := make(chan error)
	go func() { written <- b.conn.Write(b.out) }()
	err = b.receive(handle)
	if b.lost {
		b.conn.Close() // so that the write ends
	}
	return <-written == nil, err
}
