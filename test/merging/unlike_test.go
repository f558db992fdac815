package merging

import (
	_ "embed"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

var unlikeSeeds = flag.Uint64("unlike", 4, "how many seeds TestUnlikeClientsGetWhatTheyWouldAlone uses")

//go:embed testdata/unlike.schema
var unlikeSchema string

// Roles belong to the whole server, so twins have the same defaults.
const unlikeRoles = `
CREATE ROLE unlike_staff; CREATE ROLE unlike_clerk;
CREATE ROLE unlike_ann LOGIN IN ROLE unlike_staff, unlike_clerk;
CREATE ROLE unlike_bob LOGIN IN ROLE unlike_staff;
CREATE ROLE unlike_cy LOGIN IN ROLE unlike_clerk;
ALTER ROLE unlike_ann SET search_path = north;
ALTER ROLE unlike_bob SET TimeZone = 'Asia/Tokyo'; ALTER ROLE unlike_bob SET DateStyle = 'SQL, DMY'; ALTER ROLE unlike_bob SET app.tenant = 'bobs';
ALTER ROLE unlike_cy SET search_path = south; ALTER ROLE unlike_cy SET IntervalStyle = iso_8601`

var (
	unlikeLogins  = []string{"unlike_ann", "unlike_bob", "unlike_cy"}
	unlikeTenants = []string{"north", "south", "unlike_bob"} // the last is first on its role's default path
	unlikeTables  = []string{
		"plain", "wall", "defaulted", "indexed", "days", "computed", "checked", "deferred", "texts", "generated", "stamped", "secured", "spans", "asking", "followed", "parted",
	}
	unlikeSettings = map[string][]string{
		"TimeZone":           {"UTC", "America/New_York", "Asia/Kolkata", "Pacific/Auckland"},
		"search_path":        {"north", "south", "unlike_bob", "south,north"},
		"DateStyle":          {"ISO,MDY", "ISO,DMY", "German", "SQL"},
		"IntervalStyle":      {"postgres", "sql_standard"},
		"extra_float_digits": {"-3", "3"},
		"bytea_output":       {"escape"},
		"app.tenant":         {"one", "two", "barred"},
	}
	unlikeNames = slices.Sorted(maps.Keys(unlikeSettings))
)

// Clients differ in their zones, styles, paths and roles, change those in every way, and share few backends. Each has a twin with a direct
// connection to an equal database. No client's rows concern another, so both must get the same replies and leave the same rows.
func TestUnlikeClientsGetWhatTheyWouldAlone(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		if pg.Admin().Value(t, "SELECT to_regrole('unlike_staff') IS NULL") == "t" {
			pg.Admin().Exec(t, unlikeRoles)
		}
		for seed := *firstSeed; seed < *firstSeed+*unlikeSeeds; seed++ {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				t.Parallel()
				runUnlike(t, pg, seed)
			})
		}
	})
}

func runUnlike(t *testing.T, pg *harness.Postgres, seed uint64) {
	const clients, rounds, tables = 10, 24, 4
	common, each, _ := strings.Cut(unlikeSchema, "----")
	setup := []string{common}
	for _, tenant := range unlikeTenants {
		setup = append(setup, strings.ReplaceAll(each, "@", tenant))
	}
	direct, twin := pg.NewTwins(t, setup...)
	// A node with fewer backends replaces them all the time, which is dear.
	s := bareStage(t, twin, append([]string{fmt.Sprint("--max-backends=", 24-12*(seed%4/3))}, harness.OutwaitLocks...)...)
	s.watcher = twin.Dial(t)
	random := rand.New(rand.NewPCG(seed, 0))
	all := make([]*unlikeClient, clients)
	for n := range rounds {
		// All use one table, so that their rows meet. Four seeds in a row cover the tables.
		table := unlikeTables[(int(seed%1000)*tables+n*tables/rounds)%len(unlikeTables)]
		volley := n%3 == 2
		scripts := make([][]harness.Step, clients)
		for who := range all {
			if all[who] == nil || random.IntN(40) == 0 {
				all[who].close()
				all[who] = newUnlikeClient(t, random, who, direct, s.proxied())
			}
			if volley {
				scripts[who] = all[who].insert(table, n)
			} else {
				scripts[who] = all[who].draw(table, n)
			}
		}
		got := playUnlike(s, all, scripts, volley)
		for who, c := range all {
			c.story = append(c.story, fmt.Sprint(scripts[who]))
			if want := sortReports(c.direct.Do(scripts[who]...)); !slices.Equal(sortReports(got[who]), want) || want.Broken() {
				t.Fatalf("repeat with -seed %d -unlike 1. In round %d, client %d got\n%v\nand directly\n%v\nafter\n%s", seed, n, who, got[who], want, indent(c.story))
			}
		}
	}

	parts := []string{"SELECT 'witnessed ' || to_jsonb(r)::text FROM witnessed r"}
	for _, tenant := range unlikeTenants {
		for _, table := range unlikeTables {
			parts = append(parts, fmt.Sprintf("SELECT '%s.%s ' || (to_jsonb(r) - 'id')::text FROM %[1]s.%[2]s r", tenant, table))
		}
	}
	everything := strings.Join(parts, " UNION ALL ") + " ORDER BY 1"
	got, want := twin.Rows(t, everything), direct.Rows(t, everything)
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || got[i] != want[i] {
			t.Fatalf("repeat with -seed %d -unlike 1. The rows differ at %q, where directly there is %q", seed, got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
		}
	}
	counted := s.metrics()
	t.Logf("%d rows; %d merged in %d flushes; %v lent leases", len(want), counted.Inserts("merged"), counted.Flushes("committed"), counted.Sum("pgcarpool_session_lent_leases_total"))
	if len(want) < clients*rounds/6 || counted.Inserts("merged") < len(want)/16 {
		t.Error("too little was stored or merged for the run to prove much")
	}
}

