package merging

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

var groups atomic.Int64

// newRoleNames returns what puts the names of two new roles in place of {staff} and {app}. Roles belong to the server, which tests share.
func newRoleNames() func(string) string {
	suffix := fmt.Sprint(groups.Add(1))
	return strings.NewReplacer("{staff}", "group"+suffix, "{app}", "member"+suffix).Replace
}

// The server drops no plan at these changes. A client that is connected before one must still get what its own session would plan after it.
func TestFlushKeepsNoPlanThatItsClientWouldMakeAnew(t *testing.T) {
	const schema = `CREATE ROLE {staff}; CREATE ROLE {app} LOGIN IN ROLE {staff}; CREATE SCHEMA hr; GRANT USAGE ON SCHEMA hr TO {staff};
		CREATE TABLE hr.pay (k int PRIMARY KEY, v int); CREATE TABLE secret (LIKE hr.pay INCLUDING ALL);
		INSERT INTO hr.pay VALUES (1, 9); INSERT INTO secret VALUES (1, 9);
		ALTER TABLE secret ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON secret TO {staff} USING (true);
		CREATE TYPE state AS ENUM ('active'); CREATE TABLE t (v int); GRANT ALL ON t, secret, hr.pay TO PUBLIC;
		CREATE FUNCTION paid() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM hr.pay WHERE k = 1); END';
		CREATE FUNCTION raised() RETURNS int LANGUAGE sql AS 'SELECT 1'; REVOKE ALL ON FUNCTION raised FROM PUBLIC; GRANT ALL ON FUNCTION raised TO {staff};
		CREATE FUNCTION labelled() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.s := 'active'; RETURN NEW; END$$;
		CREATE TABLE u (s state); GRANT ALL ON u TO PUBLIC; CREATE TRIGGER f BEFORE INSERT ON u FOR EACH ROW EXECUTE FUNCTION labelled()`
	const revoke, rename = "REVOKE {staff} FROM {app}", "ALTER TYPE state RENAME VALUE 'active' TO 'old'"
	const paid, raised = "INSERT INTO t VALUES (paid()) RETURNING v", "INSERT INTO t VALUES (raised())"
	const lookUp = "INSERT INTO t (v) SELECT v FROM secret WHERE k = 1 RETURNING v"
	type change struct {
		sql, change string
		before      []string // what the client has run
	}
	eachNamed(t, map[string]change{
		"a schema, at the first call":      {paid, revoke, []string{raised}},
		"a schema, after DISCARD":          {paid, revoke, []string{paid, "DISCARD ALL"}},
		"a label, at the first call":       {"INSERT INTO u DEFAULT VALUES RETURNING s", rename, nil},
		"an inlined function, at any call": {raised, revoke, []string{raised}},
		"a policy, at any look-up":         {lookUp, revoke, []string{lookUp}},
	}, func(t *testing.T, c change) {
		t.Parallel()
		harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
			named := newRoleNames()
			s := bareStage(t, pg.NewDatabase(t, named(schema)), fewBackends...)
			role := named("{app}")
			direct, proxied := s.dial(s.direct, role), s.dial(s.proxied(), role)
			for _, sql := range c.before {
				harness.Compare(t, direct, proxied, harness.Query(sql))
			}
			other := s.crowd(s.proxied().As(role, ""), 1)
			other.warm(func(int) harness.Step { return harness.Query(c.sql) })
			s.direct.Exec(t, named(c.change))
			harness.Compare(t, direct, proxied, harness.Query(c.sql))
		})
	})
}

