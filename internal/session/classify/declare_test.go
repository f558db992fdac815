package classify

import (
	"slices"
	"testing"

	"pgcarpool/internal/pg/sqltext"
)

func TestFreezesTime(t *testing.T) {
	for expression, want := range map[string]bool{
		"'now'::timestamptz": true, "CAST('Today' AS date)": true, "timestamp with time zone $$tomorrow$$": true, "'[,now)'::tstzrange": true,
		"'now'::text::date": false, "date = 'today'": false, "'2020-01-01'::date": false, "'now' AS word": false,
	} {
		if got := FreezesTime([]byte("SELECT "+expression), sqltext.Dialect{StandardStrings: true}); got != want {
			t.Errorf("%s: got %v", expression, got)
		}
	}
}

func TestDeclarations(t *testing.T) {
	for source, want := range map[string][]string{
		"BEGIN RETURN a % type; END":                                            nil,
		"DECLARE a Mood; b CONSTANT s.mood := 1; c a%TYPE; BEGIN d := e; END":   {"mood", "mood"},
		"DECLARE r t%ROWTYPE; BEGIN <<inner>> DECLARE m mood[]; BEGIN END; END": {"t", "_mood"},
		"DECLARE c CURSOR (a mood, b kind) FOR SELECT x, y z; BEGIN END":        {"mood", "kind"},
		"DECLARE n int; a t.amount%TYPE; BEGIN END":                             {"int", "taints"},
		"DECLARE c CURSOR (a s.t.amount % type) IS SELECT 1; BEGIN END":         {"taints"},
		"DECLARE a t ARRAY; b u%ROWTYPE[]; c d%TYPE[]; BEGIN END":               {"_t", "_u", "taints"},
		"DECLARE c CURSOR (": nil,
	} {
		var f Footprint
		var got []string
		f.AddDeclarations([]byte(source), sqltext.Dialect{StandardStrings: true, UTF8: true})
		for _, key := range f.Refs() {
			got = append(got, string(key.Name()))
		}
		if f.Effects.Has(KeepsTypes) {
			got = append(got, "taints")
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %q", source, got)
		}
	}
}