// playUnlike runs the scripts side by side. In a volley their last steps wait in the node until all are there.
func playUnlike(s *stage, all []*unlikeClient, scripts [][]harness.Step, volley bool) []harness.Transcript {
	r := &round{}
	r.replies = make([]harness.Transcript, len(all))
	var running sync.WaitGroup
	for who, steps := range scripts {
		if last := len(steps) - 1; volley {
			r.clients, r.inserts, steps = append(r.clients, all[who].proxied), append(r.inserts, insert{step: steps[last]}), steps[:last]
		}
		running.Go(func() {
			for _, step := range steps {
				r.replies[who] = append(r.replies[who], all[who].proxied.Do(step)...)
			}
		})
	}
	if running.Wait(); volley {
		s.sendHeld(r, s.paused())
	}
	return r.replies
}

// sortReports sorts each run of ParameterStatus messages, whose order means nothing.
func sortReports(replies harness.Transcript) harness.Transcript {
	from := 0
	for i, line := range replies {
		if !strings.HasPrefix(line, "ParameterStatus") {
			slices.Sort(replies[from:i])
			from = i + 1
		}
	}
	return replies
}

// unlikeClient is one client and its twin.
type unlikeClient struct {
	*rand.Rand
	who             int
	direct, proxied *harness.Client
	prepared        map[string]string // names, by SQL
	story           []string
}

func newUnlikeClient(t *testing.T, random *rand.Rand, who int, direct, proxied harness.Target) *unlikeClient {
	c := &unlikeClient{Rand: random, who: who, prepared: map[string]string{}}
	role, params := c.oneOf(unlikeLogins...), map[string]string{}
	if c.isOrdinary() {
		role = unlikeLogins[0]
	}
	for range c.IntN(4) {
		if name, value := c.setting(); c.IntN(3) == 0 {
			params["options"] += "-c " + name + "=" + value + " "
		} else {
			params[name] = value
		}
	}
	if role == "unlike_ann" && c.IntN(8) == 0 {
		params["role"] = "unlike_clerk"
	}
	dial := func(target harness.Target) *harness.Client {
		for name, value := range params {
			target = target.With(name, value)
		}
		return target.As(role, "").Dial(t)
	}
	c.direct, c.proxied, c.story = dial(direct), dial(proxied), []string{fmt.Sprint("login as ", role, " with ", params)}
	for _, name := range []string{"TimeZone", "DateStyle", "IntervalStyle", "search_path", "session_authorization", "is_superuser"} {
		if got, want := c.proxied.Params[name], c.direct.Params[name]; got != want {
			t.Fatalf("a %s was told that %s is %q, and directly %q", c.story[0], name, got, want)
		}
	}
	return c
}

func (c *unlikeClient) close() {
	if c != nil {
		c.direct.Close()
		c.proxied.Close()
	}
}

func (c *unlikeClient) oneOf(choices ...string) string { return choices[c.IntN(len(choices))] }

// isOrdinary holds for the clients that have one role, and differ only in their zones and paths. Their rows are the likeliest to share a flush.
func (c *unlikeClient) isOrdinary() bool { return c.who < 6 }

func (c *unlikeClient) setting() (name, value string) {
	if name = c.oneOf(unlikeNames...); c.isOrdinary() {
		name = c.oneOf("TimeZone", "TimeZone", "search_path")
	}
	return name, c.oneOf(unlikeSettings[name]...)
}

