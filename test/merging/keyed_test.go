package merging

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

var keyedSchema = []string{`CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2); CREATE DOMAIN digit AS int CHECK (VALUE < 10);
	CREATE TABLE t (k int PRIMARY KEY, name varchar(4) UNIQUE, n int NOT NULL DEFAULT 0 CHECK (n >= 0), s varchar(3), d digit, x numeric(3, 1),
		p int REFERENCES parent, j jsonb, at timestamptz);
	INSERT INTO t (k, name) SELECT k, 'k' || k FROM generate_series(1, 4) AS k`}

// keyedWrite makes up a write to keyedSchema. One value in six is bad, or at least odd.
func keyedWrite(random *rand.Rand) insert {
	var args []any
	asParams := random.IntN(2) == 0
	oneOf := func(options ...string) string { return options[random.IntN(len(options))] }
	var odd []func() string // the values are drawn once the statement is known
	value := func(good string, bad ...string) string {
		odd = append(odd, func() string {
			v := good
			if random.IntN(6) == 0 {
				v = oneOf(append(bad, "NULL")...)
			}
			if !asParams || v == "NULL" {
				return v
			}
			args = append(args, strings.Trim(v, "'"))
			return fmt.Sprint("$", len(args))
		})
		return fmt.Sprintf("<%d>", len(odd)-1)
	}
	k, small := oneOf("1", "1", "2", "3", "4", "5"), oneOf("1", "2")
	sets := []string{
		oneOf("n = n + "+value(small, "-5", "2147483647", "'x'"), "n = 6 / "+value(small, "0"), "n = DEFAULT", "n = CASE WHEN n > 1 THEN 1 / "+value(small, "0")+" ELSE 3 END"),
		oneOf("s = "+value("'ab'", "'abcd'", "'ab  '"), "s = COALESCE(s, "+value("'c'", "'abcd'")+")"),
		"d = " + value(small, "10", "'x'"), "x = " + value("1.25", "100"), "p = " + value(small, "3"), "j = " + value("'[1]'", "'{'"),
	}
	random.Shuffle(len(sets), func(i, j int) { sets[i], sets[j] = sets[j], sets[i] })
	where := " WHERE " + oneOf("k = "+value(k, "'x'", "3000000000"), value("'k"+k+"'", "'too long'")+" = t.name") +
		oneOf("", "", " AND n < "+value("2"), " AND (s IS NULL OR s IN ("+value("'ab'")+", 'c'))", " AND n <= 4 / "+value(small, "0"))
	update := "UPDATE t SET " + strings.Join(sets[:1+random.IntN(3)], ", ") + where
	sql := oneOf(update, update, update, update, "DELETE FROM t"+where, "INSERT INTO t (k) VALUES ("+value(k)+") ON CONFLICT (k) DO UPDATE SET n = t.n + 1") +
		oneOf("", " RETURNING *", " RETURNING n, 6 / k")
	for i, draw := range odd {
		if mark := fmt.Sprintf("<%d>", i); strings.Contains(sql, mark) {
			sql = strings.Replace(sql, mark, draw(), 1)
		}
	}
	return statement{sql: sql}.with(args...)
}

func TestGeneratedKeyedWrites(t *testing.T) {
	eachSeed(t, func(t *testing.T, pg *harness.Postgres, seed uint64, y *tally) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newStage(t, pg, keyedSchema, fewBackends...)
		for range 2 {
			writes := make([]insert, 5)
			for i := range writes {
				writes[i] = keyedWrite(random)
			}
			s.compare(writes, false)
			s.awaitStudies()
			y.add(s.compare(writes, true))
		}
	})
}

func increment(k any) harness.Step {
	return harness.Extended("UPDATE t SET n = n + 1, at = now() WHERE k = $1 RETURNING n", fmt.Sprint(k))
}

// studyIncrement sends increments that find no row, until one has merged.
func (s *stage) studyIncrement() {
	client := s.proxied().Dial(s.t)
	harness.Eventually(s.t, "a merged update", func() bool { client.Do(increment(0)); return s.metrics().Inserts("merged") > 0 })
}

