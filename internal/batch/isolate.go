package batch

// Cause is why a flush certainly rolled back.
type Cause uint8

const (
	// BadRow means that some row failed.
	BadRow Cause = iota
	// BlockedRow means that some row waited too long for another transaction.
	BlockedRow
	// Repeat means that an upsert met the key of an earlier row of its statement.
	Repeat
	// Busy means that the table could not be locked, or that the flush should
	// be tried again as it was for another reason. No row is to blame.
	Busy
	// Broken means that the merged statement fails whatever its rows are.
	Broken
)

// NoSuspect marks a failure that points at no row.
const NoSuspect = -1

// Failure describes a flush that certainly rolled back. Only such a flush has
// one, so no other can be sent again.
type Failure struct {
	Cause Cause
	// Suspect is the index of the row that the server had reached. It is a
	// hint: a wrong one costs a replay, and changes no answer.
	Suspect int
	// Remedied says that the next attempt has a new guard against this failure.
	Remedied bool
}

// Recovery says what becomes of a failed batch. Each row is in one of its lists.
type Recovery[R any] struct {
	Alone   []R   // replay these
	Blocked []R   // replay these, expecting them to wait
	Again   [][]R // flush each group, in this order
	Later   []R   // park these again
}

// minPrefix is the fewest good rows that are worth a commit of their own.
const minPrefix = 16

// Isolate plans the recovery of a failed batch, and may reorder rows.
//
// Every group in Again is smaller than the batch, unless the failure was
// remedied, which happens once for each guard. So recovery always ends, at
// worst with each row replayed alone.
func Isolate[R any](rows []R, f Failure) Recovery[R] {
	switch {
	case f.Cause == Busy:
		return Recovery[R]{Later: rows}
	case f.Cause == Broken:
		return Recovery[R]{Alone: rows}
	case len(rows) == 1:
		return evict(rows, 0, f)
	case f.Suspect == NoSuspect && f.Remedied:
		return Recovery[R]{Again: [][]R{rows}}
	case f.Suspect == NoSuspect:
		return cutAt(rows, len(rows)/2)
	case f.Cause == Repeat && f.Suspect > 0:
		return cutAt(rows, f.Suspect)
	}
	return evict(rows, f.Suspect, f)
}

func cutAt[R any](rows []R, i int) Recovery[R] {
	return Recovery[R]{Again: [][]R{rows[:i:i], rows[i:]}}
}

// evict sends row i off alone. The rows before it have just succeeded, so they
// commit by themselves: then no row runs more than twice, however many fail.
func evict[R any](rows []R, i int, f Failure) Recovery[R] {
	suspect := rows[i]
	copy(rows[1:], rows[:i])
	rows[0] = suspect

	var r Recovery[R]
	switch rest := rows[1:]; {
	case len(rest) == 0:
	case f.Remedied || i < minPrefix || i == len(rest):
		r.Again = [][]R{rest}
	default:
		r = cutAt(rest, i)
	}
	if f.Cause == BlockedRow {
		r.Blocked = rows[:1:1]
	} else {
		r.Alone = rows[:1:1]
	}
	return r
}
