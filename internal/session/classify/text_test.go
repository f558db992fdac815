package classify

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

func TestListsOnlyNames(t *testing.T) {
	for sql, want := range map[string]bool{
		"SELECT name FROM pg_prepared_statements WHERE name = $1":                      true,
		"SELECT 1 FROM pg_catalog.pg_prepared_statements WHERE name IN ('a', 'b')":     true,
		"SET LOCAL work_mem = '5MB'; SELECT count(*) AS n FROM pg_prepared_statements": true,
		"SELECT * FROM pg_prepared_statements":                                         false,
		"SELECT name FROM pg_prepared_statements WHERE from_sql":                       false,
		"SELECT pg_prepared_statements FROM pg_prepared_statements":                    false,
		`SELECT name FROM pg_prepared_statements AS p ("limit", name)`:                 false,
		"SELECT name, f() FROM pg_prepared_statements":                                 false,
		"SELECT name FROM a_view":                                                      false,
	} {
		if got := ListsOnlyNames([]byte(sql), sqltext.Dialect{}); got != want {
			t.Errorf("%s: got %t", sql, got)
		}
	}
}
