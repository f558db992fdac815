package merging

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A small batch and a large one, which may be encoded in different ways.
var batchSizes = []int{6, 150}

// timedForm stores a row's time in one or more ways.
type timedForm struct {
	columns string // of t, after id and k
	insert  string
	times   string // expressions over t that must all be the row's one time
	setup   string
}

const timedTable = "CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY, k int UNIQUE, %s)"

var timedForms = map[string]timedForm{
	"a default": {columns: "a timestamptz DEFAULT now()", insert: "(k) VALUES ($1)", times: "a"},
	"defaults in every spelling": {
		columns: `a timestamptz DEFAULT CURRENT_TIMESTAMP, b timestamptz DEFAULT transaction_timestamp(), c timestamp DEFAULT LOCALTIMESTAMP,
			d timestamp DEFAULT (now() AT TIME ZONE 'UTC'), e timestamptz DEFAULT CURRENT_TIMESTAMP(6), f timestamp DEFAULT now(),
			g timestamptz DEFAULT now() + interval '1 hour', h numeric DEFAULT extract(epoch FROM now())`,
		insert: "(k) VALUES ($1) RETURNING id",
		times:  "a, b, c::timestamptz, d AT TIME ZONE 'UTC', e, f::timestamptz, g - interval '1 hour', 'epoch'::timestamptz + (h || ' s')::interval",
	},
	"values in every spelling": {
		columns: "a timestamptz, b timestamptz, c timestamp, d timestamp, e timestamptz DEFAULT now(), f time, g timetz, h jsonb",
		insert: `(k, a, b, c, d, e, f, g, h) VALUES ($1, pg_catalog.NOW(), current_timestamp, localtimestamp(6), timezone('utc', "now"()),
			DEFAULT, LOCALTIME, CURRENT_TIME, jsonb_build_object('at', now()))`,
		times: "a, b, c::timestamptz, d AT TIME ZONE 'UTC', e, (a::date + f)::timestamptz, a::date + g, (h->>'at')::timestamptz",
	},
	"the statement's time": {columns: "a timestamptz DEFAULT statement_timestamp()", insert: "(k) VALUES ($1)", times: "a"},
	"a domain's default":   {setup: "CREATE DOMAIN moment AS timestamptz DEFAULT now()", columns: "a moment", insert: "(k) VALUES ($1)", times: "a"},
	"a generated column": {
		columns: "a timestamp DEFAULT now(), b timestamp GENERATED ALWAYS AS (a + interval '1 s') STORED",
		insert:  "(k) VALUES ($1) RETURNING *", times: "a::timestamptz, (b - interval '1 s')::timestamptz",
	},
	"DO NOTHING": {columns: "a timestamptz DEFAULT now()", insert: "(k) VALUES ($1) ON CONFLICT DO NOTHING", times: "a"},
	"an upsert that inserts": {
		columns: "a timestamptz DEFAULT now(), b timestamptz",
		insert:  "(k, b) VALUES ($1, now()) ON CONFLICT (k) DO UPDATE SET b = now()", times: "a, b",
	},
}

func TestEachRowHasATimeOfItsOwn(t *testing.T) {
	eachNamed(t, timedForms, func(t *testing.T, form timedForm) {
		eachStage(t, []string{form.setup, fmt.Sprintf(timedTable, form.columns)}, func(t *testing.T, s *stage) {
			s.expectOwnTimes(numbered("INSERT INTO t "+form.insert), form.times)
		}, fewBackends...)
	})
}

