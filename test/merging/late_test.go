package merging

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// In these spellings @t is the table, @k the device, @v the value, @now the clock, and @at a time that is made of it.

var (
	lateClocks = []string{"now()", "current_timestamp", "transaction_timestamp()", "localtimestamp", "pg_catalog.now()"}
	// lateSeconds pairs the type of a key's column with a value that keeps only the second.
	lateSeconds = [][2]string{
		{"timestamptz(0)", "@now"}, {"timestamp(0)", "@now"}, {"timestamptz", "date_trunc('second', @now)"}, {"timestamptz", "CAST(@now AS timestamp(0))"},
		{"bigint", "extract(epoch FROM @now)"}, {"bigint", "floor(date_part('epoch', @now))"}, {"text", "to_char(@now, 'HH24:MI:SS')"},
		{"timestamptz", "date_bin('1 second', @now, '2000-01-01')"}, {"text", "md5(left(@now::text, 19))"},
	}
	lateSkips = []string{
		"@insert ON CONFLICT DO NOTHING", "@insert ON CONFLICT (k, at) DO UPDATE SET v = EXCLUDED.v", "WITH w AS (@insert ON CONFLICT DO NOTHING) SELECT",
		"DO $d$BEGIN @insert; EXCEPTION WHEN integrity_constraint_violation THEN NULL; END$d$",
	}
	lateGuards = []string{
		"@t.at < @now", "@now >= @t.at", "@now - @t.at > interval '0'", "age(@now, @t.at) > '0'", "@now BETWEEN @t.at AND 'infinity'", "NOT (@t.at > @now)",
		"tstzrange(@t.at, NULL) @> @now::timestamptz", "timestamptz_lt(@t.at, @now)", "greatest(@t.at, @now) = @now", "@t.at < @now - interval '1 ms'",
		"(@t.at IS NULL OR @t.at <= @now)", "extract(epoch FROM @t.at) < extract(epoch FROM @now::timestamptz)",
	}
	lateUpdates = []string{
		"UPDATE @t SET v = @v@stamp WHERE k = @k AND @guard",
		"INSERT INTO @t (k, v) VALUES (@k, @v) ON CONFLICT (k) DO UPDATE SET v = EXCLUDED.v@stamp WHERE @guard",
		"UPDATE @t SET v = CASE WHEN @guard THEN @v ELSE v END@stamp WHERE k = @k",
		"MERGE INTO @t USING (SELECT @k AS id) n ON k = id WHEN MATCHED AND @guard THEN UPDATE SET v = @v@stamp",
	}
	// lateHarmless are reads, plain inserts, counters, leases and the statements of job queues.
	lateHarmless = []string{
		"SELECT count(*) FROM @t WHERE at < @now AND second = date_trunc('second', @now)",
		"SELECT FROM @t WHERE k = @k AND at < @now FOR UPDATE",
		"INSERT INTO @t (k, v, second) VALUES (1000 + @k, @v, @now)",
		"INSERT INTO @t (k, v, at) VALUES (@k, @v, @now) ON CONFLICT (k) DO UPDATE SET v = EXCLUDED.v, at = EXCLUDED.at",
		"INSERT INTO @t (k, v, second) VALUES (@k, @v, @now) ON CONFLICT (k) DO UPDATE SET v = @t.v + 1",
		"INSERT INTO @t (k, v, second) SELECT @k, @v, date_trunc('hour', @now) ON CONFLICT DO NOTHING",
		"UPDATE @t SET v = @v, at = @now WHERE k = @k",
		"UPDATE @t SET v = @v, at = @now + interval '1 minute' WHERE k = @k AND at < @now",
		"UPDATE @t SET v = @v, at = @now WHERE k = @k AND (at IS NULL OR at < @now - interval '4 hours')",
		"UPDATE @t SET at = @now WHERE k = @k AND at > @now",
		"WITH next AS (SELECT k FROM @t WHERE due <= @now ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED) UPDATE @t j SET at = @now, v = v + 1 FROM next WHERE j.k = next.k RETURNING j.*",
		"UPDATE @t SET due = greatest(@now, due) + exp(least(v, 10)) * interval '1 second', at = NULL WHERE k = @k",
		"DELETE FROM @t WHERE k = @k AND due < @now",
	}
)

