package merging

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// tenantKinds has the tables and the trigger's work of some. Each has its own copy of all but shared().
var tenantKinds = [][2]string{
	{"CREATE TABLE @.t (id bigserial PRIMARY KEY, k int, v text)", ""},
	{"CREATE TABLE @.t (k int, v text); CREATE TABLE @.log (k int)", "INSERT INTO @.log VALUES (NEW.k);"},
	{"CREATE TABLE @.t (k int, v text) PARTITION BY RANGE (k); CREATE TABLE @.rest PARTITION OF @.t DEFAULT", ""},
	{"CREATE TYPE @.mood AS ENUM ('a'); CREATE TABLE @.t (k int, v text, m @.mood DEFAULT 'a', e citext)", ""},
	{"CREATE TABLE @.t (k int, v text)", "NEW.k := shared(NEW.k);"},
	{"CREATE FUNCTION @.fine(n int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN n > 0; END'; CREATE TABLE @.t (k int CHECK (@.fine(k)), v text)", ""},
}

func inTenant(n int, sql string) string { return strings.ReplaceAll(sql, "@", fmt.Sprint("s", n)) }

func tenantsFunction(n int, value string) string {
	return inTenant(n, "CREATE OR REPLACE FUNCTION @.touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN "+tenantKinds[n%len(tenantKinds)][1]+" NEW.v := '"+value+"'; RETURN NEW; END$$;")
}

func signUp(n int) string {
	return inTenant(n, "CREATE SCHEMA @;"+tenantKinds[n%len(tenantKinds)][0]+";"+tenantsFunction(n, "old")+`
		CREATE TRIGGER touch BEFORE INSERT ON @.t FOR EACH ROW EXECUTE FUNCTION @.touch();
		GRANT USAGE ON SCHEMA @ TO writer; GRANT ALL ON ALL TABLES IN SCHEMA @ TO writer; GRANT ALL ON ALL SEQUENCES IN SCHEMA @ TO writer;`)
}

// Whatever happens to one tenant, the others' rows merge, few flushes roll back, and a row has a few tests of the catalog.
func TestFlushCostsWhatItsOwnTablesCost(t *testing.T) {
	const tenants, rows, backends = 72, 288, 8
	events := []struct{ name, sql, code, value string }{
		{name: "a sign-up", value: "old"},
		{name: "a new function", value: "new"},
		{name: "a new column", sql: "ALTER TABLE @.t ADD extra int", value: "old"},
		{name: "a dropped trigger", sql: "DROP TRIGGER touch ON @.t", value: "sent"},
		{name: "a dropped schema", sql: "DROP SCHEMA @ CASCADE", code: "42P01"},
		{name: "a renamed schema", sql: "ALTER SCHEMA @ RENAME TO was_@", code: "42P01"},
		{name: "a closed schema", sql: "REVOKE USAGE ON SCHEMA @ FROM writer", code: "42501"},
	}
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"shared_preload_libraries": "pg_stat_statements", "autovacuum": "off", "fsync": "off"}})
		s := newStage(t, pg, nil, "--max-backends", fmt.Sprint(backends))
		s.admin("CREATE EXTENSION citext; CREATE EXTENSION pg_stat_statements; CREATE FUNCTION shared(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'")
		for n := range tenants {
			s.admin(signUp(n))
		}
		random, c := rand.New(rand.NewPCG(1, 2)), s.crowd(s.proxied().As("writer", ""), 16)
		order := random.Perm(tenants)
		tenantOf := func(n int) int { return order[n%len(order)] }
		row := func(n int) harness.Step {
			return harness.Extended(inTenant(tenantOf(n), "INSERT INTO @.t (k, v) VALUES ($1, 'sent')"), n)
		}
		harness.Eventually(t, "all tenants to merge", func() bool {
			before := s.metrics()
			expectCodes(t, c.send(rows, row), nil)
			return s.metrics().Since(before).Inserts("merged") == rows
		})
		for i, e := range events {
			one, last := order[len(order)-1], int(s.rowsMade.Load())
			switch {
			case e.sql != "":
				s.admin(inTenant(one, e.sql))
			case e.value == "new":
				s.admin(tenantsFunction(one, e.value))
			default:
				s.admin(signUp(tenants + i))
			}
			s.admin("SELECT pg_stat_statements_reset()")
			before := s.metrics()
			expectCodes(t, c.send(rows, row), func(n int) string {
				if tenantOf(n) == one {
					return e.code
				}
				return ""
			})
			counted, own := s.metrics().Since(before), 1+rows/len(order)
			tests := s.count("SELECT coalesce(sum(calls), 0) FROM pg_stat_statements WHERE query ~ '^SELECT (WHERE|[^ ]*timestamptz).*has_function_privilege'")
			if merged, lost := counted.Inserts("merged"), counted.Flushes("rolled_back"); merged < rows-own || lost > 3*backends || tests == 0 || tests > 12*rows {
				t.Errorf("after %s, %d of %d rows merged, %d flushes rolled back, and functions were tested %d times", e.name, merged, rows, lost, tests)
			}
			if e.code == "" && s.count(inTenant(one, fmt.Sprintf("SELECT count(*) FROM @.t WHERE k > %d AND v <> '%s'", last, e.value))) > 0 {
				t.Errorf("after %s, its tenant's rows have not the value %q", e.name, e.value)
			}
			order = order[:len(order)-1]
		}
	})
}

// Tenants that differ in their search paths cannot share a flush of functions, and each would have a backend drop its plans.
func TestLoneRowsOfManyPathsPassThrough(t *testing.T) {
	const tenants = 72
	eachStage(t, nil, func(t *testing.T, s *stage) {
		c := s.crowd(s.proxied(), tenants)
		for n, client := range c.clients {
			s.admin(signUp(n * len(tenantKinds)))
			client.MustQuery(t, inTenant(n*len(tenantKinds), "SET search_path = @"))
		}
		row, random := numbered("INSERT INTO t (k) VALUES ($1)"), rand.New(rand.NewPCG(1, 2))
		// A backend that meets only a few of them goes on merging their rows.
		harness.Eventually(t, "most rows to pass through", func() bool {
			before := s.metrics()
			for _, n := range random.Perm(tenants) {
				expectCodes(t, []exchange{c.exchange(n, row)}, nil)
			}
			return s.metrics().Since(before).Inserts("passed") > tenants/2
		})
		c.clients = c.clients[:1]
		for range 15 {
			c.clients = append(c.clients, s.proxied().Dial(t))
			c.clients[len(c.clients)-1].MustQuery(t, "SET search_path = s0")
		}
		before := s.metrics()
		harness.Eventually(t, "a busy tenant to merge again", func() bool {
			expectCodes(t, c.send(len(c.clients), row), nil)
			return s.metrics().Since(before).Inserts("merged") > 0
		})
	}, fewBackends...)
}