func TestEachUpdateHasATimeOfItsOwn(t *testing.T) {
	eachNamed(t, map[string]string{
		"now()":          "(k) VALUES ($1) ON CONFLICT (k) DO UPDATE SET a = now(), b = CURRENT_TIMESTAMP",
		"DEFAULT":        "(k) VALUES ($1) ON CONFLICT (k) DO UPDATE SET a = DEFAULT, b = now()",
		"EXCLUDED":       "(k) VALUES ($1) ON CONFLICT (k) DO UPDATE SET a = excluded.a, b = now()",
		"in a CASE":      "(k) VALUES ($1) ON CONFLICT (k) DO UPDATE SET a = CASE WHEN t.a < now() THEN now() END, b = greatest(t.b, now())",
		"beside a value": "(k) VALUES ($1) ON CONFLICT (k) DO UPDATE SET a = now(), b = now() + 0 * $1 * interval '1 s' WHERE t.a < now()",
	}, func(t *testing.T, insert string) {
		schema := []string{fmt.Sprintf(timedTable, "a timestamptz DEFAULT now(), b timestamptz"),
			"INSERT INTO t (k, a) SELECT generate_series(1, 2000), '2000-01-01'"}
		eachStage(t, schema, func(t *testing.T, s *stage) {
			s.expectOwnTimes(numbered("INSERT INTO t "+insert), "a, b")
		}, fewBackends...)
	})
}

// expectOwnTimes checks batches of each size: rows share a commit but no time, and
// each has one time throughout, which lies between its client's send and its reply.
func (s *stage) expectOwnTimes(row rowMaker, times string) {
	t := s.t
	for _, size := range batchSizes {
		c := s.crowd(s.proxied(), size)
		c.warm(row)
		made := c.abreast(row)
		expectCodes(t, made, nil)
		batch := fmt.Sprintf(" FROM t WHERE k BETWEEN %d AND %d", int(s.rowsMade.Load())-size+1, s.rowsMade.Load())
		if commits := s.count("SELECT count(DISTINCT xmin::text)" + batch); commits == size {
			t.Errorf("%d rows shared no commit", size)
		}
		stored := map[int]time.Time{}
		for _, line := range s.direct.Rows(t, "SELECT k, ARRAY(SELECT DISTINCT extract(epoch FROM at) FROM unnest(ARRAY["+times+"]) at)"+batch) {
			k, all, _ := strings.Cut(line, "|")
			if strings.Contains(all, ",") {
				t.Fatalf("row %s has several times: %s", k, all)
			}
			n, err := strconv.Atoi(k)
			harness.Must(t, err)
			stored[n] = parseEpoch(t, strings.Trim(all, "{}"))
		}
		distinct := map[time.Time]bool{}
		for _, e := range made {
			e.expectDuring(t, stored[e.n])
			distinct[stored[e.n]] = true
		}
		if len(distinct) != size {
			t.Errorf("%d rows have %d times", size, len(distinct))
		}
	}
}

// parseEpoch reads seconds with six decimals.
func parseEpoch(t *testing.T, text string) time.Time {
	t.Helper()
	micros, err := strconv.ParseInt(strings.Replace(text, ".", "", 1), 10, 64)
	harness.Must(t, err)
	return time.UnixMicro(micros)
}

// expectDuring leans on the server having the test's own clock.
func (e exchange) expectDuring(t *testing.T, at time.Time) {
	t.Helper()
	if at.UnixMicro() < e.sent.UnixMicro() || at.UnixMicro() > e.answered.UnixMicro() {
		t.Fatalf("row %d has the time %v, but was sent at %v and answered at %v", e.n, at, e.sent, e.answered)
	}
}

