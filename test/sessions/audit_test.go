package sessions

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A hideout is a function that stores a row and perhaps leaves more, a schema for it, and a statement that reaches it by some detours.
// In what follows, @ stands for a new name.
var (
	hiddenNames   = []string{"f", `"Odd -- name"`, "журнал", "журнал_изменений_заказов_покупателей", "update", strings.Repeat("long", 17)}
	hiddenSchemas = []string{"s@", "s@--eu", "s@/*eu*/", "s@$", "1@", "схема@"}
	hiddenDeeds   = []string{"1", "set_config('app.who', lastval()::text, false)", "set_config('application_name', lastval()::text, false)", "pg_advisory_lock_shared(1)"}

	// detours make a statement run the function @(), by an expression or by the trigger function @_t().
	detours = []struct{ setup, statement string }{
		{"", "SELECT * FROM @()"},
		{"", "DO 'DECLARE n int := @(); BEGIN END'"},
		{"CREATE VIEW @_v AS SELECT @()", "TABLE ONLY (@_v)"},
		{"CREATE VIEW @_v AS SELECT @()", "SELECT 1 FROM (VALUES (1)) a CROSS JOIN LATERAL (TABLE @_v) b"},
		{"CREATE DOMAIN @_d AS int CHECK (@() > 0)", "SELECT '{1}'::text::@_d[]"},
		{"CREATE TABLE @_a (n int DEFAULT @())", "MERGE INTO @_a USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES"},
		{"CREATE TABLE @_a (); CREATE RULE r AS ON DELETE TO @_a DO INSTEAD SELECT @()", "DELETE FROM @_a"},
		{"CREATE TABLE @_a (); CREATE TRIGGER t BEFORE UPDATE OR DELETE ON @_a EXECUTE FUNCTION @_t()", "WITH w AS (DELETE FROM ONLY (@_a)) SELECT 1"},
		{"CREATE TABLE @_a (); CREATE CONSTRAINT TRIGGER t AFTER INSERT ON @_a INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION @_t()", "INSERT INTO @_a DEFAULT VALUES"},
		{`CREATE TABLE @_a (k int PRIMARY KEY); CREATE TABLE @_b (k int REFERENCES @_a ON DELETE SET NULL);
			CREATE TRIGGER t BEFORE UPDATE ON @_b FOR EACH ROW EXECUTE FUNCTION @_t()`, "INSERT INTO @_a VALUES (1); INSERT INTO @_b VALUES (1); DELETE FROM @_a"},
		{`CREATE TABLE @_p (k int) PARTITION BY LIST (k); CREATE TABLE @_a PARTITION OF @_p (PRIMARY KEY (k)) FOR VALUES IN (1); CREATE TABLE @_z PARTITION OF @_p DEFAULT;
			CREATE TABLE @_b (k int REFERENCES @_a ON DELETE CASCADE); CREATE TRIGGER t BEFORE DELETE ON @_b FOR EACH ROW EXECUTE FUNCTION @_t()`,
			"INSERT INTO @_p VALUES (1); INSERT INTO @_b VALUES (1); UPDATE @_p SET k = 2"},
	}

	// approaches take a search path and a statement. The last needs one whose code is deferred.
	approaches = []string{
		"SELECT set_config('search_path', %s, false)\n%s",
		"BEGIN\nSELECT set_config('search_path', %s, true)\n%s\nCOMMIT",
		"SELECT set_config('search_path', %s, true); %s",
		"EXECUTE turn(%s); %s",
		"BEGIN\n%[2]s\nSELECT set_config('search_path', %[1]s, true)\nCOMMIT",
	}
)

type hideout struct {
	setup   []string
	queries []string
}

