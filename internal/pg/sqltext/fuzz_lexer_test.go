//go:build cgo

package sqltext

import (
	"slices"
	"strings"
	"testing"

	pgquery "github.com/pganalyze/pg_query_go/v6"
)

// FuzzLexer demands the tokens of PostgreSQL's scanner, and the values that its parser gives strings and names.
func FuzzLexer(f *testing.F) {
	seed(f)
	for _, c := range lexed {
		f.Add(c.sql, []byte{})
	}
	f.Fuzz(func(t *testing.T, input string, choices []byte) {
		for _, d := range []Dialect{{}, {UTF8: true}, {StandardStrings: true}} {
			checkProgress(t, input, d)
		}
		if sql, ok := expand(input, choices); ok {
			checkTokens(t, sql)
		}
	})
}

// checkProgress covers what the oracle cannot read: any bytes, in any dialect, must lex and lift to an end.
func checkProgress(t *testing.T, sql string, d Dialect) {
	lex := NewLexer([]byte(sql), d)
	for end, tok := 0, lex.Next(); tok.Kind != EOF; end, tok = tok.End, lex.Next() {
		if tok.Start < end || tok.End <= tok.Start || tok.End > len(sql) {
			t.Fatalf("%q: token %v after position %d", sql, tok, end)
		}
		lex.Ident(tok)
		lex.StringValue(tok)
	}
	_ = new(Lifted).Lift([]byte(sql), d, true)
	_, _ = ParseInsert([]byte(sql))
}

func checkTokens(t *testing.T, sql string) {
	lex := NewLexer([]byte(sql), standard)
	var tokens []Token
	valid := true
	for tok := lex.Next(); tok.Kind != EOF; tok = lex.Next() {
		tokens = append(tokens, tok)
		valid = tok.Kind != Invalid && checkValue(t, &lex, tok) && valid
	}
	scanned, err := pgquery.Scan(sql)
	switch {
	case !valid:
		// Some refusals come only from the parser, such as those of a stray character or a bad UESCAPE.
		if _, err := pgquery.Parse(sql); err == nil {
			t.Fatalf("%q: refused, but the server reads it", sql)
		}
	case err != nil && !strings.Contains(err.Error(), "parameter number too large"):
		t.Fatalf("%q: accepted, but the server says: %v", sql, err)
	case err == nil:
		var got []int
		for _, tok := range tokens {
			got = append(got, tok.Start)
		}
		if want := oracleStarts(scanned.Tokens); !slices.Equal(got, want) {
			t.Fatalf("%q: tokens start at %v, want %v", sql, got, want)
		}
	}
}

// oracleStarts returns where the tokens start. The scanner splits N'a' and a UESCAPE clause, which we do not.
func oracleStarts(tokens []*pgquery.ScanToken) (starts []int) {
	tokens = slices.DeleteFunc(tokens, func(tok *pgquery.ScanToken) bool {
		return tok.Token == pgquery.Token_SQL_COMMENT || tok.Token == pgquery.Token_C_COMMENT
	})
	for i := 0; i < len(tokens); i++ {
		tok := tokens[i]
		starts = append(starts, int(tok.Start))
		unicode := tok.Token == pgquery.Token_USCONST || tok.Token == pgquery.Token_UIDENT
		if tok.Token == pgquery.Token_NCHAR && tok.End == tok.Start+1 {
			i++
		} else if unicode && i+1 < len(tokens) && tokens[i+1].Token == pgquery.Token_UESCAPE {
			i += 2
		}
	}
	return starts
}

// checkValue compares what a string or name stands for, and reports whether it is valid.
func checkValue(t *testing.T, lex *Lexer, tok Token) bool {
	text := string(lex.Text(tok))
	var got, sql string
	var ok bool
	switch tok.Kind {
	case String:
		got, ok = lex.StringValue(tok)
		sql = "select " + text
	case Word, QuotedIdent:
		got, ok = lex.Ident(tok)
		sql = "select 1 as " + text
	default:
		return true
	}
	tree, err := oracleParse(t, sql)
	if ok != (err == nil) {
		t.Fatalf("%s: valid is %v, but the server says: %v", text, ok, err)
	}
	if !ok {
		return false
	}
	target := child(items(tree, "SelectStmt", "targetList")[0], "ResTarget")
	want := lookup[string](target, "name") + lookup[string](target, "val", "A_Const", "sval", "sval") +
		lookup[string](target, "val", "TypeCast", "arg", "A_Const", "sval", "sval")
	if got != want {
		t.Fatalf("%s: got %q, want %q", text, got, want)
	}
	return true
}
