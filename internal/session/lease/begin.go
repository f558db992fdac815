package lease

import "strings"

// begins are the commonest texts that begin a client's block. A backend keeps them, which spares it their parsing. It keeps no COMMIT,
// since code that has changed after its proof could deallocate that.
var begins = func() map[string]Statement {
	all := map[string]Statement{}
	for i, sql := range []string{
		"BEGIN", "BEGIN READ ONLY", "BEGIN READ WRITE", "START TRANSACTION", "BEGIN ISOLATION LEVEL READ COMMITTED",
		"BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY", "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE",
	} {
		all[sql] = Statement{26 + i, sql}
	}
	return all
}()

// Begin returns the statement for a BEGIN, if there is one.
func Begin(sql string) (st Statement, kept bool) {
	st, kept = begins[strings.ToUpper(strings.TrimSuffix(sql, ";"))]
	return st, kept
}
