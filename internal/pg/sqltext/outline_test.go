package sqltext

import "testing"

func TestBlanksTakeTheSpellingsOfOtherRows(t *testing.T) {
	var l Lifted
	var o *Outline
	var outline string
	step := func(row, text, literals string) {
		t.Helper()
		if err := l.Lift([]byte("insert into t values ($1, "+row+") returning 1"), standard, false); err != nil || !l.HasBlanks() {
			t.Fatalf("%s: no blanks, or %v", row, err)
		}
		if o == nil {
			o, outline = l.NewOutline(), string(l.AppendOutline(nil))
		} else if got := string(l.AppendOutline(nil)); got != outline {
			t.Fatalf("%s has the outline %q, not %q", row, got, outline)
		}
		l.FillBlanks(o)
		if want := "insert into t values ($1, " + text; string(l.Text) != want || show(l.Literals) != literals {
			t.Errorf("%s:\n got %s  %s\nwant %s  %s", row, l.Text, show(l.Literals), want, literals)
		}
	}
	step(`NULL, DEFAULT, 'a'::uuid`, `$2, default, $3::uuid) returning $4`, `<null>|a|23:1`)
	step(`DEFAULT, 5, NULL`, `$2, $3, $4::uuid) returning $5`, `<null>|23:5|<null>|23:1`)
	o.Confirm(&l)
	step(`true, DEFAULT, 'b'`, `$2, $3, $4) returning $5`, `16:t|23:<null>|b|23:1`)
	if l.Literals[0].Default != 0 || l.Literals[1].Default == 0 {
		t.Errorf("DEFAULT is not marked in %+v", l.Literals)
	}
	o.KeepDefault(l.Literals[1])
	step(`NULL, DEFAULT, NULL`, `$2, default, $3::uuid) returning $4`, `16:<null>|<null>|23:1`)
	o.Doubt()
	step(`NULL, NULL, NULL`, `$2, $3, $4::uuid) returning $5`, `<null>|23:<null>|<null>|23:1`)
}

func TestConstantOf(t *testing.T) {
	const none = "none"
	for sql, want := range map[string]string{
		`0`: "0", `true`: "t", `'-1'::integer`: "-1", `'it''s'::character varying`: "it's", `'{}'::text[]`: "{}",
		`now()`: none, `(1 + 1)`: none, `('now'::text)::date`: none, `'abc'::character varying(2)`: none, `'a\\b'::text`: none, `ARRAY[1]`: none,
	} {
		if value, ok := ConstantOf(sql); ok != (want != none) || ok && string(value) != want {
			t.Errorf("%s: got %q and %t", sql, value, ok)
		}
	}
}
