package catalog_test

import (
	"regexp"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestUnknownServerIsAnObstacle(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, "CREATE TABLE t (a int)")
		query := queryOn(t, db.Pgx(t))
		same(t, "today's server", read(t, query, "t").Obstacles, []string{})

		later := func(sql, param string) ([]byte, error) {
			answer, err := query(sql, param)
			return regexp.MustCompile(`"major" : \d+`).ReplaceAll(answer, []byte(`"major" : 20`)), err
		}
		same(t, "a later version", read(t, later, "t").Obstacles, []string{"the server is PostgreSQL 20, which pgcarpool does not know"})

		db.Exec(t, "SET allow_system_table_mods = on; ALTER TABLE pg_catalog.pg_policy ADD polmask bool")
		same(t, "a fork", read(t, query, "t").Obstacles, []string{"the server has catalog column polmask, which pgcarpool does not know"})
	})
}

func TestVersionFollowsTheTablesAbove(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, `CREATE TABLE top (a int) PARTITION BY LIST (abs(a));
			CREATE TABLE middle (a int) PARTITION BY LIST (a); CREATE TABLE t PARTITION OF middle DEFAULT`)
		query := queryOn(t, db.Pgx(t))
		before := read(t, query, "t")
		db.Exec(t, "ALTER TABLE top ATTACH PARTITION middle FOR VALUES IN (1)")
		version, err := catalog.ReadVersion(query, before)
		if harness.Must(t, err); version == before.Version {
			t.Error("a new key above the table has left its version the same")
		}
		same(t, "expressions", []int{len(before.Expressions), len(read(t, query, "t").Expressions)}, []int{0, 1})
	})
}
