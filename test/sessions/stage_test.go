package sessions

import (
	_ "embed"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

//go:embed testdata/schema.sql
var schema string

// fewBackends leaves seven backends for sessions, of which four may be pinned.
var fewBackends = []string{"--max-backends", "10"}

var rolesOnce sync.Map // *harness.Postgres to *sync.Once

// createRoles makes the role that clients log in as, and one that it may become.
func createRoles(t *testing.T, pg *harness.Postgres) {
	once, _ := rolesOnce.LoadOrStore(pg, new(sync.Once))
	once.(*sync.Once).Do(func() { pg.Admin().Exec(t, "CREATE ROLE other", "CREATE ROLE app LOGIN IN ROLE other") })
}

// stage is twin databases, one of them behind a proxy.
type stage struct {
	proxy   *harness.Proxy
	direct  harness.Target // the first twin
	proxied harness.Target // the second, through the proxy
	behind  harness.Target // the second, directly
	crowd   *crowd         // nil on a quiet stage
	lastOID int            // of the objects that the twins share
}

// stageMaker sets up a stage whose proxy has these arguments.
type stageMaker func(t *testing.T, pg *harness.Postgres, args ...string) *stage

// quietStage starts a proxy that has no other clients.
func quietStage(t *testing.T, pg *harness.Postgres, args ...string) *stage {
	return stageWith(t, pg, schema, args...)
}

// stageWith is quietStage for another schema.
func stageWith(t *testing.T, pg *harness.Postgres, schema string, args ...string) *stage {
	createRoles(t, pg)
	first, second := pg.NewTwins(t, schema, "CREATE TABLE last_made ()")
	s := &stage{proxy: harness.StartProxy(t, pg.URL, args...), direct: first.As("app", ""), behind: second.As("app", "")}
	s.proxied = s.behind.Via(s.proxy.Addr)
	var err error
	s.lastOID, err = strconv.Atoi(first.Value(t, "SELECT 'last_made'::regclass::oid"))
	harness.Must(t, err)
	return s
}

// busyStage starts a proxy with few backends and a crowd that competes for them.
func busyStage(t *testing.T, pg *harness.Postgres, args ...string) *stage {
	s := quietStage(t, pg, append(args, fewBackends...)...)
	s.crowd = startCrowd(t, s)
	return s
}

func eachBusyStage(t *testing.T, test func(t *testing.T, s *stage)) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) { test(t, busyStage(t, pg)) })
}

func (s *stage) gauge(t *testing.T, name string, labels ...string) int {
	return int(s.proxy.Metrics(t).Sum(name, labels...))
}

// awaitPins waits until exactly n backends are pinned.
func (s *stage) awaitPins(t *testing.T, n int) {
	t.Helper()
	harness.Eventually(t, strconv.Itoa(n)+" pinned backends", func() bool { return s.gauge(t, "pgcarpool_backends_pinned") == n })
}

// awaitRunning waits until n statements that hold text sleep or wait for a lock, in the twin that db leads to.
// A cancel that came any earlier could be lost between two messages, or hit an earlier command of the query.
func awaitRunning(t *testing.T, db harness.Target, text string, n int) {
	t.Helper()
	watcher := db.Dial(t)
	defer watcher.Close()
	harness.Eventually(t, text+" to be running "+strconv.Itoa(n)+" times", func() bool {
		return watcher.MustQuery(t, `SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()
			AND wait_event_type IN ('Timeout', 'Lock') AND pid <> pg_backend_pid() AND query LIKE '%`+text+`%'`)[0] == strconv.Itoa(n)
	})
}

// pair is one client's two connections.
type pair struct{ direct, proxied *harness.Client }

// connect logs in to both twins, with the changes that login makes, and compares the parameters reported.
func (s *stage) connect(t *testing.T, login func(harness.Target) harness.Target) pair {
	t.Helper()
	p := pair{login(s.direct).Dial(t), login(s.proxied).Dial(t)}
	if diff := cmp.Diff(p.direct.Params, p.proxied.Params); diff != "" {
		t.Fatalf("parameters at login differ (-direct +proxied):\n%s", diff)
	}
	return p
}

func asIs(db harness.Target) harness.Target { return db }

var (
	oidPattern = regexp.MustCompile(`OID=\d+`)
	// Twins differ in the numbers of temporary schemas, transactions and databases, and in where a row lies, and two builds of one server
	// in their source lines.
	incidental = regexp.MustCompile(`pg_temp_\d+|on transaction \d+|of database \d+|tuple \(\d+,\d+\)| File="\w+\.[cly]"| Line=\d+`)
)

// comparable blanks what differs between two direct connections, too.
func (s *stage) comparable(replies harness.Transcript) harness.Transcript {
	var lines harness.Transcript
	for _, line := range replies {
		lines = append(lines, oidPattern.ReplaceAllStringFunc(incidental.ReplaceAllString(line, ""), func(field string) string {
			if oid, _ := strconv.Atoi(field[len("OID="):]); oid > s.lastOID {
				return "OID=new"
			}
			return field
		}))
	}
	// The order in which changed parameters are reported is unspecified.
	for i := range lines {
		end := i
		for end < len(lines) && strings.HasPrefix(lines[end], "ParameterStatus ") {
			end++
		}
		slices.Sort(lines[i:end])
	}
	return lines
}

// same fails the test unless both sides gave the same replies.
func (s *stage) same(t *testing.T, what any, direct, proxied harness.Transcript) {
	t.Helper()
	if direct.Broken() {
		t.Fatalf("%v: the direct connection broke:\n%v", what, direct)
	}
	if want, got := s.comparable(direct), s.comparable(proxied); !cmp.Equal(want, got) {
		t.Errorf("%v: replies differ\ndirect:\n%.2000v\nproxied:\n%.2000v", what, want, got)
	}
	if proxied.Broken() {
		t.FailNow()
	}
}