// draw returns what the client sends in one round. It leaves no transaction open.
func (c *unlikeClient) draw(table string, n int) []harness.Step {
	switch dice := c.IntN(100); {
	case dice < 40:
		return c.insert(table, n)
	case dice < 60:
		return []harness.Step{c.send(c.change("")), c.read(table)}[:1+c.IntN(2)]
	case dice < 74:
		return []harness.Step{c.read(table)}
	case dice < 78:
		clear(c.prepared)
		return []harness.Step{c.send("DISCARD ALL")}
	case dice < 83: // an implicit transaction
		return []harness.Step{harness.Query(c.change("") + "; " + c.literalInsert(table, n) + "; SELECT public.circumstances()")}
	}
	steps := []harness.Step{c.send("BEGIN")}
	for range 2 + c.IntN(3) {
		switch c.IntN(6) {
		case 0, 1:
			steps = append(steps, c.send(c.change(c.oneOf("LOCAL", "LOCAL", ""))))
		case 2:
			steps = append(steps, c.send("SAVEPOINT s"), c.send(c.change("")), c.send(c.oneOf("ROLLBACK TO s", "RELEASE s")))
		case 3:
			steps = append(steps, c.read(table))
		default:
			steps = append(steps, c.send(c.literalInsert(c.oneOf(table, table, "deferred"), n)))
		}
	}
	return append(steps, c.send(c.oneOf("COMMIT", "COMMIT", "ROLLBACK")))
}

func (c *unlikeClient) send(sql string) harness.Step {
	if c.IntN(2) == 0 {
		return harness.Extended(sql)
	}
	return harness.Query(sql)
}

// change returns a statement that sets or resets something. scope is LOCAL or empty.
func (c *unlikeClient) change(scope string) string {
	name, value := c.setting()
	set := fmt.Sprintf("SET %s %s = '%s'", scope, name, strings.ReplaceAll(value, ",", "', '"))
	return c.oneOf(set, set, set, set,
		fmt.Sprintf("SELECT set_config('%s', '%s', %t)", name, value, scope != ""),
		fmt.Sprintf("SELECT set_config('%s', NULL, %t)", name, scope != ""),
		fmt.Sprintf("SET %s %s TO DEFAULT", scope, name), fmt.Sprintf("SET %s TIME ZONE LOCAL", scope),
		"RESET "+name, "RESET ALL", "SELECT public.forget()",
		fmt.Sprintf("SET %s ROLE %s", scope, c.oneOf("unlike_staff", "unlike_clerk", "NONE")), "RESET ROLE")
}

func (c *unlikeClient) read(table string) harness.Step {
	name, _ := c.setting()
	return c.send(c.oneOf("SELECT public.circumstances()", "SELECT public.in_lima(), public.as_owner(), public.circumstances()", "SHOW "+name,
		fmt.Sprintf("SELECT n, at, note FROM %s WHERE who = %d ORDER BY 1, 2, 3", table, c.who)))
}

// moment is one of few, so that a client's keys meet. Its day and month can be mistaken for each other.
func (c *unlikeClient) moment() time.Time {
	return time.Date(2024, 3, 1+c.IntN(3), c.IntN(24), 30, 0, 0, time.UTC)
}

func (c *unlikeClient) spelt() string {
	const local = "2006-01-02 15:04:05"
	return c.moment().Format(c.oneOf(local, local, local+"-07", time.RFC3339, "02/01/2006 15:04"))
}

func (c *unlikeClient) insertOf(table, values string) string {
	if c.IntN(6) == 0 {
		table = "north." + table
	}
	// A client keeps to its spelling, as applications do, so that forms are few.
	tail := []string{"", "", " RETURNING n", " RETURNING at, note", " ON CONFLICT DO NOTHING"}[c.who%5]
	return "INSERT INTO " + table + " (who, n, at) VALUES (" + values + ")" + tail
}

func (c *unlikeClient) literalInsert(table string, n int) string {
	return c.insertOf(table, fmt.Sprintf("%d, %d, '%s'", c.who, n, c.spelt()))
}

func (c *unlikeClient) insert(table string, n int) []harness.Step {
	var at any = c.spelt()
	switch c.IntN(4) {
	case 0:
		return []harness.Step{harness.Query(c.literalInsert(table, n))}
	case 1: // the column's type is inferred
		return []harness.Step{harness.Extended(c.insertOf(table, "$1, $2, $3"), c.who, n, at)}
	case 2:
		at = binary.BigEndian.AppendUint64(nil, uint64(c.moment().Sub(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)).Microseconds()))
	}
	const int4, timestamptz = 23, 1184
	sql := c.insertOf(table, "$1, $2, $3")
	var steps []harness.Step
	if c.prepared[sql] == "" { // if this fails, so do its uses
		c.prepared[sql] = fmt.Sprint("s", len(c.prepared))
		steps = append(steps, harness.Step{harness.Parse(c.prepared[sql], sql, int4, int4, timestamptz), harness.Sync()})
	}
	return append(steps, harness.Step{harness.Bind(c.prepared[sql], c.who, n, at), harness.Execute(0), harness.Sync()})
}
