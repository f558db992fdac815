package gate

import (
	"testing"
	"time"
)

func TestOrphansAreSuspectedUntilSeenOutsideATransaction(t *testing.T) {
	var (
		working  = sighting{pid: "7", works: true}
		outside  = sighting{pid: "7"} // of a hidden role, and in no transaction
		silent   = sighting{pid: "7", idle: true, rests: true, silent: true}
		open     = sighting{pid: "7", works: true, waits: true, transaction: "3/1"}
		reopened = sighting{pid: "7", works: true, waits: true, transaction: "3/2"}
		looping  = sighting{pid: "7", works: true, transaction: "3/2"}
		stranger = sighting{pid: "8", idle: true, rests: true}
		idle     = sighting{pid: "7", idle: true, rests: true}
		newcomer = sighting{pid: "8", works: true}
	)
	for name, c := range map[string]struct {
		looks []sighting
		left  bool
	}{
		"a long statement":                {[]sighting{working, working, working, working}, true},
		"a procedure between two commits": {[]sighting{working, outside, outside, working, outside}, true},
		"an idle transaction":             {[]sighting{open, open, open, open}, true},
		"a poller in its next one":        {[]sighting{open, reopened}, false},
		"a procedure in its next one":     {[]sighting{open, looping}, true},
		"a node that is not heard":        {[]sighting{silent, silent, silent, silent}, true},
		"one that is heard again":         {[]sighting{silent, idle}, false},
		"one that has just left":          {[]sighting{silent, stranger, stranger}, true},
		"a statement that it has left":    {[]sighting{silent, stranger, stranger, newcomer, newcomer}, true},
		"one that has left none":          {[]sighting{silent, stranger, stranger, stranger}, false},
		"a hidden role's idle session":    {[]sighting{outside, outside, outside}, false},
		"a client that has rested once":   {[]sighting{working, idle, working}, false},
		"a statement that began later":    {[]sighting{working, newcomer}, false},
	} {
		o := SuspectOrphans(OrphanLife)
		for i, seen := range c.looks {
			o.narrow([]sighting{seen}, false, time.Unix(int64(i), 0))
		}
		if o.MayCommit(true) != c.left {
			t.Errorf("%s: may commit is not %v", name, c.left)
		}
	}
}
