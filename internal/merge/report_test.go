package merge

import "testing"

func TestReportedStatementsHoldNoValues(t *testing.T) {
	got := withoutValues(`insert into t values ($1) on conflict (k) do update set a = 'secret', b = 42`)
	if want := `insert into t values ($1) on conflict (k) do update set a = ?, b = ?`; got != want {
		t.Fatalf("got %s", got)
	}
}