// Clients of two nodes and of the server itself add to the same rows. No count may be given twice, or left out.
func TestRacingUpdatesEachGetTheirOwnCount(t *testing.T) {
	eachStage(t, keyedSchema, func(t *testing.T, s *stage) {
		const clients, each = 12, 40
		s.studyIncrement()
		targets := []harness.Target{s.proxied(), s.direct.Via(harness.StartProxy(t, s.direct.URL(), fewBackends...).Addr), s.proxied(), s.direct}
		counts := make([][]string, clients)
		var running sync.WaitGroup
		for i := range clients {
			client := targets[i%len(targets)].Dial(t)
			running.Go(func() {
				for n := range each {
					k := 1 + (i+n)%2
					counts[i] = append(counts[i], fmt.Sprint(k, client.Do(increment(k))))
				}
			})
		}
		running.Wait()
		distinct := len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(counts...)))))
		if total := s.admin("SELECT sum(n) FROM t")[0]; distinct != clients*each || total != fmt.Sprint(distinct) {
			t.Errorf("%d updates got %d distinct answers, and added %s", clients*each, distinct, total)
		}
	}, fewBackends...)
}

// A locked row holds up no other, each has a time of its own, and the one that waited sees what the lock's holder has left.
func TestUpdateOfALockedRowWaitsAlone(t *testing.T) {
	eachStage(t, keyedSchema, func(t *testing.T, s *stage) {
		s.studyIncrement()
		holder := s.direct.Dial(t)
		holder.Do(harness.Query("BEGIN; DELETE FROM t WHERE k = 1"))
		clients := s.gather(s.proxied(), increment(1), increment(2), increment(3), increment(4))
		for _, client := range clients[1:] {
			expect(t, client, "")
		}
		s.awaitPatientFlush() // which keeps its time
		harness.Eventually(t, "no other row to wait", func() bool { return s.waiters() == 1 && s.flushWaiters() == 1 && s.lockWaiters() == 0 })
		if replies := holder.Do(harness.Query("UPDATE t SET n = n + 10; COMMIT")); replies.Failed() {
			t.Fatal(replies)
		}
		if replies := expect(t, clients[0], ""); !slices.Contains(replies, "CommandComplete UPDATE 0") {
			t.Errorf("the update of a deleted row got:\n%v", replies)
		}
		if got := s.admin("SELECT count(DISTINCT (xmin::text, at)) = 3 AND sum(n) = 33 FROM t")[0]; got != "t" {
			t.Error("the rows are", s.admin("SELECT t::text FROM t"))
		}
	}, fewBackends...)
}

// An optimistic lock on a rounded time would not tell two updates of one transaction apart.
func TestUpdatesOfOneRowByTwoKeysDoNotShareATime(t *testing.T) {
	eachStage(t, keyedSchema, func(t *testing.T, s *stage) {
		const update = "UPDATE t SET at = now()::timestamptz(3) WHERE "
		steps := []harness.Step{harness.Query(update + "k = 1"), harness.Query(update + "name = 'k1'")}
		client := s.proxied().Dial(t)
		for _, step := range steps {
			before := s.metrics().Inserts("merged")
			harness.Eventually(t, "a merged update", func() bool { client.Do(step); return s.metrics().Inserts("merged") > before })
		}
		for _, client := range s.gather(s.proxied(), steps...) {
			expect(t, client, "")
		}
		if command := s.admin("SELECT cmin FROM t WHERE k = 1")[0]; command != "0" {
			t.Errorf("the row's last update was write %s of its transaction", command)
		}
	}, fewBackends...)
}

func TestUpdatesInTheConsole(t *testing.T) {
	eachStage(t, keyedSchema, func(t *testing.T, s *stage) {
		s.studyIncrement()
		client := s.proxied().Dial(t)
		client.Do(harness.Query("DELETE FROM t"))
		s.console().Exec(t, "DISABLE MERGING t")
		before := s.metrics().Inserts("merged")
		if client.Do(increment(1)); s.metrics().Inserts("merged") != before {
			t.Error("an update merged although that is off")
		}
		shapes := s.console().Dial(t).Do(harness.Query("SHOW SHAPES")).String()
		for _, want := range []string{"update t set n", "UPDATE public.t ...", "DELETE FROM public.t ...", "has no WHERE"} {
			if !strings.Contains(shapes, want) {
				t.Errorf("SHOW SHAPES lacks %q:\n%s", want, shapes)
			}
		}
	})
}
