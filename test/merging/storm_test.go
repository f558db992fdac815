package merging

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

var stormRows = flag.Int("storm", 15_000, "how many rows TestEverythingAtOnce sends")

const stormSchema = `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(0, 49);
	CREATE TABLE a (id bigserial, token int, p int REFERENCES parent, v int CHECK (100 / v > 0), at timestamptz DEFAULT now());
	CREATE TABLE b (id bigserial, token int, p int REFERENCES parent, v int UNIQUE, at timestamptz DEFAULT now()); INSERT INTO b (v) VALUES (0);
	CREATE TABLE c (id bigserial, token int, p int REFERENCES parent DEFERRABLE INITIALLY DEFERRED, v int, at timestamptz DEFAULT now(), word timestamptz);
	CREATE TABLE lists (k int PRIMARY KEY, tokens int[]); INSERT INTO lists SELECT generate_series(0, 49), '{}'`

// stormRow returns the nth row of the storm, and the SQLSTATE that it is due.
func stormRow(n int) (_ harness.Step, code string) {
	random := rand.New(rand.NewPCG(uint64(n), 0))
	p, v, form := random.IntN(50), 1, random.IntN(6)
	if form == 2 {
		v = n
	}
	switch bad := random.IntN(150); {
	case form == 5:
		return harness.Extended(`INSERT INTO lists VALUES ($1, NULL) ON CONFLICT (k) DO UPDATE SET tokens = lists.tokens || $2::int
			RETURNING k || ':' || cardinality(tokens)`, int4(p), int4(n)), ""
	case bad == 0:
		p, code = 50, "23503"
	case bad == 1 && form <= 2:
		v, code = 0, []string{"22012", "22012", "23505"}[form]
	case bad == 2 && form == 3:
		return harness.Extended("INSERT INTO c (token, p, word) VALUES ($1, $2, $3) RETURNING id", n, p, "now"), ""
	}
	if form == 4 {
		return harness.Query(fmt.Sprintf("INSERT INTO a (token, p, v) VALUES (%d, %d, 1) RETURNING id + 0", n, p)), code
	}
	return harness.Extended("INSERT INTO "+"aabc"[form:form+1]+" (token, p, v) VALUES ($1, $2, $3) RETURNING id", int4(n), int4(p), int4(v)), code
}

// upsets are what direct clients do meanwhile. Each may be chosen to end a deadlock.
var upsets = []string{
	"BEGIN; SELECT FROM parent WHERE id = %d FOR UPDATE; SELECT pg_sleep(random() / 4); COMMIT",
	"BEGIN; SELECT FROM lists WHERE k = %d FOR UPDATE; SELECT pg_sleep(random() / 4); COMMIT",
	"BEGIN; LOCK b IN SHARE MODE; SELECT pg_sleep(random() / 10), %d; COMMIT",
	"ALTER TABLE a ALTER v SET DEFAULT %d; SELECT pg_sleep(0.1)",
	"ANALYZE c; SELECT pg_sleep(0.1), %d",
}

// Two nodes take rows of several forms and tables, some of them bad, amid locks, DDL, timeouts and cancels.
// Each row must be stored once or refused for a reason of its own, and no other transaction may fail.
func TestEverythingAtOnce(t *testing.T) {
	t.Parallel()
	harness.EachUndisturbed(t, func(t *testing.T, pg *harness.Postgres) {
		s := newStage(t, pg, []string{stormSchema}, "--max-backends", "24")
		nodes := []string{s.proxy.Addr, harness.StartProxy(t, s.direct.URL(), "--max-backends", "12").Addr}
		const cancelled, kinds = 3, 8 // each client's kind is its number modulo kinds
		limits := [kinds][2]string{1: {"statement_timeout", "120ms"}, 2: {"lock_timeout", "80ms"}, 4: {"TimeZone", "Asia/Kolkata"}}
		excuses := [kinds]string{1: "57014", 2: "55P03", cancelled: "57014"}
		c := &crowd{s: s}
		for i := range 160 {
			target := s.direct.Via(nodes[i/kinds%2])
			if limit := limits[i%kinds]; limit[0] != "" {
				target = target.With(limit[0], limit[1])
			}
			c.clients = append(c.clients, target.Dial(t))
		}

		var done atomic.Bool
		var running sync.WaitGroup
		others := s.crowd(s.direct, 3)
		var upset []exchange
		running.Go(func() {
			upset = others.sendWhile(func() bool { return !done.Load() }, func(n int) harness.Step {
				return harness.Query(fmt.Sprintf(upsets[rand.IntN(len(upsets))], n%50))
			})
		})
		running.Go(func() {
			for ; !done.Load(); time.Sleep(10 * time.Millisecond) {
				i := rand.IntN(len(c.clients)/kinds)*kinds + cancelled
				_ = c.clients[i].Cancel(nodes[i/kinds%2]) // one that is lost changes nothing
			}
		})
		made := c.send(*stormRows, func(n int) harness.Step { step, _ := stormRow(n); return step })
		done.Store(true)
		running.Wait()
		expectCodes(t, upset, nil)

		stored := map[string][]string{}
		for _, row := range s.direct.Rows(t, `SELECT token, id::text FROM a UNION ALL SELECT token, id::text FROM b UNION ALL SELECT token, id::text FROM c
			UNION ALL SELECT token, k || ':' || place FROM lists, unnest(tokens) WITH ORDINALITY u(token, place)`) {
			token, id, _ := strings.Cut(row, "|")
			stored[token] = append(stored[token], id)
		}
		codes := map[string]int{}
		for _, e := range made {
			_, due := stormRow(e.n)
			got, ids := e.replies.Code(), stored[fmt.Sprint(e.n)]
			codes[got]++
			fair := got == due || got != "" && got == excuses[e.client%kinds]
			if e.replies.Broken() || !fair || got == "" && !slices.Equal(ids, e.replies.Rows()) || got != "" && ids != nil {
				t.Fatalf("row %d of client %d is due %q and is stored as %v, but got:\n%v", e.n, e.client, due, ids, e.replies)
			}
		}
		m := s.metrics()
		t.Logf("clients got %v; the first node merged %d rows and replayed %d", codes, m.Inserts("merged"), m.Inserts("replayed"))
		if m.Inserts("merged") == 0 || m.Parked() != 0 || codes["57014"] == 0 {
			t.Errorf("want merged rows, cancels, and none left parked; %d are", m.Parked())
		}
	})
}
