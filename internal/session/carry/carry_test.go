package carry

import (
	"strings"
	"testing"

	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/session/classify"
)

func TestPositionsMapBackToTheClientsText(t *testing.T) {
	const sql = "SELECT 'é', f(arg), tail"
	e := Edit([]byte(sql), true)
	e.CopyTo(strings.Index(sql, "f("))
	e.Add("CASE ")
	e.repeat(strings.Index(sql, "arg"), strings.Index(sql, ")"))
	e.Add(" ELSE ")
	e.CopyTo(len(sql))
	position := func(text, word string) int {
		before, _, _ := strings.Cut(text, word)
		return len([]rune(before)) + 1
	}
	for _, word := range []string{"SELECT", "arg", "f(", "tail"} {
		if got, want := e.Origin(position(string(e.text), word)), position(sql, word); got != want {
			t.Errorf("%s: got %d, want %d", word, got, want)
		}
	}
	if got := EditPosition([]byte("C42\x00P7\x00Mm\x00\x00"), func(p int) int { return p + 5 }); string(got) != "C42\x00P12\x00Mm\x00\x00" {
		t.Errorf("got %q", got)
	}
}

func TestUnlistenFollowsSavepoints(t *testing.T) {
	for sql, want := range map[string]bool{
		"UNLISTEN c; COMMIT":                                                     true,
		"UNLISTEN c; ROLLBACK":                                                   false,
		"SAVEPOINT a; UNLISTEN *; ROLLBACK TO a; COMMIT":                         false,
		"UNLISTEN c; SAVEPOINT a; ROLLBACK TO a; COMMIT":                         true,
		"SAVEPOINT a; UNLISTEN c; SAVEPOINT a; RELEASE a; ROLLBACK TO a; COMMIT": false,
	} {
		var s classify.Summary
		s.Classify([]byte(sql), sqltext.Dialect{})
		var changes Channels
		for _, c := range s.Commands {
			changes.Follow(&c, c.Verb == classify.Rollback)
		}
		if changes.Drops("c") != want {
			t.Errorf("%s: want %v", sql, want)
		}
	}
}