func newHideout(r *rand.Rand, id string) (h hideout) {
	pick := func(from []string) string { return strings.ReplaceAll(from[r.IntN(len(from))], "@", id) }
	name, schema := pick(hiddenNames), pick(hiddenSchemas)
	h.setup = []string{"SET check_function_bodies = off", "CREATE SCHEMA " + sqltext.QuoteIdent(schema), fmt.Sprintf(
		"CREATE FUNCTION %s.%s() RETURNS int LANGUAGE plpgsql AS $$BEGIN INSERT INTO public.log DEFAULT VALUES; PERFORM %s; RETURN 1; END$$",
		sqltext.QuoteIdent(schema), name, pick(hiddenDeeds))}
	statement, ways := "SELECT "+name+"()", approaches[:len(approaches)-1]
	for level := range r.IntN(3) {
		detour := detours[r.IntN(len(detours))]
		named := strings.NewReplacer("@", fmt.Sprint("h", id, "_", level)).Replace
		h.setup = append(h.setup, named("CREATE FUNCTION @() RETURNS int LANGUAGE sql AS "+sqltext.QuoteLiteral(statement+"; SELECT 1")),
			named("CREATE FUNCTION @_t() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM @(); RETURN coalesce(NEW, OLD); END'"), named(detour.setup))
		if statement = named(detour.statement); strings.Contains(detour.setup, "DEFERRED") {
			ways = approaches[len(approaches)-2:]
		}
	}
	h.queries = strings.Split(fmt.Sprintf(ways[r.IntN(len(ways))], sqltext.QuoteLiteral("public,"+schema), statement), "\n")
	return h
}

// Whatever the proof has made of a statement, its row is durable, its client has the state that it would have directly, and the next client has none of that.
func TestGeneratedStatementsHideNothingFromTheProof(t *testing.T) {
	t.Parallel()
	const (
		hideouts = 50
		rounds   = 3 // a backend's first is swept
		state    = `SELECT current_setting('app.who') = id::text, current_setting('application_name') = id::text,
			EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()) FROM (SELECT max(id) FROM public.log) last (id)`
	)
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: lazyServer})
		for seed, encoding := range []string{"UTF8", "WIN1251"} {
			db := pg.Admin().With("client_encoding", "UTF8").With("options", "-c app.who=nobody -c synchronous_commit=off")
			db.Exec(t, "CREATE DATABASE "+encoding+" TEMPLATE template0 LOCALE 'C' ENCODING "+encoding)
			db.Database = strings.ToLower(encoding)
			db.Exec(t, "CREATE TABLE log (id serial, at pg_lsn DEFAULT pg_current_wal_insert_lsn())")
			for i := range 9 { // so that the search path decides
				db.Exec(t, fmt.Sprint("CREATE SCHEMA decoy", i, "; CREATE FUNCTION decoy", i, ".")+
					strings.Join(hiddenNames, fmt.Sprint("() RETURNS int RETURN 1; CREATE FUNCTION decoy", i, "."))+"() RETURNS int RETURN 1")
			}
			proxied, watcher := db.Via(harness.StartProxy(t, pg.URL, "--max-backends", "8").Addr), db.Dial(t)
			for i := range hideouts {
				h := newHideout(rand.New(rand.NewPCG(uint64(seed), uint64(i))), fmt.Sprint(i))
				db.Exec(t, h.setup...)
				play := func(db harness.Target) (seen []string) {
					c, next := db.Dial(t), db.Dial(t)
					defer c.Close()
					defer next.Close()
					c.MustQuery(t, "PREPARE turn AS SELECT set_config('search_path', $1, true)")
					for range rounds {
						before := watcher.MustQuery(t, "SELECT coalesce(max(id), 0) FROM log")[0]
						for _, query := range h.queries {
							c.MustQuery(t, query)
						}
						stored := watcher.MustQuery(t, "SELECT max(id), max(at) < pg_current_wal_flush_lsn() FROM log WHERE id > "+before)[0]
						id, durable, _ := strings.Cut(stored, "|")
						if lastval := c.Query("SELECT lastval()").Rows(); fmt.Sprint(lastval) != "["+id+"]" || durable != "t" && db.Addr == proxied.Addr {
							t.Errorf("%s %q: the row and its durability are %s, and lastval() is %q", encoding, h, stored, lastval)
						}
						seen = append(seen, next.Query("SELECT lastval()").Code(), next.MustQuery(t, state)[0], c.MustQuery(t, state)[0])
					}
					return seen
				}
				if want, got := play(db), play(proxied); fmt.Sprint(want) != fmt.Sprint(got) {
					t.Errorf("%s %q: the next client and this one have\n%q, and directly\n%q", encoding, h, got, want)
				}
			}
		}
	})
}
