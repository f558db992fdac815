package merging

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// rewriteSchema makes up a table whose code could tell a rewritten statement from the client's: by a value, a zone, a right or a label.
func (m *unitMaker) rewriteSchema() []string {
	return []string{
		`CREATE ROLE {staff}; CREATE ROLE {app} LOGIN IN ROLE {staff}; ALTER ROLE {app} SET search_path = public, pg_catalog;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC; ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO PUBLIC;
		CREATE SCHEMA hr; GRANT USAGE ON SCHEMA hr TO {staff}; CREATE TABLE hr.pay (k int PRIMARY KEY, n int); INSERT INTO hr.pay VALUES (1, 9);
		CREATE TYPE state AS ENUM ('new', 'active'); CREATE SEQUENCE earlier; CREATE TABLE log (id bigserial, v text)`,
		"CREATE TABLE t (" + m.oneOf("", "id bigserial, ") + "k int PRIMARY KEY, v text, n int DEFAULT 1, s state, made timestamptz DEFAULT now(), at timestamptz" + m.oneOf("",
			", took interval GENERATED ALWAYS AS (age(at, '2024-02-29 20:00+00')) STORED", ", day text DEFAULT to_char('2024-03-09 20:00+00'::timestamptz, 'DD')") + ")",
		"INSERT INTO t (k) VALUES (1), (2)",
		"CREATE FUNCTION add(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO log (v) VALUES ($1); RETURN (SELECT n FROM hr.pay WHERE k = 1); END'",
		m.rewriteFunction(),
		m.oneOf("SELECT", m.rewriteTrigger(), m.rewriteTrigger(), m.rewriteTrigger()),
	}
}

func (m *unitMaker) rewriteFunction() string {
	body := ""
	for range 1 + m.IntN(3) {
		body += m.oneOf("NEW.v := md5(NEW.v);", "NEW.v := regexp_replace(NEW.v, '[a0-9]', '-');", "NEW.s := 'active';", "NEW.n := extract(hour FROM NEW.at);",
			"NEW.n := (SELECT n FROM hr.pay WHERE k = 1);", "INSERT INTO log (v) VALUES (NEW.v);")
	}
	return "CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN " + body + " RETURN NEW; END$$"
}

func (m *unitMaker) rewriteTrigger() string {
	return "CREATE OR REPLACE TRIGGER f " + m.oneOf("BEFORE", "BEFORE", "AFTER") + m.oneOf(" INSERT", " INSERT OR UPDATE") + " ON t FOR EACH ROW EXECUTE FUNCTION f()"
}

func (m *unitMaker) rewrittenWrite() string {
	row := func() string {
		return "(<k>, <v>, " + m.oneOf("NULL", "'new'") + ", " + m.oneOf("'2024-03-31 23:30'", "'2024-03-31 23:30:00+00'") + m.oneOf(", DEFAULT)", ", now())")
	}
	const insert = "INSERT INTO t (k, v, s, at, made) VALUES "
	upsert := " ON CONFLICT (k) DO UPDATE SET n = t.n + 1, v = "
	return m.oneOf(strings.ReplaceAll(insert+row(), "<k>", "<n>"), insert+row()+" ON CONFLICT DO NOTHING", insert+row()+upsert+"<again>",
		insert+row()+m.oneOf("", ", "+row())+upsert+"EXCLUDED.v", "UPDATE t SET v = <v>, at = '2024-03-10 02:30' WHERE k = <k>") + m.oneOf("", " RETURNING *", " RETURNING at, made")
}

func (m *unitMaker) rewrittenRequest() (statements []string) {
	if m.IntN(6) == 0 {
		return []string{"SELECT add(<v>)"}
	}
	for range 1 + m.IntN(3)/2 {
		statements = append(statements, m.rewrittenWrite())
	}
	return statements
}

// TestGeneratedRewrites sends made-up writes from several zones, alone and together. It then changes a definition or a right, and new clients send them again.
func TestGeneratedRewrites(t *testing.T) {
	eachSeed(t, func(t *testing.T, pg *harness.Postgres, seed uint64, y *tally) {
		m, named := &unitMaker{Rand: rand.New(rand.NewPCG(seed, 0))}, newRoleNames()
		story := named(strings.Join(m.rewriteSchema(), ";\n"))
		defer func() {
			if t.Failed() {
				t.Logf("repeat with -seed %d -schemas 1; the schema:\n%s", seed, story)
			}
		}()
		s := newStage(t, pg, []string{story}, slices.Concat(fewBackends, harness.OutwaitLocks, []string{"--max-role-backends", "1"})...) // see playUnits
		m.literals = m.IntN(4) == 0
		kinds, requests := [][]string{m.rewrittenRequest(), m.rewrittenRequest()}, make([]insert, 5)
		for i := range requests {
			m.keys = []string{"1", "2", fmt.Sprint(10 + i), fmt.Sprint(20 + i)}
			requests[i] = m.request(kinds[m.IntN(4)/3])
			requests[i].role = named("{app}")
			requests[i].before = append(requests[i].before, harness.Query("SET TimeZone = '"+[]string{"America/New_York", "Asia/Tokyo"}[i%2]+"'"))
		}
		for _, change := range []string{"SELECT", named(m.oneOf(m.rewriteFunction(), m.rewriteTrigger(), "REVOKE {staff} FROM {app}",
			"ALTER TYPE state RENAME VALUE 'active' TO 'old'; ALTER TYPE state ADD VALUE 'active'",
			"CREATE FUNCTION public.now() RETURNS timestamptz STABLE RETURN timestamptz '2001-02-03 04:05:06+00'"))} {
			story += ";\n" + change
			s.admin(change)
			for role, oracle := range s.oracles {
				oracle.Close()
				delete(s.oracles, role)
			}
			s.compare(requests, false)
			s.awaitStudies()
			y.add(s.compare(requests, true))
		}
	})
}
