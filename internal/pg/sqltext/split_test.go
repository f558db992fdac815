package sqltext

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var splitDialect = Dialect{StandardStrings: true, UTF8: true}

func rowsOf(sql string) (statements []string, err error) {
	var rows Rows
	if err := rows.Split([]byte(sql), splitDialect); err != nil {
		return nil, err
	}
	for i := range rows.Len() {
		text, params := rows.Row(i, nil, nil)
		statements = append(statements, fmt.Sprintf("%s %v", text, params))
	}
	return statements, nil
}

func TestSplit(t *testing.T) {
	const head = "INSERT INTO s.values AS v (a, b) OVERRIDING SYSTEM VALUE VALUES "
	for _, c := range []struct {
		values string
		rows   []string
		err    error
	}{
		{"(1, 2) RETURNING a, (b)", nil, nil},
		{"($3, $3),($2, f('$1),(', 2)) RETURNING $1", []string{"($1, $1)RETURNING $2 [2 0]", "($1, f('$1),(', 2)) RETURNING $2 [1 0]"}, nil},
		{"(ARRAY[1, 2]) /* a */, -- b\n(3);", []string{"(ARRAY[1, 2]) /* a */; []", " -- b\n(3); []"}, nil},
		{"(1), (1, 2)", nil, errSyntax},
		{"(1), (2", nil, errSyntax},
		{"($1), ($1)", nil, errSharedParam},
		{"($1), (2) RETURNING $1", nil, errSharedParam},
		{"($1, $1), ($3, 1)", nil, errSharedParam},
		{"($0), ($1)", nil, errParams},
		{"(1)" + strings.Repeat(", (1)", MaxRows), nil, errTooManyRows},
	} {
		rows, err := rowsOf(head + c.values)
		if !errors.Is(err, c.err) || !slices.EqualFunc(rows, c.rows, func(got, want string) bool { return got == head+want }) {
			t.Errorf("%s: got %q and %v", c.values, rows, err)
		}
	}
}

// No byte may get lost, since the server could refuse it.
func FuzzSplit(f *testing.F) {
	f.Add("INSERT INTO t VALUES ($1, ';') /* \xff */, /* \xfe */ ($2, 'a') RETURNING $3;; -- \xfd\nDELETE FROM t; ")
	f.Fuzz(func(t *testing.T, sql string) {
		statements, err := Statements(nil, []byte(sql), splitDialect)
		if err == nil && string(bytes.Join(statements, nil)) != sql {
			t.Errorf("cut into %q", statements)
		}
		rows, _ := rowsOf(sql)
		for _, c := range []byte(sql) {
			if rows != nil && c != ',' && strings.IndexByte(strings.Join(rows, "0123456789"), c) < 0 {
				t.Errorf("the rows %q lack %q", rows, c)
			}
		}
	})
}
