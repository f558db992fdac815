package tenancy

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Rows of all measurements stay, since emptying thousands of tables is slow. The column run tells them apart.
const tenantSQL = `CREATE SCHEMA %[1]s;
CREATE TABLE %[1]s.events (
	id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, run int NOT NULL, token bigint NOT NULL,
	at timestamptz NOT NULL, note text NOT NULL CHECK (note <> ''), made timestamptz NOT NULL DEFAULT now());
GRANT USAGE ON SCHEMA %[1]s TO carpoolbench_app;
GRANT SELECT, INSERT ON %[1]s.events TO carpoolbench_app;
`

// create makes the roles and tables in a new database.
func (s Spec) create(ctx context.Context, url string) error {
	run := func(ctx context.Context, sql string) error {
		return workload.WithConn(ctx, url, func(conn *pgx.Conn) error { return conn.PgConn().Exec(ctx, sql).Close() })
	}
	roles := []string{"CREATE ROLE carpoolbench_app LOGIN"}
	for _, name := range s.roleNames() {
		roles = append(roles, "CREATE ROLE "+name+" LOGIN IN ROLE carpoolbench_app")
	}
	if err := run(ctx, strings.Join(roles, ";")); err != nil {
		return err
	}
	const atOnce = 50 // tables in a transaction, which locks them all
	group, making := errgroup.WithContext(ctx)
	group.SetLimit(4)
	for first := 0; first < s.tables(); first += atOnce {
		var sql strings.Builder
		for tenant := first; tenant < min(first+atOnce, s.tables()); tenant++ {
			fmt.Fprintf(&sql, tenantSQL, schemaName(tenant))
		}
		group.Go(func() error { return run(making, sql.String()) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	// Only the catalog: a table that was analyzed while empty would be read without its index.
	return run(ctx, "VACUUM ANALYZE pg_class, pg_attribute, pg_attrdef, pg_constraint, pg_depend, pg_index, pg_namespace, pg_sequence, pg_type")
}

// migrate changes a table that no client uses, until a time.
func (s Spec) migrate(ctx context.Context, url string, till time.Time) error {
	steps := []string{
		"DROP TABLE IF EXISTS carpoolbench_migrated",
		"CREATE TABLE carpoolbench_migrated (id serial PRIMARY KEY)",
		"ALTER TABLE carpoolbench_migrated ADD note text",
	}
	return workload.WithConn(ctx, url, func(conn *pgx.Conn) (err error) {
		for n := 0; err == nil && time.Now().Before(till); n++ {
			if _, err = conn.Exec(ctx, steps[n%len(steps)]); err == nil {
				err = load.Sleep(ctx, s.DDL)
			}
		}
		return err
	})
}
