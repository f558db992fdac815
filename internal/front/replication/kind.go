package replication

import (
	"bytes"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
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

	// Two tokens in a row that show a write. No rollback undoes a sequence's change.
	writingPairs = [][2]string{{"insert", "into"}, {"commit", "prepared"}, {"rollback", "prepared"}, {"setval", "("}, {"nextval", "("}}
)

// opening is the first query of a subscriber and of pg_recvlogical. Either may be the standby that a write would wait for.
const opening = "SELECT pg_catalog.set_config('search_path', '', false)"

// kindOf takes the body of a Query. Reads count as such only if a transaction can be put around them.
func kindOf(body []byte) kind {
	sql := bytes.TrimRight(body, "; \t\r\n\x00")
	lexer := sqltext.NewLexer(sql, sqltext.Dialect{StandardStrings: true})
	token := lexer.Next()
	among := func(words []string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return lexer.Is(token, word) })
	}
	if among(commands) || string(sql) == opening {
		return inert
	}
	if bytes.ContainsRune(sql, ';') && bytes.ContainsRune(sql, '\\') { // settings decide where its statements end
		return writes
	}
	k, controls := inert, false
	var verb, previous sqltext.Token
	isPair := func(pair [2]string) bool { return lexer.Is(previous, pair[0]) && lexer.Is(token, pair[1]) }
	for starts := true; token.Kind != sqltext.EOF; previous, token = token, lexer.Next() {
		if starts {
			verb = token
		}
		ends := lexer.Is(token, ";")
		switch {
		case slices.ContainsFunc(writingPairs, isPair), token.Kind == sqltext.Invalid,
			lexer.Is(verb, "declare") && isPair([2]string{"with", "hold"}): // such a cursor runs at the commit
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
