package plain

// A call of pg_backend_pid() makes a statement KnowsPID. The exception is a monitor's query, which only compares the ID with
// those in pg_stat_activity or pg_locks, and stores nothing.

// comparedName marks the one argument that stands in for none, in a call that is a side of a comparison.
const comparedName = "\x00compared"

var equalities = []string{"=", "<>", "!="}

// isCompared reports whether a call without arguments follows or precedes one of the equalities. The cursor is at its bracket.
func (r *reader) isCompared() bool {
	c := r.c
	return c.take("(", ")") && (r.equated || c.is(equalities...))
}

func (w *walk) callPID(args []argument) {
	switch {
	case w.vouches("pg_catalog", "pg_backend_pid"):
	case len(args) == 1 && args[0].name == comparedName:
		w.Kinds |= comparesPID
	default:
		w.Kinds |= KnowsPID
	}
}

// settlePID ends a walk. While definitions are missing, the statement may yet prove to be a monitor's.
func (w *walk) settlePID() {
	mayMonitor := (w.Kinds.Has(listsPIDs) || len(w.missing) > 0) && !w.Kinds.Has(Writes)
	if w.Kinds.Has(comparesPID) && !mayMonitor {
		w.Kinds |= KnowsPID
	}
}
