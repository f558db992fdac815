package catalog

import (
	_ "embed" // for the query
	"errors"
)

//go:embed resets.sql
var resetsSQL string

// Resets says whether a database has any code that may reset a setting. Its zero value is no reading.
type Resets struct {
	Found             bool
	Functions, Others string // the versions of its functions, and of the rest that this rests on
}

// ReadResets is cheap if nothing has changed since an earlier reading. It leaves out the functions of the extensions that a pattern matches.
func ReadResets(ask Ask, earlier Resets, knownExtensions string) (Resets, error) {
	rows, err := ask(resetsSQL, earlier.Functions, earlier.Others, knownExtensions)
	if err != nil {
		return earlier, err
	} else if len(rows) != 1 {
		return earlier, errors.New("the search for resets has no answer")
	}
	now := Resets{Functions: rows[0][0], Others: rows[0][1]}
	now.Found = rows[0][2] == "t" || rows[0][2] != "f" && earlier.Found
	return now, nil
}
