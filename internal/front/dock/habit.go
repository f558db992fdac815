package dock

// Habit counts a client's recent requests that were cheaper docked, less those that were not. Docking takes
// several system calls, and pays only where many requests arrive together.
type Habit int8

const (
	outOfHabit   Habit = -8 // after other requests in close succession, so that a client that mixes them stays undocked
	dockingHabit Habit = 2
	firmHabit    Habit = 8
)

// Note takes a request that could have been served in the dock.
func (h *Habit) Note(cheaper bool) {
	if cheaper {
		*h = min(*h+1, firmHabit)
	} else {
		*h = max(*h-1, min(*h, 0))
	}
}

// Interrupt takes one that could not. A client that seldom sends such docks again after its next request.
func (h *Habit) Interrupt() {
	if *h == firmHabit {
		*h = dockingHabit - 1
	} else {
		h.Break()
	}
}

// Break keeps the client out of the dock for a while.
func (h *Habit) Break() { *h = outOfHabit }

// Enters reports whether the client should dock.
func (h Habit) Enters() bool { return h >= dockingHabit }

// Stays reports whether it should stay docked.
func (h Habit) Stays() bool { return h > 0 }
