package gate

import "testing"

func TestOrphansAreSuspectedUntilSeenToWaitForAClient(t *testing.T) {
	in := func(transaction string) sighting { return sighting{pid: "7", transaction: transaction} }
	var (
		running    = sighting{pid: "7", transaction: "a", runs: true}
		committing = sighting{pid: "7", transaction: "a", commits: true}
		resting    = sighting{pid: "7", transaction: "a", rests: true, runs: true} // it has a snapshot
		idle       = sighting{pid: "7", idle: true, rests: true}
		newcomer   = sighting{pid: "8", transaction: "b", runs: true}
	)
	for name, c := range map[string]struct {
		looks          []sighting
		running, stuck bool
	}{
		"a long statement":                {looks: []sighting{running, running, running, running}, running: true},
		"a procedure between two commits": {looks: []sighting{running, in(""), in("b"), in("c"), in("d")}, running: true},
		"a statement that now commits":    {looks: []sighting{running, committing, committing, committing}, stuck: true},
		"an idle transaction":             {looks: []sighting{resting}},
		"one of a hidden role":            {looks: []sighting{in("a"), in("a"), in("a")}},
		"a client that has rested once":   {looks: []sighting{running, idle, running}},
		"a statement that began later":    {looks: []sighting{running, newcomer}},
	} {
		o := SuspectOrphans(OrphanLife)
		for _, seen := range c.looks {
			o.narrow([]sighting{seen}, false)
		}
		if o.Running() != c.running || o.Stuck() != c.stuck || o.MayCommit(true) != (c.running || c.stuck) {
			t.Errorf("%s: running %v, stuck %v, may commit %v", name, o.Running(), o.Stuck(), o.MayCommit(true))
		}
	}
}
