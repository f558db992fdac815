package sessions

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const sharedSchema = `CREATE TABLE noted (id serial, n int CHECK (n <> 13)); INSERT INTO noted (n) VALUES (1); GRANT ALL ON noted TO app, other; GRANT ALL ON noted_id_seq TO app, other;
CREATE SCHEMA closed AUTHORIZATION app; CREATE TABLE closed.secret AS SELECT 1 AS n; GRANT ALL ON closed.secret TO app, other;
CREATE FUNCTION f(numeric) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'old'; END$$;
CREATE FUNCTION reads(n int) RETURNS text LANGUAGE plpgsql AS $$BEGIN PERFORM pg_sleep(n / 1000); RETURN f(1 / (n - 13)); END$$;
CREATE FUNCTION writes(k int) RETURNS text LANGUAGE plpgsql AS $$BEGIN INSERT INTO noted (n) VALUES (k); RETURN f(k); END$$;
CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (TABLE closed.secret); END$$`

func (s *stage) shared(t *testing.T, outcome string) int {
	return s.gauge(t, "pgcarpool_session_shared_plans_total", `outcome="`+outcome+`"`)
}

// Two clients take turns on one backend. Then the next must get all that it would directly. Each play runs with its functions,
// which no guard may come near, and again without them, once each client has met the other's plan under a guard.
func TestGuardedStatementEndsAsDirectly(t *testing.T) {
	t.Parallel()
	const (
		overload = "CREATE FUNCTION f(int) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'new'; END$$; CREATE FUNCTION sqrt(int) RETURNS int RETURN 7"
		reads    = "SELECT reads(g) FROM generate_series($1::int - 2, $1) g"
		writes   = "SELECT writes(g) FROM generate_series($1::int - 2, $1) g"
		wide     = "SELECT reads(1) || repeat('x', $1) FROM generate_series(1, 3)"
		secret   = "SELECT abs(n) FROM closed.secret WHERE n <= $1"
		drawn    = "Q SELECT currval('noted_id_seq') = (SELECT last_value FROM noted_id_seq), (SELECT last_value - max(id) FROM noted_id_seq, noted GROUP BY 1 + last_value, last_value)"
		inBlock  = "Q BEGIN | B s 1 | E | S | Q COMMIT"
		stored   = "Q SELECT count(*), bool_and(id = lastval()) FROM noted WHERE xmin = pg_current_xact_id()::xid"
		asQuery  = "Q SELECT writes(g) FROM generate_series(1, 1) g" // a call by itself would be merged
		asApp    = "Q BEGIN | Q SELECT set_config('role', 'app', true) | B s 1 | E | S | Q COMMIT"
		locks    = "Q SELECT count(*) FROM pg_locks WHERE relation = 'keyless'::regclass AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"
	)
	type play struct {
		sql, usual, change, messages, beside string
		guards                               int // in two turns
	}
	plays := map[string]play{
		"rows ahead of an error":         {sql: reads, messages: "B s 13 | Dp | E | S | B s 1 | E | S"},
		"a failed write runs once":       {sql: writes, messages: "B s 13 | E | S | " + drawn},
		"an error frees all locks":       {sql: reads, messages: "Q BEGIN | Q TABLE keyless | B s 13 | E | S", beside: locks},
		"so does a bad value":            {sql: secret, messages: "Q BEGIN | Q TABLE keyless | B s x | E | S", beside: locks},
		"a timeout in a block":           {sql: reads, messages: "Q BEGIN | Q TABLE keyless | Q SET LOCAL statement_timeout = 500 | B s 100000 | E | S", beside: locks},
		"the client's savepoint":         {sql: reads, messages: "Q BEGIN | Q SELECT 2 | Q SAVEPOINT a | B s 13 | E | S | Q ROLLBACK TO a | B s 1 | E | S | Q COMMIT"},
		"a change":                       {sql: reads, change: overload, messages: "B s@p 1 | Dp p | E p | Cp p | S"},
		"a change under a new name":      {sql: reads, change: overload, messages: "P t " + reads + " | B t 1 | Dp | E | S | B t 1 | E | S"},
		"and an error under it":          {sql: reads, change: overload, messages: "P t " + reads + " | B t 13 | E | S | B t 1 | E | S"},
		"a change under a write":         {sql: writes, change: overload, messages: "B s 1 | E | S | Q SELECT count(*) FROM noted WHERE id > lastval() - 3"},
		"a change in a block":            {sql: reads, change: overload, messages: "Q BEGIN | Q INSERT INTO keyless SELECT 1 | B s 1 | E | S | Q COMMIT | Q TABLE keyless"},
		"and in a pipelined one":         {sql: reads, change: overload, messages: "P - SELECT 2 | B | E | P - BEGIN | B | E | B s 1 | E | S | Q COMMIT"},
		"a change and an error":          {sql: reads, change: overload, messages: "Q BEGIN | Q TABLE keyless | B s 13 | E | S", beside: locks},
		"a change and wide rows":         {sql: wide, change: overload, messages: "B s 500000 | E | S"},
		"wide rows in a block":           {sql: wide, messages: "Q BEGIN | B s 500000 | E | S | B s 1 | E | S | Q COMMIT"},
		"a row limit":                    {sql: reads, change: overload, messages: "Q BEGIN | B s@p 3 | E p 1 | S | E p | S | Q COMMIT"},
		"a change under a first write":   {sql: writes, usual: inBlock, change: overload, messages: "Q BEGIN | B s 1 | E | S | " + stored + " | Q COMMIT"},
		"and behind a pipelined BEGIN":   {sql: writes, usual: inBlock, change: overload, messages: "P - BEGIN | B | E | B s 1 | E | S | " + stored + " | Q COMMIT"},
		"and behind savepoints":          {sql: writes, change: overload, messages: `Q BEGIN | Q SAVEPOINT "a" | Q SAVEPOINT "b" | B s 1 | E | S | Q ROLLBACK TO a | Q COMMIT | Q SELECT count(*) FROM noted`},
		"a block keeps its modes":        {sql: writes, change: overload, messages: "P - BEGIN READ ONLY | B | E | S | B s@p 1 | E p | S | E | S | Q ROLLBACK"},
		"a first write that fails":       {sql: writes, usual: inBlock, messages: `Q BEGIN | Q SAVEPOINT "a" | B s 13 | E | S | Q SELECT 1 | Q ROLLBACK TO a | ` + drawn + " | Q COMMIT"},
		"a second write is not undone":   {sql: writes, change: overload, messages: "Q BEGIN | Q INSERT INTO keyless SELECT 1 | B s 1 | E | S | " + stored + " | Q COMMIT | Q TABLE keyless"},
		"nor a pipelined one":            {sql: writes, change: overload, messages: "P - BEGIN | B | E | P - INSERT INTO keyless SELECT 1 | B | E | B s 1 | E | S | Q COMMIT | Q TABLE keyless"},
		"a change behind local settings": {sql: writes, usual: "Q BEGIN | Q SELECT set_config('lock_timeout', '5s', true) | B s 1 | E | S | Q COMMIT", change: overload, messages: "Q BEGIN | P - SELECT set_config('lock_timeout', $1, true) | B - 5s | E | S | Q SET LOCAL extra_float_digits = 2 | B s 1 | E | S | Q SHOW lock_timeout | " + stored + " | Q COMMIT | Q SHOW lock_timeout"},
		"a setting that was only bound":  {sql: writes, change: overload, messages: "Q BEGIN | P - SELECT set_config('lock_timeout', $1, true) | B - 5s | S | B s 1 | E | S | Q SHOW lock_timeout | Q COMMIT"},
		"a setting that was computed":    {sql: writes, change: overload, messages: "Q BEGIN | Q SELECT set_config('lock_timeout', (nextval('noted_id_seq') * 0 + 9000)::text, true) | B s 1 | E | S | " + drawn + " | Q COMMIT"},
		"a lock precedes the snapshot":   {sql: reads, messages: "P - BEGIN | B | E | B s 1 | E | P - COMMIT | B | E | P - BEGIN | B | E | S | Q LOCK keyless | Q SET TRANSACTION ISOLATION LEVEL SERIALIZABLE | Q SELECT reads(1)"},
		"a change under a Query":         {sql: writes, usual: asQuery, change: overload, messages: "Q SELECT writes(g) FROM generate_series(2, 2) g | " + drawn},
		"a Query that fails":             {sql: writes, usual: asQuery, messages: "Q SELECT writes(g) FROM generate_series(12, 13) g | " + drawn + " | B | S"},
		"a change and a wide Query":      {sql: reads, usual: "Q SELECT reads(1)", change: overload, messages: "Q SELECT reads(1) || repeat('x', 500000) FROM generate_series(1, 3)"},
		"a write has no savepoint":       {sql: writes, messages: "Q BEGIN | B s 1 | E | S | Q SELECT xmin = pg_current_xact_id()::xid FROM noted ORDER BY id DESC LIMIT 1"},
		"a snapshot that is kept":        {sql: reads, change: overload, messages: "Q SET default_transaction_isolation = serializable | " + inBlock},
		"modes behind a query":           {sql: reads, messages: "P - SELECT 2 | B | E | P - COMMIT | B | E | P - BEGIN | B | E | S | Q SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT reads(1)"},
		"a query ends a failure":         {sql: reads, change: overload, messages: "Q BEGIN | P - SELECT 1 / 0 | B | E | S | Q ROLLBACK; SELECT reads(1)"},
		"a role that was undone":         {sql: "SELECT peek() + $1", usual: asApp, messages: "Q BEGIN | P - SELECT set_config('role', 'other', true) | B | E | S | Q SAVEPOINT a | Q SET LOCAL ROLE app | Q ROLLBACK TO a | B s 1 | E | S"},
		"a role that was not taken":      {sql: "SELECT peek() + $1", usual: asApp, messages: "Q BEGIN | P - SELECT set_config('role', 'other', true) | B | E | S | Q SELECT set_config('role', 'app', true) WHERE false | B s 1 | E | S"},
		"a role that may not look":       {sql: reads, usual: inBlock, change: "REVOKE SELECT ON pg_cast FROM PUBLIC", messages: inBlock},
	}
	inline := strings.NewReplacer("reads(g)", "sqrt(1 / (g - 13) + 1) || pg_sleep(g / 1000)::text", "reads(1)", "sqrt(1)",
		writes, "INSERT INTO noted (n) SELECT g FROM generate_series($1::int - 2, $1) g RETURNING sqrt(n)").Replace
	for name, p := range maps.Clone(plays) {
		if p.sql == writes && p.usual == "" { // a write is guarded only in a block
			p.usual = inBlock
		}
		if p.usual == "" || p.usual != asApp && strings.Contains(p.usual, "B s") {
			if p.sql != secret {
				name += " without functions"
			}
			p.sql, p.messages, p.guards = inline(p.sql), inline(p.messages), 2
			plays[name] = p
		}
	}
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := script{undisturbed: true}.server(t, install)
		for name, play := range plays {
			t.Run(name, func(t *testing.T) {
				s := quietStage(t, pg)
				admin := func(sql string) {
					s.direct.As("postgres", "").Exec(t, sql)
					s.behind.As("postgres", "").Exec(t, sql)
				}
				admin(sharedSchema)
				a, b, next := s.connect(t, asIs), s.connect(t, asIs), s.connect(t, asIs)
				both := func(p pair, messages string) {
					step := parseMessages(t, messages)
					s.same(t, messages, p.direct.Do(step), p.proxied.Do(step))
				}
				for _, p := range []pair{next, a, b} {
					both(p, "P s "+play.sql+" | S")
				}
				if play.usual == "" {
					play.usual = "B s 1 | E | S"
				}
				harness.Eventually(t, "steady turns", func() bool {
					guarded, sweeps := s.shared(t, "guarded"), s.probes(t, "tripped")
					for _, p := range []pair{a, b} {
						both(p, play.usual+" | Q ;") // the last is answered once the backend is free
					}
					return s.shared(t, "guarded") == guarded+play.guards && s.probes(t, "tripped") == sweeps
				})
				if play.change != "" {
					admin(play.change)
				}
				if play.change == overload && play.guards > 0 { // a direct session would keep the plan of its Parse. The node gets no such help
					s.direct.As("postgres", "").Exec(t, "CREATE SCHEMA passing")
				}
				if both(next, play.messages); play.beside != "" {
					both(b, play.beside)
				}
				if play.guards == 0 && s.shared(t, "undone") > 0 {
					t.Error("a call was sent again")
				}
			})
		}
	})
}

