package catalog_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func queryOn(t *testing.T, conn *pgx.Conn) catalog.Query {
	return func(sql, param string) ([]byte, error) {
		var batch pgconn.Batch
		batch.ExecParams(catalog.LeavePathSQL, nil, nil, nil, nil)
		batch.ExecParams(sql, [][]byte{[]byte(param)}, nil, nil, nil)
		results, err := conn.PgConn().ExecBatch(t.Context(), &batch).ReadAll()
		if err != nil || len(results[1].Rows) == 0 {
			return nil, err
		}
		return results[1].Rows[0][0], nil
	}
}

func read(t *testing.T, query catalog.Query, name string) *catalog.Table {
	t.Helper()
	table, err := catalog.ReadTable(query, sqltext.Name{Name: name})
	harness.Must(t, err)
	if version, err := catalog.ReadVersion(query, table); err != nil || version != table.Version {
		t.Fatalf("%s has version %q, but ReadVersion gives %q, %v", name, table.Version, version, err)
	}
	return table
}

func same(t *testing.T, what string, got, want any) {
	t.Helper()
	if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); diff != "" {
		t.Errorf("%s (-want +got):\n%s", what, diff)
	}
}

func TestFacts(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, `
			CREATE DOMAIN past AS timestamptz CHECK (VALUE < CURRENT_TIMESTAMP AND current_setting('application_name') <> '');
			CREATE TABLE parent (k int PRIMARY KEY) PARTITION BY HASH (k);
			CREATE TABLE parent0 PARTITION OF parent FOR VALUES WITH (MODULUS 2, REMAINDER 0);
			CREATE TABLE parent1 PARTITION OF parent FOR VALUES WITH (MODULUS 2, REMAINDER 1);
			CREATE TABLE t (id smallint GENERATED ALWAYS AS IDENTITY (INCREMENT -2 MINVALUE -9 CYCLE) PRIMARY KEY,
				a int REFERENCES parent, b text DEFAULT current_user, c date DEFAULT CURRENT_DATE, d timestamptz DEFAULT 'now'::text::timestamptz,
				e past, n serial, CONSTRAINT backwards UNIQUE (b, a), CONSTRAINT digits CHECK (b::int > 0));
			CREATE TABLE child (id smallint REFERENCES t)`)
		query := queryOn(t, db.Pgx(t))
		table := read(t, query, "t")
		same(t, "keys", table.Keys, []catalog.Key{{Constraint: "t_pkey", Columns: []string{"id"}, Plain: true, Exact: true}, {Constraint: "backwards", Columns: []string{"b", "a"}, Plain: true, Exact: true}})
		if s := table.Columns[0].Sequences[0]; s.Min != -9 || s.Max != -1 || s.Increment != -2 || !s.Cycles || len(table.Column("n").Sequences) != 1 {
			t.Errorf("the sequence is %+v", s)
		}
		if keys := table.ForeignKeys; len(keys) != 1 || keys[0].ParentPartitions != 2 || len(table.Related) != 5 {
			t.Errorf("the foreign keys are %+v, and the related tables %v", keys, table.Related)
		}
		same(t, "referenced", []bool{table.Columns[0].Referenced, table.Columns[1].Referenced}, []bool{true, false})
		var clocks []string
		for _, e := range table.Expressions {
			clocks = append(clocks, fmt.Sprint(e.Text, ": ", e.Clock, e.ShowsPath, e.ClockText, len(e.Calls)))
		}
		same(t, "expressions", clocks, []string{
			"((b)::integer > 0): false false false 1", "CURRENT_USER: false false false 1", "CURRENT_DATE: true false false 0",
			"('now'::text)::timestamp with time zone: false false true 0", "nextval('public.t_n_seq'::regclass): false false false 2",
		})

		past := table.Column("e").Type
		names, err := catalog.Resolve(query, &catalog.Ask{Types: []uint32{past, pgtype.ACLItemOID}})
		harness.Must(t, err)
		if rule := names.Types[past].Rules[0]; !rule.Clock || len(rule.Calls) != 3 || len(names.Functions) != 3 {
			t.Errorf("the domain's rule is %+v, with the functions %+v", rule, names.Functions)
		}
		same(t, "receives", []bool{names.Types[past].Receives, names.Types[pgtype.ACLItemOID].Receives}, []bool{true, false})
	})
}

