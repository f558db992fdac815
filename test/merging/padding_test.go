package merging

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each client leaves other columns out. Their rows come to share a statement, and must still get the defaults of that moment.
func TestRowsThatOmitOtherColumnsShareAStatement(t *testing.T) {
	const schema = `CREATE TYPE mood AS ENUM ('calm', 'cross'); CREATE DOMAIN size AS int DEFAULT 7 CHECK (VALUE > 0);
		CREATE TABLE t (id bigserial, k int UNIQUE, note text, state varchar(5) NOT NULL DEFAULT 'new  ', price numeric(6, 1) DEFAULT 1.25, meta jsonb DEFAULT '{"b": 1,  "a": 2}',
			tags text[] DEFAULT '{}', at timestamptz DEFAULT '2020-01-02 03:04:05+06', size size, feeling mood, ratio real DEFAULT 0.1)`
	values := map[string]string{
		"note": "'a'", "state": "'done'", "price": "2.5", "meta": "'[]'", "tags": "'{x}'", "at": "'2021-01-01 00:00:00+00'", "size": "3", "feeling": "'cross'", "ratio": "0.5",
	}
	lists := [][]string{{}, {"note", "state", "price"}, {"meta", "tags", "at"}, {"size", "feeling", "ratio"}}
	eachNamed(t, map[string]string{"plain": "RETURNING *", "with a clause": "ON CONFLICT (k) DO NOTHING RETURNING state, price"}, func(t *testing.T, tail string) {
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			statements := s.watchFlushes("generate_series($1, $2) AS o", fewBackends...)
			var inserts []insert
			for k, list := range slices.Repeat(lists, 3) {
				row := []string{fmt.Sprint(k)}
				for _, name := range list {
					row = append(row, values[name])
				}
				sql := fmt.Sprintf("INSERT INTO t (%s) VALUES (%s) %s", strings.Join(append([]string{"k"}, list...), ", "), strings.Join(row, ", "), tail)
				inserts = append(inserts, statement{sql: sql}.with())
			}
			shareOne := func() {
				before := statements.count.Load()
				s.compareAbreastUntil(inserts, "all rows to share a statement", func(r *round) bool {
					sent := statements.count.Load() - before
					before += sent
					return sent == 1 && r.biggest == len(inserts)
				})
			}
			shareOne()
			s.admin("ALTER TABLE t ALTER state SET DEFAULT 'old', ALTER note SET DEFAULT 'none'; ALTER DOMAIN size SET DEFAULT 8")
			shareOne()
			for _, ddl := range []string{"ALTER DOMAIN size SET DEFAULT 9", "ALTER DOMAIN size SET DEFAULT -1", "ALTER DOMAIN size DROP DEFAULT; ALTER TABLE t ALTER feeling SET NOT NULL"} {
				s.admin(ddl)
				s.compare(inserts, true)
			}
		})
	})
}

// Such a default keeps its object, whatever that comes to be called. Only a padded plan lists both own and note.
func TestDefaultThatNamesAnObjectIsNotSentAsText(t *testing.T) {
	const objects = "CREATE SCHEMA o; CREATE TYPE o AS ENUM (); CREATE TEXT SEARCH CONFIGURATION o (COPY = simple)"
	schema := []string{objects, "CREATE TABLE t (k int, own float8 DEFAULT random(), note text, space regnamespace DEFAULT 'o', sort regtype DEFAULT 'o', config regconfig DEFAULT 'o')"}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		padded, c := s.watchFlushes(`"own", "note"`, fewBackends...), s.crowd(s.proxied(), 12)
		row := func(n int) harness.Step {
			if n%2 == 0 {
				return harness.Extended("INSERT INTO t (k, note, space, sort, config) VALUES ($1, $2, $3, $4, $5)", 0, nil, nil, nil, nil)
			}
			return harness.Extended("INSERT INTO t (k, own) VALUES ($1, $2)", 1, 1)
		}
		harness.Eventually(t, "rows to be padded", func() bool {
			before := padded.count.Load()
			expectCodes(t, c.send(50, row), nil)
			s.awaitStudies()
			return before > 0
		})
		s.admin("DELETE FROM t; ALTER SCHEMA o RENAME TO old; ALTER TYPE o RENAME TO old; ALTER TEXT SEARCH CONFIGURATION o RENAME TO old;" + objects)
		expectCodes(t, c.send(50, row), nil)
		if got := s.admin("SELECT DISTINCT concat_ws(' ', space, sort, config) FROM t WHERE k = 1"); !slices.Equal(got, []string{"old old old"}) {
			t.Errorf("the defaults are %q", got)
		}
	})
}
