package carry

import (
	"strings"
	"testing"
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
