package sqltext

import "errors"

// ErrNotInsert is returned for a statement of a kind that never merges.
var ErrNotInsert = errors.New("not an INSERT")

// Unsupported is an INSERT that must run as the client wrote it.
type Unsupported struct {
	Reason string // a sentence for users, without its capital and full stop; it never holds a value from the statement
	Hint   string // what would change it
}

func (u *Unsupported) Error() string { return u.Reason }

const (
	hintParameter = "Send the value as a parameter."
	hintCompute   = "Compute the value in the application."
	hintSyntax    = "Check that the server accepts the statement, and write it as a plain INSERT .. VALUES, or UPDATE or DELETE .. WHERE."
	hintOneRow    = "Send one row in each statement, with VALUES."
)

// Refusals are made once, because an application may send a refused statement as often as any other.
var (
	errSyntax       = &Unsupported{"the statement has syntax that is not recognised", hintSyntax}
	errEncoding     = &Unsupported{"the statement is not valid in its encoding", "Set client_encoding to the encoding that the client sends."}
	errNonASCII     = &Unsupported{"the statement has non-ASCII text outside its values, and the client or the server does not use UTF8", "Use UTF8, or only ASCII in names and comments."}
	errEscape       = &Unsupported{"a string has an escape that is invalid or depends on the server's encoding", hintParameter}
	errBackslash    = &Unsupported{"a string has a backslash while standard_conforming_strings is off", "Turn the setting on, or write the string as E'..'."}
	errWideNumber   = &Unsupported{"a number that is not in base ten has more than 64 bits", "Write it in base ten."}
	errRecentSyntax = &Unsupported{`the statement has a vertical tab or \v, whose meaning depends on the server's version`, hintParameter}
	errLongName     = &Unsupported{"an identifier is longer than 63 bytes", "Write the name as the server has shortened it."}
	errClockWord    = &Unsupported{"a literal holds now, today, tomorrow or yesterday, which the server may fix when it prepares the statement", "Call now(), or send the value as a parameter."}
	errInterval     = &Unsupported{"an interval is restricted to some fields, so a literal and a parameter are read differently", "Put the unit inside the string, as in interval '5 days'."}
	errDistinctNull = &Unsupported{"a parameter may be compared with NULL by IS DISTINCT FROM, which gives it no type", "Write IS NULL or IS NOT NULL."}
	errNegation     = &Unsupported{"a minus sign applies to a number through parentheses or another sign", "Put the sign straight before the number."}
	errParams       = &Unsupported{"a parameter number is out of range", "Number the parameters from $1 to at most $65535."}
	errSeveral      = &Unsupported{"one Parse has several statements", "Give each a Parse of its own."}
	errManyRows     = &Unsupported{"the statement has a WITH and several rows", hintOneRow}
	errSelect       = &Unsupported{"the rows come from a query, not from VALUES", hintOneRow}
	errWith         = &Unsupported{"the statement begins with WITH, and that does more than look columns up", "Write each of its queries as SELECT columns FROM table WHERE key = value, or send a plain INSERT."}
	errSubquery     = &Unsupported{"the statement has a subquery", hintCompute}
	errTooLong      = &Unsupported{"the statement, without its values, is longer than 128 KiB", hintCompute}
	errTooDeep      = &Unsupported{"an expression is nested more than 64 deep", hintCompute}
)
