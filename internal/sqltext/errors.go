package sqltext

import "errors"

// ErrNotInsert is returned for a statement that does not start with INSERT.
var ErrNotInsert = errors.New("not an INSERT")

// Unsupported is an INSERT that must run as the client wrote it.
type Unsupported struct {
	Reason string // for users; it never holds a value from the statement
}

func (u *Unsupported) Error() string { return u.Reason }

// Refusals are made once, because an application may send a refused statement as often as any other.
var (
	errSyntax       = &Unsupported{"the statement has syntax that is not recognised"}
	errEncoding     = &Unsupported{"the statement is not valid in its encoding"}
	errNonASCII     = &Unsupported{"the statement has non-ASCII text outside its values, and the client or the server does not use UTF8"}
	errEscape       = &Unsupported{"a string has an escape that is invalid or depends on the server's encoding"}
	errBackslash    = &Unsupported{"a string has a backslash while standard_conforming_strings is off"}
	errWideNumber   = &Unsupported{"a number that is not in base ten has more than 64 bits"}
	errRecentSyntax = &Unsupported{`the statement has a vertical tab or \v, whose meaning depends on the server's version`}
	errLongName     = &Unsupported{"an identifier is longer than 63 bytes"}
	errClockWord    = &Unsupported{"a literal holds now, today, tomorrow or yesterday, which the server may fix when it prepares the statement"}
	errInterval     = &Unsupported{"an interval is restricted to some fields, so a literal and a parameter are read differently"}
	errNegation     = &Unsupported{"a minus sign applies to a number through parentheses or another sign"}
	errParams       = &Unsupported{"a parameter number is out of range"}
	errSeveral      = &Unsupported{"the query has several statements"}
	errManyRows     = &Unsupported{"the statement inserts several rows"}
	errSelect       = &Unsupported{"the rows come from a query, not from VALUES"}
	errSubquery     = &Unsupported{"the statement has a subquery"}
	errTooLong      = &Unsupported{"the statement, without its values, is longer than 128 KiB"}
	errTooDeep      = &Unsupported{"an expression is nested more than 64 deep"}
)