// The client has run the function before the change, but only another has taken its branch.
func TestFlushKeepsNoPlanOfABranchPastAChange(t *testing.T) {
	const schema = `CREATE ROLE {staff}; CREATE ROLE {app} LOGIN IN ROLE {staff}; CREATE SCHEMA hr; GRANT USAGE ON SCHEMA hr TO {staff};
		CREATE TABLE hr.pay (k int PRIMARY KEY, v int); CREATE TABLE secret (LIKE hr.pay INCLUDING ALL); INSERT INTO secret VALUES (1, 9);
		ALTER TABLE secret ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON secret TO {staff} USING (true);
		CREATE TYPE state AS ENUM ('active'); CREATE TABLE u (s state); CREATE TABLE t (v int); GRANT ALL ON t, u, secret, hr.pay TO PUBLIC;
		CREATE FUNCTION hr.rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'; CREATE DOMAIN hr.amount AS int;
		CREATE FUNCTION raised() RETURNS int LANGUAGE sql AS 'SELECT 1'; REVOKE ALL ON FUNCTION raised FROM PUBLIC; GRANT ALL ON FUNCTION raised TO {staff};
		CREATE FUNCTION add(taken bool) RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN IF taken THEN %s; END IF; INSERT INTO t VALUES (n); RETURN n; END$$`
	const revoke = "REVOKE {staff} FROM {app}"
	eachNamed(t, map[string]struct{ branch, change string }{
		"a table's schema":    {"SELECT v INTO n FROM hr.pay WHERE k = 1", revoke},
		"a function's schema": {"n := hr.rate()", revoke},
		"a type's schema":     {"n := 1::hr.amount", revoke},
		"an inlined function": {"n := raised()", revoke},
		"a policy":            {"SELECT v INTO n FROM secret WHERE k = 1", revoke},
		"a cast's function":   {"n := 2.5", "REVOKE ALL ON FUNCTION int4(numeric) FROM PUBLIC"},
		"a type's output":     {"n := length(point(1, 2)::text)", "REVOKE ALL ON FUNCTION point_out FROM PUBLIC"},
		"a built-in's call":   {"n := log10(100.0)", "REVOKE ALL ON FUNCTION log(numeric, numeric) FROM PUBLIC"},
		"a label":             {"INSERT INTO u VALUES ('active')", "ALTER TYPE state RENAME VALUE 'active' TO 'old'"},
	}, func(t *testing.T, c struct{ branch, change string }) {
		t.Parallel()
		harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
			named := newRoleNames()
			s := bareStage(t, pg.NewDatabase(t, named(fmt.Sprintf(schema, c.branch))), fewBackends...)
			s.compareAtANewBranch(named("{app}"), named(c.change))
		})
	})
}

// A plan holds the rights of each role that acts in it, and servers before August 2026 drop none when a role changes.
func TestFlushKeepsNoPlanPastAChangeOfItsRoles(t *testing.T) {
	const schema = `CREATE ROLE {staff}; CREATE ROLE {staff}_lead IN ROLE {staff}; CREATE ROLE {app}_definer IN ROLE {staff}_lead; CREATE ROLE {app} LOGIN;
		CREATE SCHEMA hr; GRANT USAGE ON SCHEMA hr TO {staff}; CREATE TABLE hr.pay (k int PRIMARY KEY, v int); CREATE TABLE secret (LIKE hr.pay INCLUDING ALL);
		INSERT INTO secret VALUES (1, 9); ALTER TABLE secret ENABLE ROW LEVEL SECURITY; CREATE TABLE t (v int); GRANT ALL ON t, secret, hr.pay TO PUBLIC;
		CREATE TYPE state AS ENUM ('active'); CREATE FUNCTION weigh(s state[]) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		CREATE FUNCTION add(taken bool) RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN IF taken THEN %s; END IF; INSERT INTO t VALUES (n); RETURN n; END$$; %s`
	const secret, definer = "SELECT v INTO n FROM secret WHERE k = 1", "ALTER FUNCTION add SECURITY DEFINER; ALTER FUNCTION add OWNER TO {app}_definer;"
	const inDatabase = "DO $$BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO ROLE', current_database()); END$$"
	type change struct{ branch, before, change string }
	eachNamed(t, map[string]change{
		"BYPASSRLS":           {secret, "ALTER ROLE {app} BYPASSRLS", "ALTER ROLE {app} NOBYPASSRLS"},
		"the table's owner":   {secret, "ALTER TABLE secret OWNER TO {staff}; GRANT {staff}_lead TO {app}", "REVOKE {staff} FROM {staff}_lead"},
		"a definer's schema":  {"SELECT v INTO n FROM hr.pay WHERE k = 1", definer, "REVOKE {staff} FROM {staff}_lead"},
		"a definer's policy":  {secret, definer + "CREATE POLICY p ON secret TO {staff} USING (true)", "REVOKE {staff} FROM {staff}_lead"},
		"a superuser definer": {secret, definer + "ALTER ROLE {app}_definer SUPERUSER", "ALTER ROLE {app}_definer NOSUPERUSER"},
		"the database's owner": {
			secret, definer + "CREATE POLICY p ON secret TO pg_database_owner USING (true);" + strings.Replace(inDatabase, "ROLE", "{staff}", 1),
			strings.Replace(inDatabase, "ROLE", "CURRENT_USER", 1),
		},
		"a domain's default":  {"INSERT INTO sized DEFAULT VALUES", "CREATE DOMAIN size AS int; CREATE TABLE sized (s size CHECK (s < 0)); GRANT ALL ON sized TO PUBLIC", "ALTER DOMAIN size SET DEFAULT 1"},
		"an element's check":  {"n := weigh(NULL, '{1}')", "CREATE DOMAIN size AS int; CREATE FUNCTION weigh(state[], size[]) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'", "ALTER DOMAIN size ADD CHECK (false)"},
		"an argument's label": {"n := weigh('{active}')", "", "ALTER TYPE state RENAME VALUE 'active' TO 'old'"},
	}, func(t *testing.T, c change) {
		t.Parallel()
		harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
			named := newRoleNames()
			s := bareStage(t, pg.NewDatabase(t, named(fmt.Sprintf(schema, c.branch, c.before))), fewBackends...)
			s.compareAtANewBranch(named("{app}"), named(c.change))
		})
	})
}

