package merging

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const historyTable = `CREATE TABLE history (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
	workflow_id uuid NOT NULL, seq int NOT NULL CHECK (seq >= 0), kind text, payload jsonb, blob bytea, tags text[],
	at timestamptz NOT NULL DEFAULT now(), UNIQUE (workflow_id, seq))`

// The same rows as parameters: good, good with nulls, good, a duplicate of a
// batch mate, one that fails a CHECK, and one that cannot be parsed.
const (
	textRows = `00000000-0000-0000-0000-000000000001 | 1 | start | {"a": #} | \x00ff | {a,"b c"}` +
		` ;; 00000000-0000-0000-0000-000000000001 | 2 | NULL | NULL | NULL | NULL` +
		` ;; 00000000-0000-0000-0000-000000000002 | 1 | "" | [] | "" | {}` +
		` ;; 00000000-0000-0000-0000-000000000001 | 1 | again | {} | NULL | NULL` +
		` ;; 00000000-0000-0000-0000-000000000003 | -1 | bad | {} | NULL | NULL` +
		` ;; 00000000-0000-0000-0000-000000000004 | 1 | bad | { | NULL | NULL`
	mixedRows = `0x00000000000000000000000000000001 | 0x00000001 | start | {"a": #} | 0x00ff | {a,"b c"}` +
		` ;; 00000000-0000-0000-0000-000000000001 | 0x00000002 | NULL | NULL | NULL | NULL` +
		` ;; 0x00000000000000000000000000000002 | 0x00000001 | "" | [] | 0x | {}` +
		` ;; 0x00000000000000000000000000000001 | 0x00000001 | again | {} | NULL | NULL` +
		` ;; 0x00000000000000000000000000000003 | 0xffffffff | bad | {} | NULL | NULL` +
		` ;; 0x00000000000000000000000000000004 | 0x00000001 | bad | { | NULL | NULL`
	binaryRows = `0x00000000000000000000000000000001 | 0x00000001 | 0x61 | 0x017b7d | 0x00ff | 0x00000001_00000000_00000019_00000001_00000001_00000001_61` +
		` ;; 0x00000000000000000000000000000001 | 0x00000002 | NULL | NULL | NULL | NULL` +
		` ;; 0x00000000000000000000000000000002 | 0x00000001 | 0x | 0x015b5d | 0x | 0x00000000_00000000_00000019` +
		` ;; 0x00000000000000000000000000000001 | 0x00000001 | 0x62 | 0x017b7d | NULL | NULL` +
		` ;; 0x00000000000000000000000000000003 | 0xffffffff | 0x63 | 0x017b7d | NULL | NULL` +
		` ;; 0x00000000000000000000000000000004 | 0x00000001 | 0x64 | 0x017b | NULL | NULL`
	literalRows = `'00000000-0000-0000-0000-000000000001', 1, 'start', '{"a": #}', '\x00ff', '{a,"b c"}'` +
		` ;; '00000000-0000-0000-0000-000000000001', 2, NULL, NULL, NULL, NULL` +
		` ;; '00000000-0000-0000-0000-000000000002', 1, '', '[]', '', '{}'` +
		` ;; '00000000-0000-0000-0000-000000000001', 1, 'again', '{}', NULL, NULL` +
		` ;; '00000000-0000-0000-0000-000000000003', -1, 'bad', '{}', NULL, NULL` +
		` ;; '00000000-0000-0000-0000-000000000004', 1, 'bad', '{', NULL, NULL`
)

