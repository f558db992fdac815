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
	inertVerbs = []string{"begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release", "set", "reset", "show"}
	readVerbs  = []string{"select", "values", "table", "copy"}
)

// kindOf takes the body of a Query. Any semicolon may end a statement, so that no setting changes the answer.
func kindOf(body []byte) kind {
	sql := bytes.TrimRight(body, "; \t\r\n\x00")
	lexer := sqltext.NewLexer(sql, sqltext.Dialect{})
	first, second := lexer.Next(), lexer.Next()
	starts := func(word string) bool { return lexer.Is(first, word) }
	switch {
	case slices.ContainsFunc(commands, starts):
		return inert
	case bytes.ContainsRune(sql, ';'):
	case first.Kind == sqltext.EOF, slices.ContainsFunc(inertVerbs, starts) && !lexer.Is(second, "prepared"):
		return inert
	case slices.ContainsFunc(readVerbs, starts):
		return reads
	}
	return writes
}
