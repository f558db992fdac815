package access

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const killApp = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'"

func TestLoginSeesEveryEarlierChangeOfItsDefaults(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		app := s.app.Via(harness.StartProxy(t, s.URL, "--login-cache", "1h").Addr)
		for i, whose := range []string{"ROLE ALL", "DATABASE postgres", "ROLE app", "ROLE app IN DATABASE postgres", "ROLE app IN DATABASE postgres"} {
			zone := fmt.Sprint("Etc/GMT-", i+1)
			s.exec(t, fmt.Sprintf("ALTER %s SET TimeZone = '%s'", whose, zone))
			c := app.Dial(t)
			expect(t, "told after ALTER "+whose, c.Params["TimeZone"], zone)
			expect(t, "in effect after ALTER "+whose, value(c, "SELECT current_setting('TimeZone')"), zone)
		}
	})
}

func TestRoleThatIsCreatedAgainIsAnotherAtOnce(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		app := s.app.Via(harness.StartProxy(t, s.URL, "--login-cache", "1h").Addr)
		old := app.Dial(t)
		expect(t, "before", value(old, insert), "app")
		s.exec(t, "DROP ROLE app; CREATE ROLE app SUPERUSER LOGIN PASSWORD 'second'")
		expectLogin(t, "the old password", app, "28P01")
		const super = "SELECT rolsuper FROM pg_roles WHERE rolname = current_user"
		successor := app.As("app", "second").Dial(t)
		expect(t, "the successor", value(successor, super), "t")
		expect(t, "its insert", value(successor, insert), "app")
		expect(t, "the old client is cut off", old.Query(super).Broken(), true)

		s.exec(t, "DROP ROLE app; CREATE ROLE app LOGIN PASSWORD 'second'")
		expect(t, "one with the same password", value(app.As("app", "second").Dial(t), super), "f")
	})
}

// Each change leaves a pair of clients behind, which must go on agreeing, also on backends that are opened later.
func TestConnectedClientKeepsTheDefaultsOfItsLogin(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE ROLE other; GRANT other TO app")
		for _, schema := range []string{"public", "a", "b"} {
			s.exec(t, fmt.Sprintf(`CREATE SCHEMA IF NOT EXISTS %[1]s; GRANT USAGE ON SCHEMA %[1]s TO PUBLIC;
				CREATE TABLE %[1]s.placed (place text DEFAULT '%[1]s', at timestamptz); GRANT ALL ON %[1]s.placed TO PUBLIC`, schema))
		}
		proxy := harness.StartProxy(t, s.URL)
		show := harness.Query("SELECT current_user, current_setting('search_path'), current_setting('work_mem'), nullif(current_setting('app.zone', true), '')")
		store := harness.Extended("INSERT INTO placed (at) VALUES ($1) RETURNING place, at", "2020-01-01 00:00")
		steps := []harness.Step{store, show, store, harness.Query("SET search_path = b"), harness.Query("RESET search_path"), show, store}

		var pairs [][2]*harness.Client
		for _, alter := range []string{
			"SELECT",
			"ALTER ROLE app SET search_path = a; ALTER DATABASE postgres SET work_mem = '7MB'",
			"ALTER ROLE app SET search_path = b, a; ALTER ROLE app SET TimeZone = 'Asia/Tokyo'; ALTER ROLE app SET app.zone = 'east'",
			"ALTER ROLE app SET role = other",
			"ALTER ROLE app RESET ALL",
		} {
			s.exec(t, alter)
			pairs = append(pairs, [2]*harness.Client{s.app.With("application_name", "direct").Dial(t), s.app.Via(proxy.Addr).Dial(t)})
			for range 2 {
				for _, pair := range pairs {
					harness.Compare(t, pair[0], pair[1], steps...)
				}
				s.exec(t, killApp+" AND application_name <> 'direct'")
			}
		}
		expect(t, "some were merged", proxy.Metrics(t).Inserts("merged") > 0, true)
	})
}

func TestBackendsWithOldDefaultsServeNoNewClientAndAreRetired(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
		const show = "SELECT current_setting('log_statement')" // which only a superuser may set
		old := app.Dial(t)
		expect(t, "before", value(old, show), "none")
		pids := s.admin.Value(t, "SELECT array_agg(pid) FROM pg_stat_activity WHERE usename = 'app'")
		s.exec(t, "ALTER ROLE app SET log_statement = ddl")
		later := app.Dial(t)
		for range 3 {
			expect(t, "the old client", value(old, show), "none")
			expect(t, "the new client", value(later, show), "ddl")
		}
		old.Close()
		harness.Eventually(t, "the old backends to go", func() bool {
			expect(t, "the new client", value(later, show), "ddl")
			return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE pid = ANY ('"+pids+"')") == "0"
		})
	})
}

