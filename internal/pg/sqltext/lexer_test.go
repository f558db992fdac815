package sqltext

import (
	"strings"
	"testing"
)

// lexed pairs text with its tokens, which "·" separates. An Invalid token is marked with "!".
var lexed = []struct{ sql, tokens string }{
	{"select a$1,é /* a /* b */ */ -- c\r;", `select·a$1·,·é·;`},
	{`1 1. .5 1e-3 1..2 0x_f 1_0.0_1 $12`, `1·1.·.5·1e-3·1·..·2·0x_f·1_0.0_1·$12`},
	{`a<-1 a@-1 a*/*c*/b a::b:=c`, `a·<·-·1·a·@-·1·a·*·b·a·::·b·:=·c`},
	{`'a''b' 'c\' e'd\'' "a""b" b'1''0'`, `'a''b'·'c\'·e'd\''·"a""b"·b'1'·'0'`},
	{"'a' --\n 'b' /**/\n'c'", "'a' --\n 'b'·'c'"},
	{`$$a$$ $x$ $$ $y$x$ u&'a' /**/ uescape '!' u &'b'`, `$$a$$·$x$ $$ $y$x$·u&'a' /**/ uescape '!'·u·&·'b'`},
	{`a 'b`, `a·!'b`},
	{`a /* /* */ b`, `a·!/* /* */ b`},
	{`1e+ 2`, `!1e+ 2`},
	{`"" a`, `!"" a`},
	{`$a b`, `!$a b`},
	{`a \ b`, `a·!\ b`},
}

func tokenTexts(sql string, d Dialect) string {
	var texts []string
	lex := NewLexer([]byte(sql), d)
	for tok := lex.Next(); tok.Kind != EOF; tok = lex.Next() {
		text := string(lex.Text(tok))
		if tok.Kind == Invalid {
			text = "!" + text
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, "·")
}

func TestLexer(t *testing.T) {
	for _, c := range lexed {
		if got := tokenTexts(c.sql, standard); got != c.tokens {
			t.Errorf("%q:\n got %s\nwant %s", c.sql, got, c.tokens)
		}
	}
}

func TestBackslashHidesAQuoteWithoutStandardStrings(t *testing.T) {
	if got := tokenTexts(`'a\'; b' c`, Dialect{}); got != `'a\'; b'·c` {
		t.Errorf("got %s", got)
	}
}

func TestIdentIsCutBetweenCharacters(t *testing.T) {
	lex := NewLexer([]byte(strings.Repeat("A", 62)+"é"), standard)
	if got, _ := lex.Ident(lex.Next()); got != strings.Repeat("a", 62) {
		t.Errorf("got %s", got)
	}
}

func TestQuotingRoundTrips(t *testing.T) {
	for _, text := range []string{"a", `'"\`, `\'; --`, "é\n"} {
		for _, d := range []Dialect{standard, {}} {
			lex := NewLexer([]byte(QuoteIdent(text)+" "+QuoteLiteral(text)), d)
			name, _ := lex.Ident(lex.Next())
			value, _ := lex.StringValue(lex.Next())
			if name != text || value != text || lex.Next().Kind != EOF {
				t.Errorf("%q in %+v came back as %q and %q", text, d, name, value)
			}
		}
	}
}