// compareAtANewBranch has a client take a branch of the function add behind a change, which until then only another has taken.
func (s *stage) compareAtANewBranch(role, change string) {
	add := func(taken string) rowMaker {
		return func(int) harness.Step { return harness.Extended("SELECT add($1)", taken) }
	}
	direct, first, other := s.dial(s.direct, role), s.crowd(s.proxied().As(role, ""), 1), s.crowd(s.proxied().As(role, ""), 1)
	first.clients[0].Rewrite = normalise
	direct.Do(add("f")(0))
	first.warm(add("f"))
	other.warm(add("t"))
	s.direct.Exec(s.t, change)
	harness.Compare(s.t, direct, first.clients[0], add("t")(0))
}

// The check of the first function holds again once the right has come and gone, but the plan of the one that both call is from in between.
func TestFlushKeepsNoPlanFromWhileItsRoleHadARight(t *testing.T) {
	const schema = `CREATE ROLE {app} LOGIN; CREATE TABLE secret (k int PRIMARY KEY, v int); INSERT INTO secret VALUES (1, 9); ALTER TABLE secret ENABLE ROW LEVEL SECURITY;
		CREATE TABLE t (v int); CREATE TABLE u (v int); GRANT ALL ON t, u, secret TO PUBLIC;
		CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM secret WHERE k = 1); END'`
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		named := newRoleNames()
		s := bareStage(t, pg.NewDatabase(t, named(schema)), fewBackends...)
		into := func(table string) rowMaker {
			return func(int) harness.Step { return harness.Query("INSERT INTO " + table + " VALUES (peek()) RETURNING v") }
		}
		role := named("{app}")
		other := s.crowd(s.proxied().As(role, ""), 1)
		other.warm(into("t"))
		s.direct.Exec(t, named("ALTER ROLE {app} BYPASSRLS"))
		other.warm(into("u"))
		s.direct.Exec(t, named("ALTER ROLE {app} NOBYPASSRLS"))
		harness.Compare(t, s.dial(s.direct, role), s.dial(s.proxied(), role), into("t")(0))
	})
}

// Each drop of its plans has a backend plan and stamp all of its tables again.
func TestNewClientsOfTriggersCostNoPlans(t *testing.T) {
	schema := []string{`CREATE TABLE t (k int); CREATE TABLE u (k int); CREATE TABLE log (id serial, k int);
		CREATE FUNCTION logged() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN INSERT INTO log (k) VALUES (NEW.k); RETURN NULL; END';
		CREATE TRIGGER logged AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION logged(); CREATE TRIGGER logged AFTER INSERT ON u FOR EACH ROW EXECUTE FUNCTION logged()`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		drops := s.watchFlushes("DISCARD PLANS", fewBackends...)
		const clients = 10
		for range clients {
			c := s.crowd(s.proxied(), 1)
			c.warm(numbered("INSERT INTO t VALUES ($1)"))
			c.warm(numbered("INSERT INTO u VALUES ($1)"))
		}
		if n := drops.count.Load(); n == 0 || n > clients/2 {
			t.Errorf("%d clients have cost %d drops, want one for each backend", clients, n)
		}
	})
}

