package merge

import (
	"slices"
	"testing"
)

func TestParsePath(t *testing.T) {
	for path, want := range map[string][]string{
		`"$user", Public`:         {"public"},
		`$user,"A ""b""",pg_temp`: {`A "b"`},
		`pg_catalog, app`:         {"pg_catalog", "app"},
		`app, pg_catalog`:         nil,
		`app, "pg_catalog"`:       nil,
		`"a,public"`:              nil,
		`a, public--`:             nil,
		`a, U&"public"`:           nil,
		`É, public`:               nil,
		``:                        nil,
	} {
		if got := parsePath(path); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", path, got, want)
		}
	}
}