// Each new client of a gateway once cost a login, and each request a reset.
func TestGatewayNeedsNoLoginAndNoReset(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		s.behind.Exec(t, `CREATE TABLE owned AS SELECT g AS tenant FROM generate_series(0, 99) g; ALTER TABLE owned ENABLE ROW LEVEL SECURITY;
			CREATE POLICY own ON owned USING (tenant = current_setting('request.tenant')::int)`)
		const prepares, takes = "P claim SELECT set_config('role', 'other', true), set_config('request.tenant', $1, true) | Ds claim | S", "Q SET LOCAL ROLE other"
		serve := func(c *harness.Client, tenant int, preamble string) {
			c.Do(parseMessages(t, fmt.Sprintf("Q BEGIN | %s | B claim %d | E | S", preamble, tenant)))
			if got := c.Do(parseMessages(t, "B read | E | S")); fmt.Sprint(got.Rows()) != fmt.Sprintf("[%d]", tenant) {
				t.Fatalf("tenant %d got %v", tenant, got)
			}
			c.Do(harness.Query("COMMIT"), harness.Query(";"))
		}
		opened := func() int { return s.gauge(t, "pgcarpool_backend_dials_total", `outcome="opened"`) }
		var clients []*harness.Client
		var before int
		for i := range 20 {
			if i == 2 {
				before = opened()
			}
			c := s.proxied.Dial(t)
			c.Do(parseMessages(t, "P read SELECT sum(abs(tenant)) FROM owned | S"))
			serve(c, i, []string{prepares, takes + " | " + prepares}[i%2])
			clients = append(clients, c)
		}
		if logins := opened() - before; logins > 4 {
			t.Errorf("18 new clients took %d logins", logins)
		}
		harness.Eventually(t, "a round with no probe, on shared plans", func() bool {
			probes, guarded := s.gauge(t, "pgcarpool_session_probes_total"), s.shared(t, "guarded")
			for i, c := range clients {
				serve(c, 50+i, takes)
			}
			return s.gauge(t, "pgcarpool_session_probes_total") == probes && s.shared(t, "guarded") > guarded+len(clients)/2
		})
	})
}

