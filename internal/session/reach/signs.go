package reach

import (
	_ "embed"
	"time"
)

// Signs is what a backend can tell of the definitions that it has read, and of DDL by anyone.
//
// Comparing versions cannot find a definition that came and went between two comparisons. But all DDL tells each
// backend to drop cache entries, and two kinds of entry go whatever the object: that no relation has some file
// number, and the list of the functions of some name. If looking one up takes a scan, there has been DDL since the
// last time.
type Signs uint8

// The signs, in the order of the columns of signs.sql.
const (
	uncounted        Signs = 1 << iota // the backend may have read anything
	readEvents                         // it has read the event triggers
	readAmbient                        // or a type, operator, cast or domain's check, of whose DDL there is no sign
	readFunctions                      // or anything about functions
	loadedFunction                     // or what it needs to run one
	relationsChanged                   // there has been DDL on a relation, a temporary table or ANALYZE included
	functionsChanged                   // or on a function

	changes = relationsChanged | functionsChanged
)

//go:embed signs.sql
var signsSQL string

const (
	absentFunction = "pg_catalog.pgcarpool_absent"
	primingSQL     = "SELECT WHERE pg_catalog.concat(pg_catalog.pg_filenode_relation(0, 1), pg_catalog.to_regproc('" + absentFunction + "')) IS NULL"
)

// Examine returns the signs since the backend was armed, and trips w unless they show that all that the backend
// has read is as it was verified.
//
// That is never taken for granted of a function. Its DDL takes no lock that a caller waits for, so it can be read
// a moment before it is announced.
func (w *Watch) Examine(ask Ask) Signs {
	signs := w.signs(ask)
	if signs != 0 || w.behind {
		w.Trip()
	}
	return signs
}

// Changes returns the signs of DDL alone, which is all that can be told after Verify.
func (w *Watch) Changes(ask Ask) Signs { return w.signs(ask) & changes }

func (w *Watch) signs(ask Ask) (signs Signs) {
	rows, err := ask(signsSQL, absentFunction)
	if err != nil || len(rows) != 1 {
		signs = uncounted | relationsChanged
	} else {
		for i, value := range rows[0] {
			if value == "t" {
				signs |= 1 << i
			}
		}
	}
	w.armed, w.behind = time.Time{}, w.behind || signs&changes != 0
	return signs
}

// MayHaveMissed reports whether statements can have acted on a definition that has gone unread. Unless they ran
// something of their own, that can only be an event trigger.
func (s Signs) MayHaveMissed(ran bool) bool {
	return s&(uncounted|readEvents) != 0 || ran && s&(readAmbient|changes) != 0
}

// MayHaveMissedFunction reports whether that can be a function.
func (s Signs) MayHaveMissedFunction() bool {
	return s&functionsChanged != 0 && s&(uncounted|loadedFunction) != 0
}