func TestVersionFollowsWhatMatters(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, "CREATE TABLE t (id serial, a int)")
		query := queryOn(t, db.Pgx(t))
		for _, c := range []struct {
			ddl     string
			changes bool
		}{
			{"CREATE INDEX ON t (a)", false},
			{"CREATE INDEX CONCURRENTLY ON t (id)", false},
			{"VACUUM ANALYZE t", false},
			{"CREATE INDEX ON t (abs(a))", true},
			{"CREATE STATISTICS pair ON id, a FROM t", false},
			{"CREATE STATISTICS computed ON (abs(a)) FROM t", true},
			{"CREATE UNIQUE INDEX ON t (a)", true},
			{"ALTER SEQUENCE t_id_seq MAXVALUE 9", true},
			{"ALTER SEQUENCE t_id_seq CYCLE", true},
			{"CREATE TABLE heir () INHERITS (t)", true},
		} {
			before := read(t, query, "t")
			if db.Exec(t, c.ddl); (read(t, query, "t").Version != before.Version) != c.changes {
				t.Errorf("%s: want a change of version to be %t", c.ddl, c.changes)
			}
		}
	})
}

// Nothing is listed once for each partition, and none is locked.
func TestPartitionsAddNoFacts(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, `
			CREATE TABLE t (k int PRIMARY KEY, a int CONSTRAINT positive CHECK (a > 0), g int GENERATED ALWAYS AS (a + 1) STORED) PARTITION BY LIST (k);
			CREATE INDEX ON t (abs(a));
			CREATE TRIGGER skip BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
			DO $$ BEGIN FOR i IN 1..30 LOOP
				EXECUTE format('CREATE TABLE t%s PARTITION OF t (UNIQUE (a), CHECK (k = %1$s)) FOR VALUES IN (%1$s)', i);
			END LOOP; END $$`)
		harness.Must(t, db.Pgx(t).PgConn().Exec(t.Context(), "BEGIN; LOCK t7").Close())
		table := read(t, queryOn(t, db.Pgx(t)), "t")
		same(t, "keys", table.Keys, []catalog.Key{{Constraint: "t_pkey", Columns: []string{"k"}, Plain: true, Exact: true}, {Columns: []string{"a"}}})
		same(t, "triggers", len(table.Fired(catalog.OnUpdate)), 1)
		same(t, "members and expressions", []int{len(table.Members), len(table.Expressions)}, []int{31, 5})
	})
}

func TestConstraintsThatNoGuardCanTest(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		ddl, obstacles := "CREATE TABLE t (a int)", []string{}
		if pg.Install.Major >= 18 {
			ddl = `CREATE TABLE t (a int4range CHECK (a <> 'empty') NOT ENFORCED, b int4range, n int UNIQUE REFERENCES t (n) NOT ENFORCED,
				PRIMARY KEY (a, b WITHOUT OVERLAPS), CONSTRAINT back FOREIGN KEY (b, PERIOD a) REFERENCES t (a, PERIOD b))`
			obstacles = []string{"foreign key back has a PERIOD and points back at the table"}
		}
		table := read(t, queryOn(t, pg.NewDatabase(t, ddl).Pgx(t)), "t")
		same(t, "obstacles", table.Obstacles, obstacles)
		if len(table.Checks)+len(table.ForeignKeys) > 0 || len(table.Keys) > 0 && table.Keys[0].Plain {
			t.Errorf("got %+v", table)
		}
	})
}

// TimescaleDB is not installed: another extension takes its name, and a view stands in for its list.
func TestHypertableIsAnObstacle(t *testing.T) {
	db := harness.Newest(t).NewDatabase(t, `CREATE TABLE plain (a int); CREATE TABLE hyper (a int);
		UPDATE pg_extension SET extname = 'timescaledb' WHERE extname = 'plpgsql';
		CREATE SCHEMA timescaledb_information;
		CREATE VIEW timescaledb_information.hypertables AS SELECT 'public'::name AS hypertable_schema, 'hyper'::name AS hypertable_name`)
	query := queryOn(t, db.Pgx(t))
	same(t, "plain", read(t, query, "plain").Obstacles, []string{})
	same(t, "hyper", read(t, query, "hyper").Obstacles, []string{"hyper is a TimescaleDB hypertable"})
}

// The server looks a name up in the newest catalog, and the rest in the query's snapshot.
// An open transaction stretches the moment in which a commit can part the two.
func TestReplacedTableIsNotMissing(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, "CREATE TABLE t (v int)")
		conn := db.Pgx(t)
		query := queryOn(t, conn)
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
