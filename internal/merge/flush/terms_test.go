package flush

import (
	"slices"
	"testing"
)

func TestTermsOf(t *testing.T) {
	test := func(sql, params string) term { return term{"SELECT WHERE " + failUnless(sql, whyChecked), params} }
	for condition, want := range map[string][]term{
		"":                    nil,
		"true AND f(a AND b)": {test("f(a AND b)", "")},
		"CASE WHEN a AND b THEN ' AND ' END AND c": {test("CASE WHEN a AND b THEN ' AND ' END", ""), test("c", "")},
		`a OPERATOR(pg_catalog.=) ANY ('{"1"}') AND f(' ') OPERATOR(pg_catalog.=) ''`: {
			test("a OPERATOR(pg_catalog.=) ANY ($1)", "{\"1\"}\x00"), test("f(' ') OPERATOR(pg_catalog.=) $1", "\x00"),
		},
		`to_regclass('it''s') OPERATOR(pg_catalog.=) E'\\'`: {test(`to_regclass('it''s') OPERATOR(pg_catalog.=) E'\\'`, "")},
	} {
		if got := termsOf(condition); !slices.Equal(got, want) {
			t.Errorf("%s: got %q", condition, got)
		}
	}
}
