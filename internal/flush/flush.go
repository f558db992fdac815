// Package flush sends one batch to PostgreSQL and finds out what became of it.
//
// A flush is one write: Bind and Execute for each round of rows, the same for
// the table's check, and one Sync. That is one transaction with no COMMIT
// statement, the only form in which an ERROR always means that nothing was
// committed. Nothing counts as stored before ReadyForQuery. A large batch may go
// as a COPY instead, under the same rules; see Bulk.
package flush

import (
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/value"
	"pgcarpool/internal/wire"
)

// Row is one client's row. A flush reads Cells and writes the rest, which
// means something only once the flush has committed.
type Row struct {
	Cells []value.Cell // one for each of the plan's slots

	Fate      Fate
	Reply     []byte  // the client's DataRow message, if the row is stored and it asked for one
	Sequences []int64 // one for each of the plan's; zero for one that the role may not read

	id int64 // drawn for a COPY
}

// Fate is what a committed flush did with a row.
type Fate uint8

const (
	// Stored means inserted, or updated by the client's conflict clause.
	Stored Fate = iota
	// Skipped means left out by the client's own conflict clause.
	Skipped
	// TurnedAway means left out without a verdict. The row must be replayed.
	TurnedAway
)

// Job is a batch, and how to send it.
type Job struct {
	Table     *Table
	Plan      *plan.Plan
	Guards    plan.Guards
	Statement *Statement   // Plan.SQL(Guards)
	Bulk      *Bulk        // if set, it is used in place of Statement, and neither LockWait nor CheckFirst is
	Formats   wire.Formats // one for each column that the clients asked for
	// LockWait is how long the flush may wait for each lock, if not as long as
	// the backend's own setting says.
	LockWait time.Duration
	// CheckFirst runs the table's check before the rows too, so that a change
	// that is already there is found before any ID has been drawn.
	CheckFirst bool

	Rows []*Row
	Ends []int // where each round ends; the last is len(Rows)
}

// reset gives every row the fate that it has unless the server says otherwise.
func (job *Job) reset(fate Fate) {
	n := len(job.Plan.Sequences)
	for _, row := range job.Rows {
		row.Fate, row.Reply = fate, row.Reply[:0]
		row.Sequences = slices.Grow(row.Sequences[:0], n)[:n]
		clear(row.Sequences)
	}
}

// Outcome is how a flush ended: Committed, RolledBack or Uncertain.
type Outcome interface{ outcome() }

// Committed means that the commit is durable, and each Row says what became of it.
type Committed struct{}

// RolledBack means that no row is stored or ever will be by this flush.
type RolledBack struct {
	batch.Failure
	Err    error       // ErrStale, a *wire.Error, or the loss of a backend before the flush was sent
	Remedy plan.Guards // that might prevent this failure
}

// Uncertain means that the rows may be stored. They must never be sent again.
type Uncertain struct{ Err error }

func (Committed) outcome()  {}
func (RolledBack) outcome() {}
func (Uncertain) outcome()  {}

var setLockWait = Statement{SQL: "SELECT FROM pg_catalog.set_config('lock_timeout', $1, true)", Params: []uint32{pgtype.TextOID}}

// inlineWrite is the most that is written before reading if the server may
// answer meanwhile. It fits in a socket's buffer, so neither side can block.
const inlineWrite = 16 << 10

// Flush runs job.
func (b *Backend) Flush(job *Job) Outcome {
	check, err := b.stamped(job.Table)
	var copied int
	switch {
	case err != nil:
	case job.Bulk != nil:
		copied, err = b.encodeCopy(job, check)
	default:
		err = b.encode(job, check)
	}
	if err != nil {
		return b.diagnose(job, err, position{})
	}
	replies := newReplies(job, copied, b.values)
	sent, err := b.send(job, replies.handle)
	b.values = replies.values
	if cap(b.out) > keepBuffer {
		b.out = nil
	}

	refused, isRefusal := errors.AsType[*wire.Error](err)
	switch {
	case err == nil:
		if err := replies.settle(); err != nil {
			return Uncertain{b.lose(err)}
		}
		return Committed{}
	case !sent && b.lost:
		return b.diagnose(job, err, position{})
	case !isRefusal, replies.stage == atCommit && !abortsCommit(refused):
		return Uncertain{b.lose(err)}
	case replies.stage == atCheck, replies.stage == atSetUp && refused.Code == codeCheckFailed:
		check.stamp = nil
		return RolledBack{Failure: batch.Failure{Cause: batch.Busy}, Err: ErrRecheck}
	}
	return b.diagnose(job, err, replies.position)
}

// send is exchange for a flush. If sent is false the Sync never left, so nothing can commit.
func (b *Backend) send(job *Job, handle func(typ byte, body []byte) error) (sent bool, err error) {
	if len(job.Ends) == 1 || len(b.out) <= inlineWrite {
		if err := b.conn.Write(b.out); err != nil {
			return false, b.lose(err)
		}
		return true, b.receive(handle)
	}
	written := make(chan error)
	go func() { written <- b.conn.Write(b.out) }()
	if err = b.receive(handle); b.lost {
		b.conn.Close()
	}
	return <-written == nil, err
}