// patterns are the ways in which drivers send one insert, first and in steady state.
var patterns = []struct{ driver, via, types, rows string }{
	{"pgx", "named P Ds S / B1 E S", "", mixedRows},
	{"pgx Exec", "named P Ds S / B1 Dp E S", "", mixedRows},
	{"pgx after an error", "named P Ds S / B1 E S / Cs S / P Ds S", "", mixedRows},
	{"pgx cache_describe", "P Ds S / P B1 Dp E S", "uuid int4 text jsonb bytea _text", mixedRows},
	{"pgx describe_exec", "P Ds S / B1 E S", "", mixedRows},
	{"pgx exec, pg, Ruby pg, pgbench extended", "P B Dp E S", "", textRows},
	{"lib pq", "P Ds S / B10 E S", "", textRows},
	{"psycopg 3", "P B0 Dp E S", "uuid int4 0 jsonb bytea 0", mixedRows},
	{"psycopg 3 prepared", "named P S / B0 Dp E S", "uuid int2 0 jsonb bytea 0", textRows},
	{"asyncpg fetchval", "named P Ds H / B1 E1 S", "", binaryRows},
	{"asyncpg execute", "named P Ds H / B1 E S", "", binaryRows},
	{"pgJDBC", "P B Dp E S", "uuid int4 varchar 0 bytea _text", mixedRows},
	{"pgJDBC without keys", "P B Dp E1 S", "uuid int4 varchar 0 bytea _text", mixedRows},
	{"pgJDBC preparing", "named P Ds B E S", "uuid int8 varchar 0 bytea _text", textRows},
	{"pgJDBC changing a type", "named Cs P Ds B E S", "uuid int4 varchar 0 bytea _text", mixedRows},
	{"pgJDBC prepared", "named P Ds S / S / B11 E S", "uuid int4 varchar 0 bytea _text", mixedRows},
	{"pg with a name, pgbench prepared", "named P S / B Dp E S", "", textRows},
	{"postgres.js", "named P Ds H / B E S", "0 0 0 0 bytea 0", textRows},
	{"PDO", "named P S / B0 Dp E S\nthen DEALLOCATE s", "0 0 0 0 0 0", textRows},
	{"ActiveRecord insert", "P B Dp E S", "", literalRows},
	{"psql, psycopg2, Django", "Q", "", literalRows},
	{"sqlx", "named P Ds S / B1 E1 Cp S", "uuid int4 text jsonb bytea _text", binaryRows},
	{"R2DBC", "named P Np B Dp E Cp S", "uuid int4 varchar 0 bytea _text", textRows},
	{"Postgrex", "P Ds H / B1 E Cs S", "", binaryRows},
	{"a Flush just before the Sync", "named P Ds S / B1 E H S", "", mixedRows},
	{"a row limit that is not reached", "P B E2 S", "", textRows},
}

func TestDriverPatterns(t *testing.T) {
	t.Parallel()
	forms := []struct{ tail, codes string }{
		{"", "23505"},
		{"RETURNING id, at", "23505"},
		{"ON CONFLICT DO NOTHING", ""},
		{"ON CONFLICT DO NOTHING RETURNING id, seq", ""},
		{"ON CONFLICT (workflow_id, seq) DO UPDATE SET kind = excluded.kind RETURNING id, kind", ""},
	}
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		for _, pattern := range patterns {
			t.Run(pattern.driver, func(t *testing.T) {
				t.Parallel()
				var cases []testCase
				values := "$1, $2, $3, $4, $5, $6"
				if pattern.rows == literalRows {
					values = "?"
				}
				for _, form := range forms {
					via := pattern.via
					if !strings.Contains(form.tail, "RETURNING") { // a format for each of no columns
						via = strings.NewReplacer("B10", "B", "B11", "B").Replace(via)
					}
					c, err := parseCase(fmt.Sprintf("via %s\ntypes %s\n"+
						"send INSERT INTO history (workflow_id, seq, kind, payload, blob, tags) VALUES (%s) %s\n"+
						"rows %s\nwant merges 22P02 23514 %s", via, pattern.types, values, form.tail, pattern.rows, form.codes))
					harness.Must(t, err)
					cases = append(cases, c)
				}
				testCase{schema: []string{historyTable}}.play(t, pg, func(s *stage) {
					for _, c := range cases {
						s.run(c)
					}
				})
			})
		}
	})
}