// scramOffer returns the salt and the iteration count that a stranger is told for a role.
func scramOffer(t *testing.T, addr, user string) (salt, iterations string) {
	r := dialRaw(t, addr).startup(version30, "user", user, "database", "postgres")
	expect(t, "the request", r.next(), "AuthenticationSASL")
	r.frontend.Send(&pgproto3.SASLInitialResponse{AuthMechanism: "SCRAM-SHA-256", Data: []byte("n,,n=,r=nonce")})
	harness.Must(t, r.frontend.Flush())
	message, err := r.frontend.Receive()
	harness.Must(t, err)
	fields := strings.Split(string(message.(*pgproto3.AuthenticationSASLContinue).Data), ",")
	return fields[1], fields[2]
}

func TestAbsentRoleLooksLikeARealOneOnEveryNode(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		options, want := localpg.Options{Install: install, HBA: passwordRules}, "i=4096"
		if install.Major >= 16 {
			options.Settings, want = map[string]string{"scram_iterations": "5000"}, "i=5000"
		}
		s := newSite(t, options)
		one, other := harness.StartProxy(t, s.URL), harness.StartProxy(t, s.URL)
		for _, user := range []string{"app", "absent"} {
			salt, iterations := scramOffer(t, one.Addr, user)
			otherSalt, _ := scramOffer(t, other.Addr, user)
			expect(t, user+"'s iterations", iterations, want)
			expect(t, user+"'s salt on another node", otherSalt, salt)
		}
	})
}

// A token has expired, and the role has only the backends that it was left with, of whichever use.
func TestExpiredPasswordThrowsOutNoClient(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		link, upstream := startRelay(t, s)
		proxy := harness.StartProxy(t, upstream)
		s.exec(t, "CREATE ROLE quiet LOGIN PASSWORD 'pw'")
		clients := []*harness.Client{s.app.Via(proxy.Addr).Dial(t), s.app.As("quiet", "pw").Via(proxy.Addr).Dial(t)}
		users := []string{"app", "quiet"}
		expect(t, "before", value(clients[0], insert), "app")
		s.cutApp(t, link, proxy, s.admin.Value(t, appBackends+" AND application_name = 'pgcarpool flush' LIMIT 1"))
		s.exec(t, "ALTER ROLE app VALID UNTIL '2001-01-01'; ALTER ROLE quiet PASSWORD 'other'")
		for i, c := range clients {
			expect(t, "a first SELECT", value(c, "SELECT current_user, current_setting('application_name')"), users[i]+"|")
		}
		startCrowd(t, clients, work(t, func(i int) string { return users[i] })).advance(t, 10)
	})
}

// The default keeps changing while clients come and go, and backends are evicted and change their use.
func TestDefaultsHoldUnderChurn(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, `ALTER ROLE app SET work_mem = 100; CREATE TABLE seen (mem text DEFAULT current_setting('work_mem')); GRANT ALL ON seen TO app`)
		app := s.app.Via(harness.StartProxy(t, s.URL, "--max-backends", "8").Addr)
		var committed, begun atomic.Int64
		committed.Store(100)
		begun.Store(100)
		startCrowd(t, dialMany(t, s.admin, 1), func(_ int, c *harness.Client) bool {
			ok := !c.Query(fmt.Sprint("ALTER ROLE app SET work_mem = ", begun.Add(1))).Failed()
			committed.Add(1)
			return ok && !c.Query("SELECT pg_sleep(random() / 5)").Failed()
		})
		visitors := startCrowd(t, make([]*harness.Client, 8), func(int, *harness.Client) bool {
			least := committed.Load()
			conn, err := connect(app.URL())
			if err != nil {
				t.Error(err)
				return false
			}
			defer conn.Close(t.Context())
			most, first := begun.Load(), int64(0)
			for i := range 10 {
				sql := []string{"SELECT current_setting('work_mem')", "INSERT INTO seen DEFAULT VALUES RETURNING mem"}[i%2]
				result := conn.ExecParams(t.Context(), sql, nil, nil, nil, nil).Read()
				var mem int64
				if result.Err == nil {
					mem, _ = strconv.ParseInt(strings.TrimSuffix(string(result.Rows[0][0]), "kB"), 10, 64)
				}
				if first = cmp.Or(first, mem); mem != first || mem < least || mem > most {
					t.Errorf("logged in between %d and %d, first saw %d, and then %d (%v)", least, most, first, mem, result.Err)
					return false
				}
			}
			return true
		})
		visitors.advance(t, 12)
		visitors.stop()
	})
}
