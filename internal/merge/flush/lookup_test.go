package flush

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestParsesOfOneRoundTripEachGetTheirOwnAnswer(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		b, _ := newRow(t, pg.NewDatabase(t, "CREATE TABLE t (a int, b text)"), "")
		parses := []*Parse{
			{SQL: "TABLE missing"},
			{SQL: "INSERT INTO t VALUES ($1) RETURNING a, b", Condition: "true"},
			{SQL: "INSERT INTO t VALUES ($1, $2)", Condition: "false"},
		}
		locks, err := b.QueryBehind(parses, "SELECT concat(count(*)) FROM pg_locks WHERE relation = to_regclass($1)", "public.t")
		if err != nil || string(locks) != "0" {
			t.Errorf("the query, in a transaction of its own, finds %q locks: %v", locks, err)
		}
		if !wire.HasCode(parses[0].Refusal, "42P01") {
			t.Errorf("a missing table: %v", parses[0].Refusal)
		}
		if p := parses[1]; p.Refusal != nil || len(p.Params) != 1 || len(p.Fields) != 2 {
			t.Errorf("a valid statement: %+v", p)
		}
		if parses[2].Refusal == nil {
			t.Error("a false condition refuses nothing")
		}
		if text, err := b.Query("SELECT $1", "next"); err != nil || string(text) != "next" {
			t.Errorf("the next query gets %q: %v", text, err)
		}
	})
}