// lateWrite is a drawn table, and a statement for it.
type lateWrite struct {
	kind          lateKind
	table, schema string
	sql           string
	inBlock, warm bool
}

type lateKind int

const (
	underKey     lateKind = iota // each that is confirmed must be stored
	underGuard                   // it must not beat a newer one
	harmlessWork                 // it must not be refused
)

func drawLateWrite(r *rand.Rand, n int) lateWrite {
	pick := func(list []string) string { return list[r.IntN(len(list))] }
	w := lateWrite{kind: lateKind(n % 3), table: fmt.Sprint("t", n), inBlock: r.IntN(3) == 0, warm: r.IntN(4) > 0}
	trigger := func(event, body string) string {
		return "; CREATE FUNCTION stamp_@t() RETURNS trigger LANGUAGE plpgsql AS $f$BEGIN " + body + "; RETURN NEW; END$f$" +
			"; CREATE TRIGGER stamp BEFORE " + event + " ON @t FOR EACH ROW EXECUTE FUNCTION stamp_@t()"
	}
	switch w.kind {
	case underKey:
		second, insert := lateSeconds[r.IntN(len(lateSeconds))], "INSERT INTO @t (k, v) VALUES (@k, @v)"
		switch w.schema = "CREATE TABLE @t (k int, v int, at " + second[0] + ", UNIQUE (k, at))"; r.IntN(3) {
		case 0:
			w.schema += "; ALTER TABLE @t ALTER at SET DEFAULT " + second[1]
		case 1:
			w.schema += trigger("INSERT", "NEW.at := "+second[1])
		default:
			insert = "INSERT INTO @t VALUES (@k, @v, " + second[1] + ")"
		}
		w.sql = strings.ReplaceAll(pick(lateSkips), "@insert", insert)
	case underGuard:
		stamp, guard := ", at = @now", pick(lateGuards)
		w.schema = "CREATE TABLE @t (k int PRIMARY KEY, v int, at timestamptz DEFAULT now()); INSERT INTO @t SELECT generate_series(0, 1), 0, '2000-01-01'"
		switch r.IntN(4) {
		case 0:
			w.schema, stamp = w.schema+trigger("UPDATE", "NEW.at := @now"), ""
		case 1:
			w.schema, guard = w.schema+trigger("UPDATE", "IF NEW.at <= OLD.at THEN RETURN NULL; END IF"), "true"
		}
		w.sql = strings.NewReplacer("@stamp", stamp, "@guard", guard).Replace(pick(lateUpdates))
	case harmlessWork:
		w.schema = "CREATE TABLE @t (k int PRIMARY KEY, v int, at timestamptz, due timestamptz DEFAULT now(), second timestamp(0), UNIQUE (v, second));" +
			"INSERT INTO @t SELECT generate_series(0, 1), 0, '2000-01-01'"
		w.sql = pick(lateHarmless)
	}
	if r.IntN(4) == 0 && !strings.HasPrefix(w.sql, "DO") {
		w.schema += "; CREATE PROCEDURE run_@t(int, int) LANGUAGE sql AS $p$" + strings.NewReplacer("@k", "$1", "@v", "$2").Replace(w.sql) + "$p$"
		w.sql = "CALL run_@t(@k, @v)"
	}
	fill := strings.NewReplacer("@t", w.table, "@now", pick(lateClocks)).Replace
	w.schema, w.sql = fill(w.schema), fill(w.sql)
	return w
}

func (w *lateWrite) step(device, value int) harness.Step {
	sql := strings.NewReplacer("@k", fmt.Sprint(device), "@v", fmt.Sprint(value)).Replace(w.sql)
	if w.inBlock {
		sql = "BEGIN; " + sql + "; COMMIT"
	}
	return harness.Query(sql)
}

