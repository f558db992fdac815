package replication

import (
	"bytes"
	"slices"

	"pgcarpool/internal/pg/sqltext"
)

// kind is what a Query may do, by its text.
type kind uint8

const (
	writes kind = iota // for all that is known
	reads              // or calls a function that writes, which the server can tell before the commit
	inert              // it writes nothing itself
)

var (
	// No SQL starts with these words, so nothing that follows them runs as SQL.
	commands = []string{
		"identify_system", "base_backup", "start_replication", "timeline_history", "upload_manifest",
		"create_replication_slot", "alter_replication_slot", "read_replication_slot", "drop_replication_slot",
	}
	controlVerbs = []string{"begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release", "declare"}
	inertVerbs   = []string{"set", "reset", "show", "close"}
	readVerbs    = []string{"select", "values", "table", "copy", "with", "fetch", "move"}

	// A skipped insert gets no transaction ID, a held cursor runs at the commit, and no rollback undoes a sequence's change.
	writingWords = []string{"insert", "prepared", "hold", "setval", "nextval"}
)

// kindOf takes the body of a Query. Reads count as such only if a transaction can be put around them.
func kindOf(body []byte) kind {
	sql := bytes.TrimRight(body, "; \t\r\n\x00")
	lexer := sqltext.NewLexer(sql, sqltext.Dialect{StandardStrings: true})
	token := lexer.Next()
	among := func(words []string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return lexer.Is(token, word) })
	}
	if among(commands) {
		return inert
	}
	if bytes.ContainsRune(sql, ';') && bytes.ContainsRune(sql, '\\') { // settings decide where its statements end
		return writes
	}
	k, controls := inert, false
	for starts := true; token.Kind != sqltext.EOF; token = lexer.Next() {
		ends := lexer.Is(token, ";")
		switch {
		case among(writingWords), token.Kind == sqltext.Invalid:
			return writes
		case !starts || ends || among(inertVerbs):
		case among(controlVerbs):
			controls = true
		case among(readVerbs):
			k = reads
		default:
			return writes
		}
		starts = ends
	}
	if controls && k == reads {
		return writes
	}
	return k
}
