package batch

import "slices"

// End is how a transaction ended.
type End uint8

const (
	// Uncertain means that it may have committed. Its rows must never be sent again.
	Uncertain End = iota
	// Committed means that it has, durably.
	Committed
	// RolledBack means that it has not, and never will.
	RolledBack
)

// Outcome is how a flush ended, and why if it rolled back.
type Outcome struct {
	End End
	Failure
}

// Cause is why a flush rolled back.
type Cause uint8

const (
	// NoFault means that the backend was lost or late.
	NoFault Cause = iota
	// TooLong means that the flush was stopped for the time that it took.
	TooLong
	// Unwritable means that the server could take no row, as when its disk is full or its defaults have changed.
	Unwritable
	// TooWide means that the node could not hold the rows' replies.
	TooWide
	// BadRow means that some row failed.
	BadRow
	// BlockedRow means that some row waited too long for another transaction.
	BlockedRow
	// TableLocked means that the rows' table could not be locked.
	TableLocked
	// TableChanged means that its check failed.
	TableChanged
)

// Failure describes a rollback. It only saves work: a wrong one changes no answer.
type Failure struct {
	Cause Cause
	// First and End bound the rows that the cause applies to.
	First, End int
	// Named says that this is one row, which had a statement of its own.
	Named bool
	// Remedied says that there is a guard against it, which this flush lacked.
	Remedied bool
	// InGuard says that a guard has failed, and no statement that stores rows.
	InGuard bool
}

// Care is how far a flush goes out of its way to name the row that fails.
type Care uint8

const (
	// Bulk goes the cheapest way.
	Bulk Care = iota
	// Careful gives each row a statement of its own.
	Careful
	// Bare also does without guards.
	Bare
)

// Group is rows that are flushed together.
type Group[R any] struct {
	Rows []R
	Care Care
	// Tries counts the attempts that have failed without setting any row aside.
	Tries int
}

// Recovery says what becomes of a group's rows. Each is in exactly one of its lists.
type Recovery[R any] struct {
	Done      []R
	Uncertain []R
	Again     []Group[R] // flush these now, in this order
	Later     []R        // park these again
	Changed   []R        // see what has become of their table
	Alone     []R
	Passed    []R // leave these to their sessions
	Blocked   []R // these need a lock that another transaction holds
}

const (
	// minPrefix is the fewest good rows that are worth a commit of their own.
	minPrefix = 16
	// maxCareful bounds what is sent again for each row that is found.
	maxCareful = 64
	// maxTries is more than there are guards.
	maxTries = 8
	// fewRows that take too long are worth the search for the slow one.
	fewRows = 8
)

// Recover decides what follows the flush of a group. It is the only place that has rows sent again.
//
// Recovery always ends: a group in Again is smaller, or takes more care, or has had more tries.
func Recover[R any](g Group[R], o Outcome) (r Recovery[R]) {
	switch {
	case o.End == Committed:
		r.Done = g.Rows
		return r
	case o.End != RolledBack:
		r.Uncertain = g.Rows
		return r
	case o.Cause == NoFault, o.Cause == TooLong && len(g.Rows) > fewRows:
		r.Later = g.Rows
		return r
	case o.Cause == Unwritable, o.Cause == TooWide:
		r.Passed = g.Rows
		return r
	case o.Cause == TooLong:
		o.Failure = Failure{Cause: BadRow, End: len(g.Rows)}
	}

	before, blamed, after := g.Rows[:o.First], g.Rows[o.First:o.Failure.End], g.Rows[o.Failure.End:]
	switch {
	case o.Cause == TableLocked:
		r.Blocked = blamed
	case o.Cause == TableChanged:
		r.Changed = blamed
	case o.Remedied && !o.Named && g.Tries < maxTries:
		r.Again = []Group[R]{{Rows: g.Rows, Care: g.Care, Tries: g.Tries + 1}}
		return r
	case !o.Named && g.Care != Bare:
		care := g.Care + 1
		if o.InGuard {
			care = Bare
		}
		r.again(slices.Concat(before, after), Bulk)
		r.again(blamed, care)
		return r
	case o.Cause == BlockedRow:
		r.Blocked = blamed
	default:
		r.Alone = blamed
	}
	if o.Named && len(before) >= minPrefix { // they have just succeeded, and need not run again for each later failure
		r.again(before, Bulk)
		before = nil
	}
	r.again(slices.Concat(before, after), g.Care)
	return r
}

func (r *Recovery[R]) again(rows []R, care Care) { r.Again = append(r.Again, Cut(rows, care)...) }

// Cut divides rows into groups of a size that suits care.
func Cut[R any](rows []R, care Care) (groups []Group[R]) {
	size := max(1, len(rows))
	if care != Bulk {
		size = maxCareful
	}
	for part := range slices.Chunk(rows, size) {
		groups = append(groups, Group[R]{Rows: part, Care: care})
	}
	return groups
}
