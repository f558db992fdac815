package merging

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// smallTable is analyzed while it is empty. Its rows are searched by their key, which another index begins like.
var smallTable = []string{
	"CREATE TABLE big (tenant int, id int, n int DEFAULT 0, PRIMARY KEY (tenant, id)) WITH (autovacuum_enabled = false)",
	"CREATE INDEX other ON big (tenant)", "VACUUM ANALYZE big", "INSERT INTO big VALUES (1, 0)",
}

func TestPlansFollowATableThatGrows(t *testing.T) {
	const rows, searches = 100_000, 30
	type search struct{ schema, sql, code string } // with a code, one row in ten gets that, and the others have new keys
	eachNamed(t, map[string]search{
		"an update":     {"", "UPDATE big SET n = n + 1 WHERE tenant = 1 AND id = $1", ""},
		"a delete":      {"", "DELETE FROM big WHERE tenant = 1 AND id = $1 AND n < 0", ""},
		"a foreign key": {"CREATE TABLE t (tenant int, id int, FOREIGN KEY (tenant, id) REFERENCES big)", "INSERT INTO t VALUES (1, $1)", ""},
		"a duplicate":   {"", "INSERT INTO big VALUES (1, $1)", "23505"},
		"a trigger": {`CREATE TABLE t (id int, n int); CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN SELECT n INTO NEW.n FROM big WHERE tenant = 1 AND id = NEW.id; RETURN NEW; END $$;
			CREATE TRIGGER look BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION look()`, "INSERT INTO t VALUES ($1)", ""},
	}, func(t *testing.T, k search) {
		harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
			db := pg.NewDatabase(t, append(slices.Clip(smallTable), k.schema)...)
			s, random := bareStage(t, db, fewBackends...), rand.New(rand.NewPCG(1, 0))
			c, watcher := s.crowd(s.proxied(), 10), db.Dial(t)
			awaitCount := func(sql string) {
				harness.Eventually(t, sql, func() bool { return watcher.MustQuery(t, sql)[0] == "t" })
			}
			send := func(count int, id func(n int) int) {
				fails := func(n int) bool { return k.code != "" && n%10 == 0 }
				expectCodes(t, c.send(count, func(n int) harness.Step {
					if k.code != "" && !fails(n) {
						return harness.Extended(k.sql, int4(-n))
					}
					return harness.Extended(k.sql, int4(id(n)))
				}), func(n int) string { return map[bool]string{true: k.code}[fails(n)] })
			}
			harness.Eventually(t, "rows to be flushed", func() bool {
				send(50, func(int) int { return 0 })
				return s.metrics().Flushes("committed") > 3
			})

			grower := db.Dial(t)
			grower.MustQuery(t, fmt.Sprintf("INSERT INTO big SELECT 1, generate_series(1, %d); SELECT pg_stat_force_next_flush()", rows))
			awaitCount(fmt.Sprintf("SELECT pg_stat_get_live_tuples('big'::regclass) > %d", rows/2))
			time.Sleep(100 * time.Millisecond) // the stimulus: a size is trusted for so long
			ids, before := random.Perm(rows), s.metrics()
			send(searches, func(n int) int { return 1 + ids[n%rows] })
			if m := s.metrics().Since(before); m.Inserts("passed") > 0 {
				t.Errorf("%d rows have passed through", m.Inserts("passed"))
			}

			s.proxy.Kill() // its backends report what they have read as they end
			awaitCount("SELECT count(*) = 0 FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'pgcarpool%'")
			if read := watcher.MustQuery(t, fmt.Sprintf("SELECT sum(idx_tup_read) < %d, sum(idx_tup_read) FROM pg_stat_user_indexes", rows/10))[0]; read[0] != 't' {
				t.Errorf("few entries were read, and how many: %s", read)
			}
		})
	})
}

func TestMergedReadsPlansFollowATableThatGrows(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, smallTable...)
		s := bareStage(t, db, "--convoy-from=0")
		reader, watcher := s.proxied().Dial(t), db.Dial(t)
		read := func() {
			for id := range 10 {
				reader.MustQuery(t, fmt.Sprint("SELECT n FROM big WHERE tenant = 1 AND id = ", id))
			}
		}
		harness.Eventually(t, "reads to merge", func() bool { read(); return s.metrics().Sum("pgcarpool_reads_total", `outcome="merged"`) > 50 })
		db.Exec(t, "INSERT INTO big SELECT 1, generate_series(1, 50000)")
		harness.Eventually(t, "reads to use the key", func() bool {
			read()
			return watcher.MustQuery(t, "SELECT pg_stat_get_tuples_fetched('big_pkey'::regclass) > 100")[0] == "t"
		})
		if passed := s.metrics().Sum("pgcarpool_reads_total", `outcome="passed"`); passed > 50 {
			t.Errorf("%v reads have passed through", passed)
		}
	})
}

// The pending list is long, and its clean-up takes several times the flushes' timeout. The index is newer than the rows' plan.
func TestFlushesLetAGinIndexBeCleaned(t *testing.T) {
	eachNamed(t, map[string]string{
		"inserts": "INSERT INTO t VALUES (0 - $1, ARRAY[md5($2::int::text)])",
		"updates": "UPDATE t SET words = ARRAY[md5($1::int::text)] WHERE id = $2",
	}, func(t *testing.T, sql string) {
		harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
			db := pg.NewDatabase(t, "CREATE EXTENSION pageinspect", "CREATE TABLE t (id int PRIMARY KEY, words text[]) WITH (autovacuum_enabled = false)")
			s := bareStage(t, db, "--flush-statement-timeout", "100ms", "--max-backends", "24")
			c, row := s.crowd(s.proxied().With("work_mem", "1GB"), 200), func(n int) harness.Step { return harness.Extended(sql, int4(n), int4(1+n%20000)) }
			c.warm(row)
			db.Exec(t, "CREATE INDEX words ON t USING gin (words) WITH (gin_pending_list_limit = 1000000)",
				"INSERT INTO t SELECT n, (SELECT array_agg(md5(n || ' ' || w)) FROM generate_series(1, 10) w) FROM generate_series(1, 20000) n",
				"ALTER INDEX words SET (gin_pending_list_limit = 1024)")
			const mostTimeouts = 20
			watcher, before := db.Dial(t), s.metrics()
			var over atomic.Bool
			made := make(chan []exchange)
			go func() { made <- c.sendWhile(func() bool { time.Sleep(time.Millisecond); return !over.Load() }, row) }()
			defer func() { over.Store(true); expectCodes(t, <-made, nil) }()
			harness.Eventually(t, "the list to be cleaned", func() bool {
				if m := s.metrics().Since(before); m.Flushes("rolled_back") > mostTimeouts && m.Inserts("passed") == 0 {
					t.Fatalf("%d flushes were rolled back, and no row has passed through", m.Flushes("rolled_back"))
				}
				return watcher.MustQuery(t, "SELECT n_pending_pages < 1000 FROM gin_metapage_info(get_raw_page('words', 0))")[0] == "t"
			})
		})
	})
}
