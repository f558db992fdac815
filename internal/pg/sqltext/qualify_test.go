package sqltext

import (
	"strings"
	"testing"
)

func TestQualify(t *testing.T) {
	for printed, want := range map[string]string{
		`(n >= (- m))`: `(n OPERATOR(@>=) (OPERATOR(@-) m))`,
		`(a OPERATOR(public.=) 'x'::public.citext)`: `(a OPERATOR(public.=) 'x'::public.citext)`,
		`"left"(lower((v)::text), 1)`:               `@"left"(@lower((v):: @text), 1)`,
		`"My".f(at => now())`:                       `"My".f(at => @now())`,
		`COALESCE(a, CURRENT_TIMESTAMP(3))`:         `COALESCE(a, CURRENT_TIMESTAMP(3))`,
		`(v)::character varying(3)[]`:               `(v)::character varying(3)[]`,
		`((v)::numeric(5,-2))::double precision`:    `((v)::numeric(5,-2))::double precision`,
		`('{}'::json, (v COLLATE "C"))`:             `('{}':: @json, (v COLLATE @"C"))`,
		`JSON_ARRAY(1 RETURNING jsonb)`:             `JSON_ARRAY(1 RETURNING @jsonb)`,
		`CASE WHEN a THEN 'f(x) = 1' END`:           `CASE WHEN a THEN 'f(x) = 1' END`,
		`nextval('public.s'::regclass)`:             `@nextval('public.s':: @regclass)`,
		`CASE a WHEN 1 THEN 2 END`:                  "",
		`NULLIF(a, 1)`:                              "",
		`(a IS DISTINCT FROM b)`:                    "",
		`to_tsvector('english'::regconfig, v)`:      "",
	} {
		got, ok := Qualify(printed)
		if want = strings.ReplaceAll(want, "@", "pg_catalog."); ok != (want != "") || ok && got != want {
			t.Errorf("%s: got %s, %t; want %s", printed, got, ok, want)
		}
	}
}
