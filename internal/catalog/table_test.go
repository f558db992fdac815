package catalog_test

import (
	"errors"
	"testing"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/sqltext"
	"pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// The server looks a name up in the newest catalog, and the rest in the query's snapshot.
// An open transaction stretches the moment in which a commit can part the two.
func TestReplacedTableIsNotMissing(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, "CREATE TABLE t (v int)")
		conn := db.Pgx(t)
		query := func(sql, param string) ([]byte, error) {
			result := conn.PgConn().ExecParams(t.Context(), sql, [][]byte{[]byte(param)}, nil, nil, nil).Read()
			if len(result.Rows) == 0 {
				return nil, result.Err
			}
			return result.Rows[0][0], result.Err
		}
		expect := func(name string, want error) {
			t.Helper()
			if _, err := catalog.ReadTable(query, sqltext.Name{Name: name}); !errors.Is(err, want) {
				t.Errorf("reading %s gave %v, want %v", name, err, want)
			}
		}
		exec := func(sql string) {
			t.Helper()
			harness.Must(t, conn.PgConn().Exec(t.Context(), sql).Close())
		}
		exec("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		db.Exec(t, "DROP TABLE t; CREATE TABLE t (v text)")
		expect("t", catalog.ErrChanging)
		exec("COMMIT")
		expect("t", nil)
		expect("absent", catalog.ErrNoTable)
	})
}