// Drawn writes are held for seconds. None may be lost in silence, which none is directly behind a lock, and no harmless work may be refused.
func TestDrawnWritesUnderEachKindOfHold(t *testing.T) {
	const writes = 24
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		for seed := *firstSeed; seed < *firstSeed+max(1, *schemas/30); seed++ {
			for _, hold := range []string{"directly behind a lock", "a lock", "a pause", "a full pool"} {
				t.Run(fmt.Sprint("seed ", seed, " ", hold), func(t *testing.T) {
					t.Parallel()
					var all []lateWrite
					var schema []string
					for n, r := 0, rand.New(rand.NewPCG(seed, uint64(pg.Install.Major))); n < writes; n++ {
						all = append(all, drawLateWrite(r, n))
						schema = append(schema, all[n].schema)
					}
					newStage(t, pg, schema, append([]string{usersMaxHold}, fewBackends...)...).playLate(all, hold)
				})
			}
		}
	})
}

var busyClient = regexp.MustCompile(`\b(merging|waiting|active)\b`)

// lateRound has the requests that one hold keeps waiting.
type lateRound struct {
	*stage
	direct   bool
	sent     int
	answered atomic.Int64
	done     sync.WaitGroup
}

// send has a client send a step, and notes the SQLSTATE of its replies.
func (r *lateRound) send(client *harness.Client, step harness.Step, code *string) {
	harness.Must(r.t, client.Send(step))
	r.sent++
	r.done.Go(func() {
		replies := client.Receive()
		if *code = replies.Code(); replies.Broken() {
			*code = replies.String()
		}
		client.Close()
		r.answered.Add(1)
	})
}

// awaitArrivals waits until each request has been answered, or is known to wait.
func (r *lateRound) awaitArrivals(console *harness.Client) {
	harness.Eventually(r.t, "all requests to arrive", func() bool {
		arrived := int(r.answered.Load())
		if r.direct {
			return arrived+r.lockWaiters() >= r.sent
		}
		for _, row := range console.Query("SHOW CLIENTS").Rows() {
			if strings.Contains(row, r.stage.direct.Database) && busyClient.MatchString(row) {
				arrived++
			}
		}
		return arrived >= r.sent
	})
}

func (s *stage) playLate(all []lateWrite, hold string) {
	r, target, console := &lateRound{stage: s, direct: strings.HasPrefix(hold, "directly")}, s.proxied(), s.console().Dial(s.t)
	if r.direct {
		target = s.direct
	}
	var tables []string
	for _, w := range all {
		if tables = append(tables, w.table); w.warm {
			client := target.Dial(s.t)
			if replies := client.Do(w.step(0, 10)); replies.Failed() && (w.kind == harmlessWork || replies.Code() != codeLate) {
				s.t.Fatalf("%s\n%s:\n%v", w.schema, w.sql, replies)
			}
			client.Close()
		}
	}
	clients, codes := s.crowd(target, 2*len(all)).clients, make([][2]string, len(all))
	newer, release := s.hold("SET LOCAL session_replication_role = replica"), func() {}
	switch hold {
	case "a pause":
		release = s.paused()
	case "a full pool":
		release = r.fillPool(console)
	default:
		newer.MustQuery(s.t, "LOCK "+strings.Join(tables, ", "))
	}
	for turn := range 2 { // only keys take a second one
		for i, w := range all {
			if turn == 0 || w.kind == underKey {
				r.send(clients[2*i+turn], w.step(1, turn+1), &codes[i][turn])
			}
		}
		r.awaitArrivals(console)
		time.Sleep(time.Duration(2-turn) * time.Second) // the stimulus
	}
	for _, w := range all {
		if w.kind == underGuard {
			newer.MustQuery(s.t, "UPDATE "+w.table+" SET v = 9, at = clock_timestamp() WHERE k = 1")
		}
	}
	newer.MustQuery(s.t, "COMMIT")
	release()
	r.done.Wait()
	for i, w := range all {
		r.check(&w, codes[i])
	}
}

