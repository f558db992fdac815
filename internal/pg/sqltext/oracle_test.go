//go:build cgo

package sqltext

import (
	"encoding/json"
	"flag"
	"iter"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	pgquery "github.com/pganalyze/pg_query_go/v6"
)

// node is a piece of the tree that PostgreSQL's parser makes.
type node = map[string]any

// oracleParse returns the tree of the one statement in sql, without positions.
func oracleParse(t *testing.T, sql string) (node, error) {
	t.Helper()
	text, err := pgquery.ParseToJSON(sql)
	if err != nil {
		return nil, err
	}
	var tree node
	if err := json.Unmarshal([]byte(text), &tree); err != nil {
		t.Fatalf("%q: %v", sql, err)
	}
	walk(tree, func(n node) { delete(n, "location") })
	statements := items(tree, "stmts")
	if len(statements) != 1 {
		t.Fatalf("%q has %d statements", sql, len(statements))
	}
	return child(statements[0], "stmt"), nil
}

func walk(tree any, visit func(node)) {
	switch tree := tree.(type) {
	case node:
		visit(tree)
		for _, v := range tree {
			walk(v, visit)
		}
	case []any:
		for _, v := range tree {
			walk(v, visit)
		}
	}
}

// lookup follows a path of keys, and returns the zero T if it leads to no T.
func lookup[T any](tree any, path ...string) T {
	for _, key := range path {
		n, _ := tree.(node)
		tree = n[key]
	}
	found, _ := tree.(T)
	return found
}

func child(tree any, path ...string) node  { return lookup[node](tree, path...) }
func items(tree any, path ...string) []any { return lookup[[]any](tree, path...) }

// Mutated bytes are seldom SQL, so the fuzzers also write from a grammar: see expand. § is an expression and
// ¶ a type. Some productions are valid only in some places or in none.
var grammar = map[rune][]string{
	'§': strings.Split(`1|$1|$2|0|007|2147483648|9223372036854775808|2.50|1e3|0x8000_0000|0b1|1_0.5|E'\''|'a'|''|'a"\'|E'\\'|N'a'|B'1'|x'f'|U&'\0061'|$$a$$|`+
		`null|true|false|default|"a"|a|t.a|excluded.a|t.*|s.t.a|s.t.*|t.null|zone|*|(§)|(§,§)|§,§|-§|- §|+§|~§|§-§|§ - §|§*§|§^§|§->>§|§=§|§<§|§!=§|`+
		`§::¶|§::¶|cast(§ as ¶)|¶ 'a'|¶ §|array[]|array[§]|array[§,§]|array[[§],[§]]|array[1,2]|array['a'::¶,'b'::¶]|array['a']::¶|`+
		`§ at time zone §|now()|f(§)|f(§,§)|s.f(§)|¶(§)|nextval(§)|nextval('s'::¶)|current_setting('a.b',§)|current_timestamp|`+
		`localtime(§)|current_schema|user|extract(epoch from §)|coalesce(§,§)|nullif(§,§)|greatest(§)|case when § then § end|`+
		`case § when § then § else § end|§ and §|§ or §|not §|§ is null|§ is not true|§ isnull|§ is distinct from §|§ in (§)|`+
		`§ not in (§)|§ §|§ as §|§ ¶|§[§]|§.a|(select §)|§ collate a|§ between § and §|§ year|§ over|§ where §|§ returning §|`+
		`§,a=§|§;|/**/§`, "|"),
	'¶': strings.Split(`text|int|date|uuid|regclass|interval|timestamp|time|char|bit|varchar|numeric|float|json|a|"a"|s.a|left|`+
		`double precision|double|national char|nchar|pg_catalog.interval|¶[]|¶[]|¶[§]|¶ array|¶ array[§]|¶(§)|¶(5)|¶(5,2)|¶ varying|`+
		`¶ with time zone|¶ without time zone|¶ day|¶ day to second|¶ second`, "|"),
}

// expand replaces the grammar's symbols in text, each by the production that the next choice picks, or by the
// first when there are no more choices. It reports false for a result that the oracle cannot be given.
func expand(text string, choices []byte) (string, bool) {
	for len(text) < 2048 {
		before, productions, after := cutSymbol(text)
		if productions == nil {
			return text, utf8.ValidString(text) && !beyondOracle.MatchString(text)
		}
		choice := 0
		if len(choices) > 0 {
			choice, choices = int(choices[0])%len(productions), choices[1:]
		}
		text = before + productions[choice] + after
	}
	return "", false
}

// cutSymbol splits text around its first symbol. With no symbol, there are no productions.
func cutSymbol(text string) (before string, productions []string, after string) {
	i := strings.IndexAny(text, "§¶")
	if i < 0 {
		return text, nil, ""
	}
	symbol, size := utf8.DecodeRuneInString(text[i:])
	return text[:i], grammar[symbol], text[i+size:]
}

// beyondOracle matches a NUL, and comments where the oracle, whose scanner is changed to report them, misreads
// what a real server accepts: before a string's continuation, and after a token that needs a look ahead.
var beyondOracle = regexp.MustCompile(`(?is)\x00|'\s*--.*'|(uescape|not|with|without)\s*(--|/\*)|(--|/\*).*uescape`)

// seed adds every statement of the table tests to a fuzzer's corpus.
func seed(f *testing.F) {
	for _, sql := range tableStatements() {
		f.Add(sql, []byte{})
	}
	for _, c := range refusedByParse {
		f.Add(c.sql, []byte{})
	}
	for _, template := range templates {
		for i := range grammar['§'] {
			f.Add(template, []byte{byte(i), byte(i / 2), byte(i / 3)})
		}
	}
}

var templates = []string{
	"insert into t values(§)",
	"insert into t select §",
	"insert into t values(1)returning §",
	"insert into t values(1)on conflict(§)do nothing",
	"insert into t(a)values(1)on conflict(a)do update set a=§",
}

var derivationLength = flag.Int("derivation-length", 2, "how many choices TestEveryShortDerivation enumerates")

// TestEveryShortDerivation runs the fuzzers' checks on every way to combine a few productions.
func TestEveryShortDerivation(t *testing.T) {
	for _, template := range templates {
		t.Run(template, func(t *testing.T) {
			t.Parallel()
			tried, merged := 0, 0
			for sql := range derivations(template, *derivationLength) {
				tried++
				if _, _, _, ok := accepted(sql, nil); ok {
					merged++
					checkLift(t, sql, nil)
					checkInsert(t, sql, nil)
				}
			}
			if t.Logf("accepted %d of %d", merged, tried); merged == 0 {
				t.Error("nothing was checked")
			}
		})
	}
}

// derivations yields text with its first n symbols replaced in every way.
func derivations(text string, n int) iter.Seq[string] {
	return func(yield func(string) bool) {
		before, productions, after := cutSymbol(text)
		if n == 0 || productions == nil {
			yield(text)
			return
		}
		for _, production := range productions {
			for derived := range derivations(before+production+after, n-1) {
				if !yield(derived) {
					return
				}
			}
		}
	}
}

// accepted lifts and parses a fuzzer's input, and reports false if either step refuses it.
func accepted(input string, choices []byte) (sql string, lifted *Lifted, insert *Insert, ok bool) {
	lifted = new(Lifted)
	if sql, ok = expand(input, choices); !ok || lifted.Lift([]byte(sql), standard, false) != nil {
		return sql, nil, nil, false
	}
	insert, err := ParseInsert(lifted.Text)
	return sql, lifted, insert, err == nil
}