// Clients in three time zones ask for their rows' times, some of them with bad rows, which sends their batch mates again.
func TestReturnedTimesAreTheStoredOnes(t *testing.T) {
	eachStage(t, []string{fmt.Sprintf(timedTable, "v int CHECK (1 / v > 0), a timestamptz DEFAULT now(), b timestamp DEFAULT now()")}, func(t *testing.T, s *stage) {
		const returned = "k, a, b, extract(epoch FROM a)"
		zones := []string{"UTC", "Asia/Kolkata", "America/St_Johns"}
		c := &crowd{s: s}
		for i := range 60 {
			c.clients = append(c.clients, s.proxied().With("TimeZone", zones[i%len(zones)]).Dial(t))
		}
		made := c.send(4000, func(n int) harness.Step {
			return harness.Extended("INSERT INTO t (k, v) VALUES ($1, $2) RETURNING "+returned+", a = now(), b = localtimestamp", int4(n), ifBad(n, 0, 1))
		})
		expectCodes(t, made, badGet("22012"))
		stored := map[string]bool{}
		for _, zone := range zones {
			for _, row := range s.direct.With("TimeZone", zone).Rows(t, "SELECT "+returned+", true, true FROM t WHERE b = a::timestamp") {
				stored[zone+row] = true
			}
		}
		for _, e := range slices.DeleteFunc(made, func(e exchange) bool { return isBad(e.n) }) {
			row, zone := e.replies.Rows()[0], zones[e.client%len(zones)]
			if !stored[zone+row] {
				t.Fatalf("a client in %s was told %s, which is not stored", zone, row)
			}
			e.expectDuring(t, parseEpoch(t, strings.Split(row, "|")[3]))
		}
		s.expectSharedCommit(len(stored))
		s.expectNone("times are shared within a commit", "(SELECT FROM t GROUP BY xmin::text, a HAVING count(*) > 1) shared")
	})
}

// Batches that run side by side can overlap in time, as transactions can directly, and one overlap ties a whole run of rows.
// So their share is taken of more rows.
func TestPagingByTimeMissesNoRow(t *testing.T) {
	t.Run("one flush at a time", func(t *testing.T) { pageByTime(t, 6000, false, fewBackends...) })
	t.Run("many", func(t *testing.T) { pageByTime(t, 60000, true) })
}

// missesByChance is what pages of ten miss if direct clients write at the rate of each 50 ms. The faster they write, the more of them tie.
const missesByChance = `SELECT (sum(n * (n - 1) / 2) / 50000 / 10)::int
	FROM (SELECT count(*) n FROM t GROUP BY date_bin('50 ms', created_at, 'epoch')) spans`

// pageByTime allows one row in 500 to be missed, unless flushes overlap at a rate at which direct clients would miss about as many.
func pageByTime(t *testing.T, rows int, overlap bool, flags ...string) {
	eachStage(t, []string{fmt.Sprintf(timedTable, "created_at timestamptz DEFAULT now()")}, func(t *testing.T, s *stage) {
		c, row := s.crowd(s.proxied(), 200), numbered("INSERT INTO t (k) VALUES ($1) RETURNING id")
		c.warm(row)
		made := c.send(rows, row)
		expectCodes(t, made, nil)
		s.admin("CREATE INDEX ON t (created_at)")
		read := 0
		for last := "-infinity"; ; {
			page := s.admin("SELECT created_at FROM t WHERE created_at > '" + last + "' ORDER BY 1 LIMIT 10")
			if len(page) == 0 {
				break
			}
			read, last = read+len(page), page[len(page)-1]
		}
		stored := s.count("SELECT count(*) FROM t")
		allowed := stored / 500
		if overlap {
			allowed = max(allowed, s.count(missesByChance)*3/2)
		}
		if t.Logf("the pages missed %d of %d rows", stored-read, stored); stored-read > allowed {
			t.Errorf("want %d at most", allowed)
		}
		times := map[string]time.Time{}
		for _, found := range s.admin("SELECT id, extract(epoch FROM created_at) FROM t") {
			id, epoch, _ := strings.Cut(found, "|")
			times[id] = parseEpoch(t, epoch)
		}
		for _, e := range made {
			e.expectDuring(t, times[e.replies.Rows()[0]])
		}
		s.expectSharedCommit(stored)
		s.expectNone("times are shared within a commit", "(SELECT FROM t GROUP BY xmin::text, created_at HAVING count(*) > 1) shared")
	}, flags...)
}

