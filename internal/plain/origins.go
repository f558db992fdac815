package plain

import "slices"

// taint is a set of things that a value may be made of. All but the last four say what has become of the clock.
type taint uint16

const (
	clocked   taint = 1 << iota
	cut             // it has gone through something that is not known to keep its microseconds
	trimmed         // a column has rounded it to a tenth of a second, or finer
	chooses         // it has only chosen among other values
	increased       // something has been added to it
	reduced         // something has been taken from it
	stored          // the old value of a column that the write stamps
	spanned         // a value that may be a second or more, and is neither of those times
	backwards       // such a value that is known to be negative
	taken           // rows whose statement takes their fields by name alone, so that no other name has them
)

// shift returns on which side of the clock a value lies: -1, 0 or 1.
func (t taint) shift() int {
	switch t & (increased | reduced | spanned | backwards) {
	case increased | spanned, reduced | backwards:
		return 1
	case reduced | spanned, increased | backwards:
		return -1
	}
	return 0
}

// spring is where a part of a value comes from.
type spring struct {
	kind springKind
	name string
}

type springKind uint8

const (
	theClock   springKind = iota
	aName                 // a variable, an alias or a stored column
	newColumn             // of the row that is being written
	anArgument            // of one of the database's own functions; see argumentOf
	anAssigned            // what code gives to a variable that begins as an argument
	anUncalled            // any argument of a function, if no call of it has been seen
	aResult               // of one of the database's own functions, by its name or OID
	anAlias               // the value goes on under that name
	aField                // of a row whose type is known. It goes on under its name too
	aSpan                 // a constant or a client's parameter
	newID                 // a draw or a random UUID
	theDefault            // of the column that the value goes to
)

// argumentOf takes the argument's name, or its place as numbered gives it.
func argumentOf(function, which string) spring { return spring{anArgument, function + "(" + which} }

// star stands for any name, and for all columns.
const star = "*"

// strand is a spring, and what has been done to it on its way.
type strand struct {
	spring
	through taint
}

// origins is what a value is made of.
type origins []strand

func from(kind springKind, name string) origins { return origins{{spring: spring{kind, name}}} }

func (o origins) via(t taint) origins {
	for i := range o {
		o[i].through |= t
	}
	return o
}

// isOnly reports whether the value is one spring as it is.
func (o origins) isOnly(kind springKind) bool {
	return len(o) == 1 && o[0].kind == kind && o[0].through == 0
}

func (o origins) has(s spring) bool {
	return slices.ContainsFunc(o, func(other strand) bool { return other.spring == s })
}

func (o origins) without(drops func(strand) bool) origins {
	return slices.DeleteFunc(slices.Clone(o), drops)
}