// fillPool takes all backends that transactions can get.
func (r *lateRound) fillPool(console *harness.Client) (release func()) {
	var holders []*harness.Client
	for len(holders) < 9 {
		holders = append(holders, r.stage.send(r.proxied(), harness.Query("BEGIN; SELECT 'holds'")))
	}
	harness.Eventually(r.t, "the pool to be full", func() bool {
		waiting := strings.Count(console.Query("SHOW CLIENTS").String(), "waiting")
		holding := r.count("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction' AND query LIKE '%holds%'")
		return holding > 0 && holding+waiting >= len(holders)
	})
	return func() {
		for _, holder := range holders {
			holder.Close()
		}
	}
}

func (r *lateRound) check(w *lateWrite, codes [2]string) {
	fail := func(what string) {
		r.t.Errorf("%s, with the codes %q:\n%s\n%s\nin a block: %v", what, codes, w.schema, w.sql, w.inBlock)
	}
	for turn, code := range codes {
		if code != "" && (code != codeLate || r.direct || w.kind == harmlessWork) {
			fail("valid work has failed")
		}
		if w.kind == underKey && (code == "") != (r.count(fmt.Sprintf("SELECT count(*) FROM %s WHERE k = 1 AND v = %d", w.table, turn+1)) == 1) {
			fail("a confirmed write is not stored, or a refused one is")
		}
	}
	if w.kind == underGuard && r.count("SELECT v FROM "+w.table+" WHERE k = 1") != 9 {
		fail("an older write has beaten a newer one")
	}
}

// A guard on its column may be in a statement that this node never sees.
func TestStampThatWaitsForALockKeepsItsTime(t *testing.T) {
	const update = "UPDATE t SET v = $2, at = now() WHERE k = $1"
	eachNamed(t, map[string]string{"an upsert": unguarded, "an update": update}, func(t *testing.T, sql string) {
		eachStage(t, []string{stateSchema}, func(t *testing.T, s *stage) {
			s.warmState(sql)
			client, holder := s.proxied().Dial(t), s.direct.Dial(t)
			resume := s.pausedWith(client, stateRow(sql, 1, 1))
			holder.MustQuery(t, "BEGIN; LOCK t")
			time.Sleep(time.Second) // the stimulus
			paused := s.admin("SELECT now()")[0]
			resume()
			s.awaitPatientFlush()
			locked := s.admin("SELECT now()")[0]
			holder.MustQuery(t, "COMMIT")
			expect(t, client, "")
			s.expectNone("the row's time is not that at which it met the lock", "t WHERE k = 1 AND NOT (v = 1 AND at BETWEEN '"+paused+"' AND '"+locked+"')")
		}, usersMaxHold)
	})
}

// With a later time it would get past the key, and take that of the next reading.
func TestHeldDuplicateUnderARoundedKeyIsRefused(t *testing.T) {
	const insert = "INSERT INTO t (k, v) VALUES ($1, $2)"
	eachStage(t, []string{"CREATE TABLE t (k int, v int, at timestamptz DEFAULT date_trunc('second', now()), PRIMARY KEY (k, at))"}, func(t *testing.T, s *stage) {
		s.warmState(insert)
		for k := range 2 { // the first turns a guard on
			since := s.admin("SELECT date_trunc('second', now())")[0]
			resume := s.pausedWith(s.proxied().Dial(t), stateRow(insert, k, 1))
			s.admin(fmt.Sprintf("INSERT INTO t SELECT %d, 0, generate_series('%s', now() + '0.1 s', '1 s')", k, since))
			time.Sleep(1200 * time.Millisecond) // the stimulus
			expect(t, resume(), "23505")
		}
		s.expectNone("a duplicate is stored", "t WHERE v = 1")
	}, usersMaxHold)
}