// Clients of two zones take turns on one backend. Each must get what a plan of its own would give.
func TestTriggersPlansHoldNoOtherClientsZone(t *testing.T) {
	bodies := map[string]string{
		"column":    "BEGIN NEW.v := NEW.at::date",
		"literal":   "BEGIN NEW.v := NEW.at > '2027-03-01 05:00'",
		"variable":  "DECLARE edge timestamptz := '2027-03-01 05:00'; BEGIN NEW.v := NEW.at > edge",
		"immutable": "BEGIN NEW.v := hour_zero()",
	}
	schema := []string{"CREATE FUNCTION hour_zero() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN extract(hour FROM to_timestamp(0)); END'"}
	for name, body := range bodies {
		schema = append(schema, fmt.Sprintf(`CREATE TABLE by_%s (at timestamptz, v text); CREATE FUNCTION by_%[1]s() RETURNS trigger LANGUAGE plpgsql AS $$%s; RETURN NEW; END$$;
			CREATE TRIGGER run BEFORE INSERT ON by_%[1]s FOR EACH ROW EXECUTE FUNCTION by_%[1]s()`, name, body))
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		for name := range bodies {
			row := harness.Extended("INSERT INTO by_"+name+" (at) VALUES ($1) RETURNING v", "2027-03-01 00:00+00")
			for _, zone := range []string{"Asia/Tokyo", "America/Lima", "Asia/Tokyo"} {
				c := s.crowd(s.proxied().With("TimeZone", zone), 1)
				c.warm(func(int) harness.Step { return row })
				c.clients[0].Rewrite = normalise
				harness.Compare(t, s.dial(s.direct.With("TimeZone", zone), ""), c.clients[0], row)
			}
		}
	}, fewBackends...)
}

// No check covers what these names stand for, so a new client must get new plans.
func TestNewClientFindsTheNamesInAFunctionsStrings(t *testing.T) {
	const schema = `CREATE SCHEMA one; CREATE COLLATION bytes FROM "C"; CREATE TYPE state AS ENUM ('active'); CREATE TABLE t (v text); CREATE TABLE kinds (kind regtype);
		CREATE DOMAIN place AS regnamespace; CREATE TABLE places (at place[]);
		CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$; CREATE TRIGGER run BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION run()`
	eachNamed(t, map[string]struct{ body, change string }{
		"a collation": {"NEW.v := upper('a' COLLATE bytes)", "ALTER COLLATION bytes RENAME TO old"},
		"a cast":      {"NEW.v := 'state'::regtype::oid > 0", "ALTER TYPE state RENAME TO old"},
		"a column":    {"INSERT INTO kinds VALUES ('state')", "ALTER TYPE state RENAME TO old"},
		"a domain":    {"INSERT INTO places VALUES ('{one}')", "ALTER SCHEMA one RENAME TO old"},
	}, func(t *testing.T, c struct{ body, change string }) {
		eachStage(t, []string{fmt.Sprintf(schema, c.body)}, func(t *testing.T, s *stage) {
			row := harness.Query("INSERT INTO t DEFAULT VALUES RETURNING v")
			s.crowd(s.proxied(), 1).decide(func(int) harness.Step { return row })
			s.direct.Exec(t, c.change)
			harness.Compare(t, s.dial(s.direct, ""), s.dial(s.proxied(), ""), row)
		}, fewBackends...)
	})
}

// Alone, a search by the whole key locks one partition. With all of thousands, the server's lock table would fill.
func TestSearchOfAPartitionedTableLocksOnePartition(t *testing.T) {
	eachNamed(t, map[string]string{
		"a look-up":            "INSERT INTO t SELECT v FROM item WHERE k = $1",
		"a function's look-up": "INSERT INTO t VALUES (looked_up($1))",
		"a function's update":  "INSERT INTO t VALUES (counted($1))",
	}, func(t *testing.T, sql string) {
		schema := []string{`CREATE TABLE t (v int); CREATE TABLE item (k int PRIMARY KEY, v int) PARTITION BY LIST (k);
			CREATE TABLE item1 PARTITION OF item FOR VALUES IN (1); CREATE TABLE item2 PARTITION OF item FOR VALUES IN (2); INSERT INTO item VALUES (1, 1);
			CREATE FUNCTION looked_up(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM item WHERE k = n); END';
			CREATE FUNCTION counted(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE item SET v = v + 1 WHERE k = n; RETURN n; END'`}
		eachStage(t, schema, func(t *testing.T, s *stage) {
			c, row := s.crowd(s.proxied(), 1), func(int) harness.Step { return harness.Extended(sql, 1) }
			c.warm(row)
			s.admin("BEGIN; LOCK item2")
			if !s.proxy.Merges(t, func() { c.exchange(0, row) }) {
				t.Error("the row has met another partition's lock")
			}
		})
	})
}