// A program that locks optimistically needs each version of a row to be told from the one before it.
func TestEachUpsertOfAKeyReturnsANewVersion(t *testing.T) {
	eachNamed(t, map[string]string{"a time": "extract(epoch FROM updated_at)", "xmin": "xmin"}, func(t *testing.T, version string) {
		eachStage(t, []string{"CREATE TABLE t (k int PRIMARY KEY, n int DEFAULT 1, updated_at timestamptz DEFAULT now())"}, func(t *testing.T, s *stage) {
			row := func(n int) harness.Step {
				return harness.Extended("INSERT INTO t (k) VALUES ($1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1, updated_at = now() RETURNING k, "+version, n%5)
			}
			c := s.crowd(s.proxied(), 40)
			c.decide(row)
			given := map[string]bool{}
			for _, e := range c.abreast(row) {
				expectCodes(t, []exchange{e}, nil)
				if given[e.replies.Rows()[0]] {
					t.Fatalf("two clients were given the key and version %s", e.replies.Rows()[0])
				}
				given[e.replies.Rows()[0]] = true
			}
		}, fewBackends...)
	})
}

// Microseconds do not show in a coarse time, so two updates of a key in one commit would get the same version.
func TestCoarseVersionsOfAKeyShareNoCommit(t *testing.T) {
	eachNamed(t, map[string][2]string{
		"a coarse column":     {"timestamp(3)", "now()"},
		"a coarse spelling":   {"timestamptz", "CURRENT_TIMESTAMP(3)"},
		"a coarse expression": {"bigint", "extract(epoch FROM now()) * 1000"},
	}, func(t *testing.T, coarse [2]string) {
		eachStage(t, []string{"CREATE TABLE t (k int PRIMARY KEY, at " + coarse[0] + ")"}, func(t *testing.T, s *stage) {
			const keys, each = 4, 8
			row := func(n int) harness.Step {
				return harness.Extended("INSERT INTO t (k) VALUES ($1) ON CONFLICT (k) DO UPDATE SET at = "+coarse[1]+" RETURNING at", n%keys)
			}
			c := s.crowd(s.proxied(), keys*each)
			c.warm(row)
			before := s.metrics()
			expectCodes(t, c.abreast(row), nil)
			if m := s.metrics().Since(before); m.Flushes("committed")+m.Inserts("replayed") < each {
				t.Errorf("%d updates of each key took %d flushes and %d replays", each, m.Flushes("committed"), m.Inserts("replayed"))
			}
		}, fewBackends...)
	})
}

// The key has one random digit after its time, so rows that shared a time would collide.
func TestKeysMadeOfTheTimeDoNotCollide(t *testing.T) {
	const schema = `CREATE TABLE t (k int, code text UNIQUE DEFAULT to_char(now(), 'YYYYMMDDHH24MISSUS') || left(gen_random_uuid()::text, 1))`
	eachNamed(t, map[string]string{
		"plain": "", "DO NOTHING": "ON CONFLICT DO NOTHING", "DO UPDATE": "ON CONFLICT (code) DO UPDATE SET k = excluded.k",
	}, func(t *testing.T, conflict string) {
		eachNamed(t, map[string][]string{"many forms kept": nil, "few forms kept": {"--max-insert-forms", "31"}}, func(t *testing.T, flags []string) {
			eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
				c, row := s.crowd(s.proxied(), 64), numbered("INSERT INTO t (k) VALUES ($1) "+conflict)
				c.decide(row)
				// Rows that pass through collide as direct ones do, when two transactions begin in one microsecond.
				harness.Eventually(t, "a round in which no rows collide", func() bool {
					s.admin("DELETE FROM t")
					before, made := s.metrics(), c.abreast(row)
					stored, merged := s.count("SELECT count(*) FROM t"), s.metrics().Since(before).Inserts("merged")
					if t.Logf("%d of %d rows are stored, and %d merged", stored, len(made), merged); stored == len(made) {
						expectCodes(t, made, nil)
					} else if merged > 0 || stored < len(made)-2 {
						t.FailNow()
					}
					return stored == len(made)
				})
			}, slices.Concat(fewBackends, flags)...)
		})
	})
}

