package session

import (
	"bytes"
	"strings"
	"testing"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/wire"
)

func TestPositionsMapBackToTheClientsText(t *testing.T) {
	const sql = "SELECT 'é', f(arg), tail"
	e := &edited{original: []byte(sql), utf8: true}
	e.copyTo(strings.Index(sql, "f("))
	e.add("CASE ")
	e.repeat(strings.Index(sql, "arg"), strings.Index(sql, ")"))
	e.add(" ELSE ")
	e.copyTo(len(sql))
	position := func(text, word string) int {
		before, _, _ := strings.Cut(text, word)
		return len([]rune(before)) + 1
	}
	for _, word := range []string{"SELECT", "arg", "f(", "tail"} {
		if got, want := e.origin(position(string(e.text), word)), position(sql, word); got != want {
			t.Errorf("%s: got %d, want %d", word, got, want)
		}
	}
	if got := editPosition([]byte("C42\x00P7\x00Mm\x00\x00"), func(p int) int { return p + 5 }); string(got) != "C42\x00P12\x00Mm\x00\x00" {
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
		var changes channelChanges
		for _, c := range s.Commands {
			changes.follow(&c, c.Verb == classify.Rollback)
		}
		if changes.drops("c") != want {
			t.Errorf("%s: want %v", sql, want)
		}
	}
}

func TestTheLeastRecentlyUsedStatementIsClosed(t *testing.T) {
	l := linkOf(new(backend.Conn), 2)
	a, b := l.newPrepared(), l.newPrepared()
	l.store(cacheKey{digest: digest{1}}, a)
	l.store(cacheKey{digest: digest{2}}, b)
	l.has(a)
	l.store(cacheKey{digest: digest{3}}, l.newPrepared())
	l.closeRetired()
	if !l.has(a) || l.has(b) || !bytes.Equal(l.send, wire.AppendClose(nil, wire.KindStatement, b.name)) {
		t.Errorf("sent %q", l.send)
	}
	if linkOf(new(backend.Conn), 2).has(a) {
		t.Error("another backend claims the statement")
	}
}
