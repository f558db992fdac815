package merge

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

func TestReportedStatementsHoldNoValues(t *testing.T) {
	got := WithoutValues([]byte(`insert into t values ($1) on conflict (k) do update set a = 'secret', b = 42`), sqltext.Dialect{StandardStrings: true})
	if want := `insert into t values ($1) on conflict (k) do update set a = ?, b = ?`; got != want {
		t.Fatalf("got %s", got)
	}
}