// showsTransaction is an insert in which a shared transaction could not be hidden.
type showsTransaction struct{ schema, insert, role string }

var showingTransaction = map[string]showsTransaction{
	"a default stores its ID":       {schema: "CREATE TABLE t (k int, x xid8 DEFAULT pg_current_xact_id())"},
	"a default stores its old ID":   {schema: "CREATE TABLE t (k int, x bigint DEFAULT txid_current())"},
	"a domain stores its ID":        {schema: "CREATE DOMAIN d AS bigint DEFAULT txid_current(); CREATE TABLE t (k int, x d)"},
	"a value stores its ID":         {schema: "CREATE TABLE t (k int, x text)", insert: "VALUES ($1, pg_current_xact_id()::text)"},
	"an update stores its ID":       {schema: "CREATE TABLE t (k int UNIQUE, x bigint)", insert: "VALUES ($1) ON CONFLICT (k) DO UPDATE SET x = txid_current()"},
	"xmin is returned":              {schema: "CREATE TABLE t (k int)", insert: "VALUES ($1) RETURNING t.xmin::text"},
	"its ID is returned":            {schema: "CREATE TABLE t (k int)", insert: "VALUES ($1) RETURNING pg_current_xact_id()"},
	"a check reads the clock":       {schema: "CREATE TABLE t (k int, at timestamptz DEFAULT now() CHECK (at <= now()))"},
	"a domain reads the clock":      {schema: "CREATE DOMAIN past AS timestamptz CHECK (VALUE <= now()); CREATE TABLE t (k int, at past DEFAULT now())"},
	"a partition reads the clock":   {schema: "CREATE TABLE t (k int, at timestamptz DEFAULT now()) PARTITION BY LIST (k); CREATE TABLE p PARTITION OF t (CHECK (at <= now())) DEFAULT"},
	"the role cannot name the time": {schema: "CREATE TABLE t (k int, at timestamptz DEFAULT now()); GRANT INSERT (k) ON t TO writer", role: "writer"},
	"a policy reads the clock": {role: "writer", schema: `CREATE TABLE t (k int, at timestamptz DEFAULT now()); GRANT ALL ON t TO writer;
		ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (at = now())`},
}

// commitsOfBatch sends 20 rows at once, and counts the transactions that stored them.
func (c showsTransaction) commitsOfBatch(s *stage) (commits, rows int) {
	target, insert := s.proxied(), "(k) VALUES ($1)"
	if c.role != "" {
		target = target.As(c.role, "")
	}
	if c.insert != "" {
		insert = c.insert
	}
	crowd, row := s.crowd(target, 20), numbered("INSERT INTO t "+insert)
	crowd.decide(row)
	s.tables.restore(s.t)
	expectCodes(s.t, crowd.abreast(row), nil)
	return s.count("SELECT count(DISTINCT xmin::text) FROM t"), s.count("SELECT count(*) FROM t")
}

func TestTransactionThatWouldShowIsNotShared(t *testing.T) {
	eachNamed(t, showingTransaction, func(t *testing.T, c showsTransaction) {
		eachStage(t, []string{c.schema}, func(t *testing.T, s *stage) {
			if commits, rows := c.commitsOfBatch(s); commits != rows {
				t.Errorf("%d rows were stored by %d transactions", rows, commits)
			}
		}, fewBackends...)
	})
}

func TestTableMayBeNamedToShareItsTransaction(t *testing.T) {
	eachNamed(t, showingTransaction, func(t *testing.T, c showsTransaction) {
		eachStage(t, []string{c.schema}, func(t *testing.T, s *stage) {
			if commits, rows := c.commitsOfBatch(s); commits == rows {
				t.Errorf("%d rows shared no transaction", rows)
			}
		}, slices.Concat(fewBackends, []string{"--share-transaction", "t"})...)
	})
}
