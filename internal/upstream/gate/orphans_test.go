package gate

import "testing"

func TestOrphansAreSuspectedUntilSeenToWaitForAClient(t *testing.T) {
	var (
		working  = sighting{pid: "7", works: true}
		outside  = sighting{pid: "7"}                           // of a hidden role, and in no transaction
		resting  = sighting{pid: "7", rests: true, works: true} // in a transaction
		idle     = sighting{pid: "7", idle: true, rests: true}
		newcomer = sighting{pid: "8", works: true}
	)
	for name, c := range map[string]struct {
		looks []sighting
		left  bool
	}{
		"a long statement":                {[]sighting{working, working, working, working}, true},
		"a procedure between two commits": {[]sighting{working, outside, outside, working, outside}, true},
		"an idle transaction":             {[]sighting{resting}, false},
		"a hidden role's idle session":    {[]sighting{outside, outside, outside}, false},
		"a client that has rested once":   {[]sighting{working, idle, working}, false},
		"a statement that began later":    {[]sighting{working, newcomer}, false},
	} {
		o := SuspectOrphans(OrphanLife)
		for _, seen := range c.looks {
			o.narrow([]sighting{seen}, false)
		}
		if o.MayCommit(true) != c.left {
			t.Errorf("%s: may commit is not %v", name, c.left)
		}
	}
}
