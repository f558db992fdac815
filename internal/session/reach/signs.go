package reach

import (
	_ "embed"
	"time"

	"pgcarpool/internal/session/classify"
)

// Signs is what a backend can tell of the definitions that it has read, and of DDL by anyone.
//
// Comparing versions cannot find a definition that came and went between two comparisons. But all DDL tells each
// backend to drop cache entries, and two kinds of entry go whatever the object: that no relation has some file
// number, and the list of the functions of some name. If looking one up takes a scan, there has been DDL since the
// last time.
type Signs uint16

// The signs, in the order of the columns of signs.sql.
const (
	uncounted        Signs = 1 << iota // the backend may have read anything
	readEvents                         // it has read the event triggers
	readAmbient                        // an operator, a cast or a domain's check, of whose DDL there is no sign
	readTypes                          // nor is there of a domain's default
	readFunctions                      // anything about functions
	loadedFunction                     // what it needs to run one
	loadedHook                         // a view, rule, trigger, policy, default or check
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

// Examine returns the signs since the backend was armed and ran f. It trips w unless they show that all that the
// backend has read is as it was verified.
//
// That is never taken for granted of a function. Its DDL takes no lock that a caller waits for, so it can be read
// a moment before it is announced.
func (w *Watch) Examine(ask Ask, f *classify.Footprint) Signs {
	signs := w.signs(ask)
	if signs&^loadedHook != 0 || w.behind {
		w.Trip()
	}
	ddl := f.Effects.Has(classify.MayHold | classify.ChangesSchema) // which always reads types
	if signs&(uncounted|loadedFunction|loadedHook) != 0 || signs&readTypes != 0 && !ddl {
		w.loaded = time.Now()
	}
	return signs
}

// Changes returns the signs of DDL alone, which is all that can be told after Verify.
func (w *Watch) Changes(ask Ask) Signs { return w.signs(ask) & changes }

func (w *Watch) signs(ask Ask) (signs Signs) {
	if rows, err := ask(signsSQL, absentFunction); err != nil || len(rows) != 1 {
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

// MayHaveMissed reports whether a transaction can have acted on a definition that has gone unread. Unless it ran
// an expression, that can only be an event trigger. Whatever the backend loaded before the reading at the
// transaction's start began is in that reading, or was gone by then.
func (w *Watch) MayHaveMissed(signs Signs, ran bool, start *Reading) bool {
	g := start.known()
	switch {
	case signs&(uncounted|readEvents) != 0:
		return true
	case !ran:
		return false
	}
	return g == nil || signs&readAmbient != 0 || signs&readTypes != 0 && g.domains || signs&changes != 0 && w.loaded.After(start.began)
}

// MayHaveMissedFunction reports whether such a definition can be a function.
func (s Signs) MayHaveMissedFunction() bool {
	return s&functionsChanged != 0 && s&(uncounted|loadedFunction) != 0
}

// Renew compares the whole catalog, if the signs show that nothing but the age of the reading keeps MayHaveMissed
// true. Else steady DDL, such as that of temporary tables, would cast doubt for ever. It takes 1% of the time at most.
func (c *Catalog) Renew(ask Ask, w *Watch, signs Signs) {
	r := c.current.Load()
	if r != nil && signs&changes != 0 && signs&(uncounted|loadedFunction|loadedHook) == 0 &&
		w.loaded.After(r.began) && time.Since(r.began) > 100*r.took && !r.renewed.Swap(true) {
		_ = c.Refresh(ask) // the old reading stands
	}
}
