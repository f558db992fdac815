package classify

import "regexp"

// Nesting is a command with which a driver opens or ends a nested block.
type Nesting uint8

// The kinds of Nesting.
const (
	NoNesting Nesting = iota
	MakesSavepoint
	ReleasesSavepoint
	RewindsToSavepoint
)

var nesting = regexp.MustCompile(`^(?:(SAVEPOINT)|(RELEASE)(?: SAVEPOINT)?|ROLLBACK TO(?: SAVEPOINT)?) ("\w{1,63}")$`)

// NestingOf knows the spellings of psycopg and Django. The savepoint's name keeps its quotes.
func NestingOf(sql []byte) (kind Nesting, name string) {
	if len(sql) == 0 || sql[len(sql)-1] != '"' { // which spares each transaction the search
		return NoNesting, ""
	}
	switch match := nesting.FindSubmatch(sql); {
	case match == nil:
		return NoNesting, ""
	case match[1] != nil:
		return MakesSavepoint, string(match[3])
	case match[2] != nil:
		return ReleasesSavepoint, string(match[3])
	default:
		return RewindsToSavepoint, string(match[3])
	}
}