// Such a block leaves the gateway's backend, and the server must still be the one that answers for it.
func TestFirstBlockThatFailsBesideAGateway(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		gateway := s.proxied.Dial(t)
		for _, next := range []string{"E | S", "P - SELECT 1 | S", "P - SELEKT | S", "Q SELECT 1", "Q ROLLBACK; SELECT current_setting('request.tenant', true)"} {
			for _, sql := range []string{"BEGIN", "SELECT set_config('request.tenant', '1', true)", "COMMIT", ";"} {
				gateway.MustQuery(t, sql)
			}
			direct, proxied := s.behind.Dial(t), s.proxied.Dial(t)
			for _, messages := range []string{"Q BEGIN", "P bad SELECT missing | S", next, "Q ROLLBACK"} {
				harness.Compare(t, direct, proxied, parseMessages(t, messages))
			}
		}
	})
}

// One gateway makes a name that the other must never find. All their clients start at once.
func TestTwoGatewaysShareBackendsFromAColdStart(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		const clients, rounds = 60, 20
		s := quietStage(t, script{undisturbed: true}.server(t, install), "--max-backends=12")
		var all sync.WaitGroup
		start := make(chan struct{})
		for i := range clients {
			claim, want := "SELECT set_config('request.tenant', $1, true)", fmt.Sprintf("[%d none]", i)
			if i%3 > 0 {
				claim, want = claim+", set_config('request.path', 'some', true)", fmt.Sprintf("[%d some]", i)
			}
			c, prepare := s.proxied.Dial(t), parseMessages(t, "Q BEGIN | P claim "+claim+" | Ds claim | S")
			serve := parseMessages(t, fmt.Sprintf("B claim %d | E | S", i))
			all.Go(func() {
				<-start
				c.Do(prepare)
				for range rounds {
					c.Do(serve)
					got := c.Query("SELECT current_setting('request.tenant') || ' ' || coalesce(current_setting('request.path', true), 'none')")
					if c.Do(harness.Query("COMMIT"), harness.Query("BEGIN")); fmt.Sprint(got.Rows()) != want {
						t.Errorf("got %v, want %s", got, want)
					}
				}
				c.Query("COMMIT")
			})
		}
		close(start)
		all.Wait()
		if logins := s.gauge(t, "pgcarpool_backend_dials_total", `outcome="opened"`); logins >= clients {
			t.Errorf("%d clients took %d logins", clients, logins)
		} else {
			t.Log(logins, "logins")
		}
	})
}

func TestNewClientBesideAGatewayIsAnsweredAsDirectly(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		gateway := s.proxied.Dial(t)
		const reads = "P - SELECT current_setting('request.tenant', true) IS NULL | B | E | S"
		for _, requests := range [][]string{
			{"Cs none | " + reads},
			{"B none | S", "P - SELECT 1 | S"},
			{"P bad SELECT none | S", "P - SELECT 1 | S", "P - SELEKT | S", "Q SELECT 1", "Q ROLLBACK AND CHAIN", reads},
		} {
			for range 3 {
				gateway.Do(harness.Query("BEGIN"), harness.Query("SELECT set_config('request.tenant', '1', true)"), harness.Query("COMMIT"))
			}
			direct, proxied := s.direct.Dial(t), s.proxied.Dial(t)
			for _, request := range append(append([]string{"Q BEGIN"}, requests...), "Q ROLLBACK") {
				step := parseMessages(t, request)
				if got, want := proxied.Do(step), direct.Do(step); fmt.Sprint(got) != fmt.Sprint(want) {
					t.Fatalf("%s: got\n%v\nwant\n%v", request, got, want)
				}
			}
		}
	})
}
