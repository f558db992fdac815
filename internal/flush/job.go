package flush

import (
	"slices"
	"time"

	"pgcarpool/internal/plan"
	"pgcarpool/internal/value"
	"pgcarpool/internal/wire"
)

// Row is one client's row. A flush reads Cells and writes the rest, which
// means something only once the flush has committed. The exception is a COPY
// with an uncertain outcome, in which a row that is TurnedAway took no part.
type Row struct {
	Cells []value.Cell // one for each of the plan's slots

	Fate      Fate
	Reply     []byte  // the client's DataRow message, if the row is stored and it asked for one
	Sequences []int64 // one for each of the plan's; zero for one that the role may not read
	Readable  []bool  // which of them it may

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
	Copy      *Copy        // if set, Statement, LockWait and CheckFirst are ignored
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
	for _, row := range job.Rows {
		row.reset(fate, job.Plan)
	}
}

func (r *Row) reset(fate Fate, p *plan.Plan) {
	r.Fate, r.Reply, r.Sequences, r.Readable = fate, r.Reply[:0], r.Sequences[:0], r.Readable[:0]
	for i := range p.Sequences {
		r.Sequences, r.Readable = append(r.Sequences, 0), append(r.Readable, p.Sequences[i].Readable)
	}
}

// setUpStatements counts the statements that precede the rows. A COPY has none.
func (job *Job) setUpStatements() (n int) {
	if job.Copy != nil {
		return 0
	}
	if job.LockWait != 0 {
		n++
	}
	if job.CheckFirst {
		n++
	}
	return n
}

// ownColumns counts the columns of a returned row that follow the client's: the
// sequences' values, and then the ordinal.
func (job *Job) ownColumns() (n int) {
	if job.Copy != nil || !job.Plan.Tagged(job.Guards) {
		return 0
	}
	for _, s := range job.Plan.Sequences {
		if s.Returned() {
			n++
		}
	}
	return n + 1
}

// drawn returns the index of the sequence whose values the batch draws first, or -1.
func (job *Job) drawn() int {
	return slices.IndexFunc(job.Plan.Sequences, func(s plan.Sequence) bool { return s.Drawn })
}
