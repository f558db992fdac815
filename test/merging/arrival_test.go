package merging

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Directly each of these rows would have a time of its own. Here they all wait for the end of a pause.
func TestRowsThatCameApartGetNoEqualKeys(t *testing.T) {
	const key, index = ", PRIMARY KEY (k, at))", "); CREATE UNIQUE INDEX ON t "
	type column struct {
		sql   string
		grain time.Duration
	}
	eachNamed(t, map[string]column{
		"milliseconds":      {"timestamp(3) DEFAULT now()" + key, time.Millisecond},
		"tenths":            {"timestamp(1) DEFAULT now()" + key, 100 * time.Millisecond},
		"the running clock": {"timestamptz(3) DEFAULT clock_timestamp()" + key, time.Millisecond},
		"a number":          {"bigint DEFAULT extract(epoch FROM now()) * 1000" + key, time.Millisecond},
		"whole seconds":     {"bigint DEFAULT extract(epoch FROM now())" + key, time.Second},
		"cut by the index":  {"timestamp DEFAULT now()" + index + "(k, date_trunc('milliseconds', at))", time.Millisecond},
		"cut to seconds":    {"timestamp DEFAULT now()" + index + "(k, date_trunc('second', at))", time.Second},
		"generated":         {"timestamp(3) GENERATED ALWAYS AS (exact) STORED, exact timestamp DEFAULT now()" + key, time.Millisecond},
	}, func(t *testing.T, c column) {
		eachStage(t, []string{"CREATE TABLE t (k int, at " + c.sql}, func(t *testing.T, s *stage) {
			for _, sql := range []string{"INSERT INTO t VALUES ($1)", "INSERT INTO t VALUES ($1) ON CONFLICT DO NOTHING"} {
				crowd := s.crowd(s.proxied(), 4-2*int(c.grain/time.Second))
				crowd.warm(numbered(sql))
				s.admin("DELETE FROM t")
				resume := s.paused()
				for i, client := range crowd.clients {
					time.Sleep(c.grain)
					harness.Must(t, client.Send(numbered(sql)(0)))
					harness.Eventually(t, "the row to be parked", func() bool { return s.metrics().Parked() > i })
				}
				resume()
				for _, client := range crowd.clients {
					expect(t, client, "")
				}
				if stored := s.count("SELECT count(*) FROM t"); stored != len(crowd.clients) {
					t.Errorf("%s: %d of %d rows were stored", sql, stored, len(crowd.clients))
				}
			}
		}, harness.OutwaitLocks...)
	})
}

// They have no plan until the pause ends.
func TestRowsOfANewFormKeepTheirTimes(t *testing.T) {
	const rows = 100
	eachStage(t, []string{"CREATE TABLE t (k int, at timestamp(3) DEFAULT now(), PRIMARY KEY (k, at))"}, func(t *testing.T, s *stage) {
		for _, client := range s.gatherApart(s.proxied(), 2*time.Millisecond, slices.Repeat([]harness.Step{harness.Query("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")}, rows)...) {
			expect(t, client, "")
		}
		if stored, commits := s.count("SELECT count(*) FROM t"), s.count("SELECT count(DISTINCT xmin::text) FROM t"); stored != rows || commits > rows/2 {
			t.Errorf("of %d rows, %d were stored by %d commits", rows, stored, commits)
		}
	})
}

// gatherApart is gather for steps between which some time passes.
func (s *stage) gatherApart(target harness.Target, apart time.Duration, steps ...harness.Step) []*harness.Client {
	s.t.Helper()
	clients := s.crowd(target, len(steps)).clients
	defer s.paused()()
	for i, client := range clients {
		harness.Must(s.t, client.Send(steps[i]))
		harness.Eventually(s.t, "the row to be parked", func() bool { return s.metrics().Parked() > i })
		time.Sleep(apart)
	}
	return clients
}

const (
	stateSchema = "CREATE TABLE t (k int PRIMARY KEY, v int, at timestamptz DEFAULT now()); INSERT INTO t VALUES (1, 0)"
	unguarded   = "INSERT INTO t (k, v) VALUES ($1, $2) ON CONFLICT (k) DO UPDATE SET v = EXCLUDED.v, at = EXCLUDED.at"
	guarded     = unguarded + " WHERE t.at < EXCLUDED.at"
)

func stateRow(sql string, k, v int) harness.Step { return harness.Extended(sql, int4(k), int4(v)) }

func (s *stage) warmState(statements ...string) {
	for _, sql := range statements {
		s.crowd(s.proxied(), 1).warm(func(n int) harness.Step { return stateRow(sql, 100+n, 0) })
	}
}

func TestStampedRowLosesToANewerGuardedWrite(t *testing.T) {
	eachNamed(t, map[string]string{"an upsert": unguarded, "an update": "UPDATE t SET v = $2, at = now() WHERE k = $1"}, func(t *testing.T, older string) {
		eachStage(t, []string{stateSchema}, func(t *testing.T, s *stage) {
			s.warmState(older, guarded, older, guarded) // the first plan was made before anything compared that column
			for _, client := range s.gatherApart(s.proxied(), time.Millisecond, stateRow(older, 1, 1), stateRow(guarded, 1, 2)) {
				expect(t, client, "")
			}
			s.expectNone("the older write has won", "t WHERE k = 1 AND v <> 2")
		})
	})
}

// A reader that polls by time would miss a row that appears with an old one.
func TestRowWhoseTimeDecidesNothingHasItsFlushes(t *testing.T) {
	eachStage(t, []string{stateSchema}, func(t *testing.T, s *stage) {
		s.warmState(unguarded)
		resume := s.pausedWith(s.proxied().Dial(t), stateRow(unguarded, 1, 1))
		since := s.admin("SELECT now()")[0]
		expect(t, resume(), "")
		s.expectNone("the row has an old time", "t WHERE k = 1 AND at < '"+since+"'")
	})
}

// pausedWith has a client send a step during a pause. resume ends that, and returns the client.
func (s *stage) pausedWith(client *harness.Client, step harness.Step) (resume func() *harness.Client) {
	s.t.Helper()
	end := s.paused()
	harness.Must(s.t, client.Send(step))
	harness.Eventually(s.t, "the request to wait", func() bool { return s.metrics().Parked() > 0 || s.metrics().Sum("pgcarpool_backend_waiters") > 0 })
	return func() *harness.Client { end(); return client }
}

// Transactions queue for the lock, so it is never free. A row that only polled would never get it.
func TestRowWithItsTimeOfArrivalKeepsItsPlaceAtALock(t *testing.T) {
	eachNamed(t, map[string]string{"a row": "SELECT FROM t WHERE k = 1 FOR UPDATE", "the table": "LOCK t"}, func(t *testing.T, lock string) {
		eachStage(t, []string{stateSchema}, func(t *testing.T, s *stage) {
			s.warmState(guarded)
			first := s.hold(lock)
			client := s.send(s.proxied(), stateRow(guarded, 1, 1))
			s.awaitPatientFlush()
			s.send(s.direct, harness.Query("BEGIN; "+lock))
			harness.Eventually(t, "the next to queue", func() bool {
				return s.count("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'") == 2
			})
			first.MustQuery(t, "COMMIT")
			expect(t, client, "")
		})
	})
}

// awaitPatientFlush waits until a blocked row stands in the server's queue, as it has for longer than any other flush would.
func (s *stage) awaitPatientFlush() {
	s.t.Helper()
	harness.Eventually(s.t, "the row to queue", func() bool {
		return s.metrics().Sum("pgcarpool_backends_leased", `class="waiter"`) > 0 && s.flushWaiters() > 0
	})
}

func TestWaitOfARowWithItsTimeOfArrivalEndsAsDirectly(t *testing.T) {
	type ending struct {
		setting, code string
		cause         func(s *stage, client, holder *harness.Client)
	}
	eachNamed(t, map[string]ending{
		"lock_timeout":      {setting: "lock_timeout", code: "55P03"},
		"statement_timeout": {setting: "statement_timeout", code: "57014"},
		"a cancel":          {code: "57014", cause: func(s *stage, client, _ *harness.Client) { harness.Must(s.t, client.Cancel(s.proxy.Addr)) }},
		"a new check": {code: "23514", cause: func(s *stage, _, holder *harness.Client) {
			holder.MustQuery(s.t, "ALTER TABLE t ADD CHECK (v <> 1); COMMIT; BEGIN")
		}},
	}, func(t *testing.T, e ending) {
		eachStage(t, []string{stateSchema}, func(t *testing.T, s *stage) {
			client := s.proxied().Dial(t)
			if s.warmState(guarded); e.setting != "" {
				client.MustQuery(t, "SET "+e.setting+" = 300")
			}
			holder := s.hold("LOCK t")
			if harness.Must(t, client.Send(stateRow(guarded, 1, 1))); e.cause != nil {
				s.awaitPatientFlush()
				e.cause(s, client, holder)
			}
			expect(t, client, e.code)
			holder.MustQuery(t, "COMMIT")
			s.expectNone("the row is stored", "t WHERE v = 1")
			if replies := client.Do(stateRow(guarded, 1, 2)); replies.Failed() && replies.Code() != e.code {
				t.Errorf("the next row got:\n%v", replies)
			}
		})
	})
}

func TestRowsKeepTheirTimesAcrossAMigration(t *testing.T) {
	const rows = 12
	eachStage(t, []string{stateSchema}, func(t *testing.T, s *stage) {
		s.warmState(guarded)
		clients, holder := s.crowd(s.proxied(), rows).clients, s.hold("ALTER TABLE t ADD note text")
		for v, client := range clients {
			harness.Must(t, client.Send(stateRow(guarded, 2+v, v)))
			harness.Eventually(t, "the row to be read", func() bool { return s.metrics().Parked() > v })
		}
		s.awaitPatientFlush()
		time.Sleep(time.Second) // the stimulus: longer than a flush may take to reach the server
		since := s.admin("SELECT now()")[0]
		holder.MustQuery(t, "COMMIT")
		for _, client := range clients {
			expect(t, client, "")
		}
		if early := s.count("SELECT count(*) FROM t WHERE k BETWEEN 2 AND 99 AND at < '" + since + "'"); early != rows {
			t.Errorf("%d of %d rows have a time from before the lock ended", early, rows)
		}
	}, "--max-backends", "8")
}

const codeLate = "40001"

// usersMaxHold is for the tests of that refusal.
const usersMaxHold = "--max-hold=1s"

// Each request is held for over a second. It must be refused, and change nothing, only if a late time could lose a write in silence.
func TestLateWriteIsRefusedWhereItsTimeDecides(t *testing.T) {
	const schema = stateSchema + `; CREATE TABLE r (k int, v int, at timestamp(0) DEFAULT now(), UNIQUE (k, at));
		CREATE TABLE daily (k int, day date DEFAULT now(), UNIQUE (k, day)); CREATE VIEW shown AS TABLE r;
		CREATE TABLE visit (k int, at timestamp DEFAULT now(), month text DEFAULT to_char(now(), 'YYYY-MM'), UNIQUE (k, month));
		CREATE UNIQUE INDEX ON visit (k, (at::date));
		CREATE FUNCTION report(int) RETURNS void LANGUAGE sql AS 'INSERT INTO r VALUES ($1, -1) ON CONFLICT DO NOTHING'`
	const skips = " ON CONFLICT DO NOTHING"
	codes := map[string]string{
		"INSERT INTO r VALUES (1, -1)" + skips:                                 codeLate,
		"INSERT INTO r VALUES (2, -1), (3, -1)" + skips:                        codeLate,
		"INSERT INTO r VALUES (4, -1, DEFAULT)" + skips:                        codeLate,
		"INSERT INTO r VALUES (5, -1) ON CONFLICT (k, at) DO UPDATE SET v = 1": codeLate,
		"INSERT INTO r VALUES (6, -1, date_trunc('second', now()))" + skips:    codeLate,
		strings.Replace(guarded, "$1, $2", "1, -1", 1):                         codeLate,
		"UPDATE t SET v = -1, at = now() WHERE k = 1 AND at < now()":           codeLate,
		"INSERT INTO r SELECT generate_series(20, 21), -1" + skips:             codeLate,
		"WITH w AS (INSERT INTO r VALUES (22, -1)" + skips + ") SELECT":        codeLate,
		"INSERT INTO shown VALUES (23, -1)" + skips:                            codeLate,
		"SELECT report(24)":          codeLate,
		"EXECUTE reading(25, now())": codeLate,
		"MERGE INTO t USING (SELECT) n ON k = 1 WHEN MATCHED AND at < now() THEN UPDATE SET v = -1, at = now()": codeLate,
		"INSERT INTO r SELECT generate_series(26, 27), 0, '2030-01-01'" + skips:                                 "",
		"INSERT INTO r VALUES (28, 0, current_date)" + skips:                                                    "",
		"INSERT INTO r VALUES (29, 0, date_bin('5 min', now(), '2000-01-01'))" + skips:                          "",
		"INSERT INTO visit VALUES (1)" + skips:                                                                  "",
		"UPDATE t SET at = now() WHERE k = 5 AND at IS NULL AND now() < '2100-01-01'":                           "",
		"UPDATE t SET at = now() WHERE k = 6 AND at > now()":                                                    "",
		"INSERT INTO t SELECT generate_series(20, 21), 0" + skips:                                               "",
		"INSERT INTO r VALUES (100 + random() * 1e9, 0)":                                                        "",
		"INSERT INTO r VALUES (8, 0, '2030-01-01')" + skips:                                                     "",
		"INSERT INTO r VALUES (9, 0, date_trunc('hour', now()))" + skips:                                        "",
		"INSERT INTO r VALUES (10, 0) ON CONFLICT (k, at) DO UPDATE SET v = r.v + 1":                            "",
		"INSERT INTO daily VALUES (1)" + skips:                                                                  "",
		strings.Replace(unguarded, "$1, $2", "2, 0", 1):                                                         "",
		"UPDATE t SET at = now() WHERE k = 3 AND at < now() - interval '1 minute'":                              "",
		"UPDATE t SET at = now() + interval '1 minute' WHERE k = 4 AND at < now()":                              "",
	}
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		clients, sent := s.crowd(s.proxied(), 2*len(codes)).clients, []string{}
		for _, client := range clients {
			client.MustQuery(t, "PREPARE reading AS INSERT INTO r VALUES ($1, -1, $2)"+skips)
		}
		resume := s.paused()
		for _, client := range clients[len(codes):] { // any earlier, a pause would wait for it
			client.MustQuery(t, "BEGIN")
		}
		for sql := range codes {
			harness.Must(t, clients[len(sent)].Send(harness.Query("BEGIN; SELECT 1; "+sql+"; COMMIT")))
			harness.Must(t, clients[len(codes)+len(sent)].Send(append(harness.Extended("SELECT 2"), harness.Extended(sql)...)))
			sent = append(sent, sql)
		}
		harness.Eventually(t, "all to wait", func() bool { return int(s.metrics().Sum("pgcarpool_backend_waiters")) >= len(clients) })
		time.Sleep(time.Second) // the stimulus
		resume()
		var answered sync.WaitGroup
		for i, client := range clients {
			answered.Go(func() {
				sql := sent[i%len(sent)]
				if replies := client.Receive(); replies.Code() != codes[sql] {
					t.Errorf("%s: want %q, got:\n%v", sql, codes[sql], replies)
				}
				client.Query("ROLLBACK")
			})
		}
		answered.Wait()
		s.expectNone("refused writes have taken effect", "(SELECT v FROM t UNION ALL SELECT v FROM r) x WHERE v < 0")
	}, usersMaxHold)
}

// The node answers a BEGIN itself. If it then holds that back, the transaction's time is late however soon its write gets a backend.
func TestWriteIsRefusedOnlyIfItsBeginWasHeld(t *testing.T) {
	eachStage(t, []string{stateSchema}, func(t *testing.T, s *stage) {
		s.warmState(guarded)
		for _, code := range []string{codeLate, ""} {
			client, resume := s.proxied().Dial(t), func() {}
			if code == codeLate {
				resume = s.paused()
			}
			client.MustQuery(t, "BEGIN")
			if code == "" {
				harness.Eventually(t, "the block to begin", func() bool {
					return s.count("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction'") > 0
				})
			}
			time.Sleep(time.Second) // the stimulus
			resume()
			harness.Must(t, client.Send(stateRow(guarded, 1, 1)))
			expect(t, client, code)
			client.MustQuery(t, "ROLLBACK")
		}
	}, usersMaxHold)
}

func TestRowsWithAnIDInTheirKeyAreNotHeldApart(t *testing.T) {
	const maker = `CREATE FUNCTION sortable() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN extract(epoch FROM clock_timestamp()) || md5(random()::text); END'`
	eachNamed(t, map[string]string{
		"an identity": "bigint GENERATED ALWAYS AS IDENTITY",
		"a text":      "text DEFAULT gen_random_uuid()",
		"a function":  "text DEFAULT sortable()",
	}, func(t *testing.T, id string) {
		schema := []string{maker, "CREATE TABLE t (k int, id " + id + ", at timestamptz(3) DEFAULT now(), PRIMARY KEY (id, at)); GRANT ALL ON t TO writer"}
		eachStage(t, schema, expectNotHeldApart)
	})
}

// Each table has a key in whole seconds, and gets two statements a second apart during a pause. Both must be stored.
// Only one whose trigger reads the running clock may be refused instead, and then nothing of it is stored.
func TestTriggersAndSpellingsHideNoRoundedKey(t *testing.T) {
	const (
		stamp, epoch = "to_char(clock_timestamp(), 'SSSS')", "extract(epoch FROM clock_timestamp())"
		code, timed  = "code text UNIQUE", "id uuid UNIQUE, at bigint, UNIQUE (k, at)"
		seconds      = "at timestamp(0) DEFAULT now(), "
		same, others = "(k) VALUES (1)", "(k, name) VALUES (1, 'Ab')|(k, name) VALUES (2, 'aB')"
	)
	forms := map[string]struct{ columns, body, rows string }{
		"time_alone":     {code, "NEW.code := " + stamp, same},
		"unrelated":      {code, "NEW.name := trim(NEW.name); NEW.code := " + stamp, others},
		"part_of_a_name": {code, "NEW.code := upper(left(NEW.name, 1)) || " + stamp, others},
		"null_is_filled": {code, "NEW.code := NEW.k || " + stamp, "(k, code) VALUES (1, NULL)"},
		"a_variable":     {code, "v := " + stamp + "; NEW.code := v", others},
		"an_alias":       {code, "v := " + stamp + "; NEW.code := w", others},
		"to_an_alias":    {code, "w := " + stamp + "; NEW.code := v", others},
		"id_as_fallback": {"id serial, " + code, "NEW.code := coalesce(NEW.k, NEW.id) || " + stamp, same},
		"part_of_an_id":  {"id serial, " + code, "NEW.code := NEW.id / 1000 || " + stamp, same},
		"helper_chooses": {seconds + "UNIQUE (name, at)", "NEW.name := or_uuid(NEW.k)", same},
		"value_chooses":  {seconds + "UNIQUE (name, at)", "", "(name) VALUES (coalesce('a', gen_random_uuid()::text))"},
		"a_helper":       {code, "NEW.code := label()", others},
		"another_column": {code, "NEW.name := " + stamp + "; NEW.code := NEW.name", same},
		"one_digit":      {code, "NEW.code := " + stamp + " || floor(random())", same},
		"over_a_serial":  {"id bigserial UNIQUE", "NEW.id := " + epoch, same},
		"either":         {code, "IF NEW.k = 0 THEN NEW.code := gen_random_uuid(); ELSE NEW.code := " + stamp + "; END IF", same},
		"by_case":        {code, "NEW.code := CASE WHEN NEW.k = 0 THEN gen_random_uuid()::text ELSE " + stamp + " END", same},
		"beside_a_uuid":  {timed, "NEW.id := gen_random_uuid(); NEW.at := " + epoch, same},
		"one_select":     {timed, "SELECT gen_random_uuid(), " + epoch + " INTO NEW.id, NEW.at", same},
		"id_is_sent":     {seconds + "id uuid, UNIQUE (id, at)", "NEW.id := coalesce(NEW.id, gen_random_uuid())", "(id) VALUES ('00000000-0000-0000-0000-000000000001')"},
		"lowered":        {seconds + "UNIQUE (name, at)", "NEW.name := lower(NEW.name)", others},
		"generated":      {seconds + "low text GENERATED ALWAYS AS (lower(name)) STORED, UNIQUE (low, at)", "", others},
		"two_scales":     {seconds + "n numeric, UNIQUE (n, at)", "", "(n) VALUES (1.0)|(n) VALUES (1.00)"},
		"units_overlap":  {seconds + "UNIQUE (k, at)", "", "(k) VALUES (1), (2)|(k) VALUES (2), (3)"},
		"unit_and_row":   {seconds + "UNIQUE (k, at)", "", "(k) VALUES (1), (2)|(k) VALUES (2)"},
	}
	schema := []string{"CREATE FUNCTION label() RETURNS text RETURN " + stamp, "CREATE FUNCTION or_uuid(k int) RETURNS text RETURN coalesce(k::text, gen_random_uuid()::text)"}
	for name, f := range forms {
		if schema = append(schema, fmt.Sprintf("CREATE TABLE %s (k int, name text, %s)", name, f.columns)); f.body != "" {
			schema = append(schema, fmt.Sprintf(`CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE v text; w ALIAS FOR v; BEGIN %s; RETURN NEW; END$$;
				CREATE TRIGGER fill BEFORE INSERT ON %[1]s FOR EACH ROW EXECUTE FUNCTION %[1]s()`, name, f.body))
		}
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		clients, resume := s.crowd(s.proxied(), 2*len(forms)).clients, s.paused()
		sent, want, tables := 0, map[string]int{}, []string{}
		for round := range 2 {
			time.Sleep(time.Duration(round) * time.Second)
			for name, f := range forms {
				both := strings.Split(f.rows, "|")
				rows := both[round%len(both)]
				harness.Must(t, clients[sent].Send(harness.Query("INSERT INTO "+name+" "+rows+" ON CONFLICT DO NOTHING")))
				tables = append(tables, name)
				sent, want[name] = sent+1, want[name]+1+strings.Count(rows, "), (")
			}
			harness.Eventually(t, "the rows to be parked", func() bool { return s.metrics().Parked() == sent })
		}
		resume()
		for i, client := range clients {
			replies, body := client.Receive(), forms[tables[i]].body
			if replies.Code() == codeLate && (strings.Contains(body, "clock_timestamp") || strings.Contains(body, "label()")) {
				want[tables[i]]--
			} else if replies.Failed() {
				t.Errorf("%s: %v", tables[i], replies)
			}
		}
		for name, rows := range want {
			if stored := s.count("SELECT count(*) FROM " + name); stored != rows {
				t.Errorf("%s: %d of %d rows were stored", name, stored, rows)
			}
		}
	}, append([]string{usersMaxHold}, harness.OutwaitLocks...)...)
}

// Each trigger also stamps its row with the running clock, which cannot make two keys meet.
func TestRowsWhoseTriggerMakesATimelessKeyAreNotHeldApart(t *testing.T) {
	eachNamed(t, map[string]string{
		"a UUID":         "NEW.id := gen_random_uuid()",
		"if missing":     "IF NEW.id IS NULL THEN NEW.id := sortable(); END IF",
		"by coalesce":    "NEW.id := coalesce(NEW.id, sortable())",
		"a slug":         "v := CASE WHEN NEW.k > 0 THEN 'a' ELSE 'b' END; NEW.id := v || NEW.n",
		"a replaced row": "NEW.at := clock_timestamp(); RETURN coalesce(NEW, OLD)",
		"of a serial":    "NEW.id := NEW.n || to_char(clock_timestamp(), 'SSSS')",
	}, func(t *testing.T, body string) {
		schema := []string{`CREATE FUNCTION sortable() RETURNS text RETURN clock_timestamp()::text || gen_random_uuid();
			CREATE TABLE t (k int, id text UNIQUE, n bigserial, at timestamptz); GRANT ALL ON t, t_n_seq TO writer;
			CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE v text; BEGIN ` + body + `; NEW.at := clock_timestamp(); RETURN NEW; END$$;
			CREATE TRIGGER fill BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION fill()`}
		eachStage(t, schema, expectNotHeldApart)
	})
}

func expectNotHeldApart(t *testing.T, s *stage) {
	row := numbered("INSERT INTO t VALUES ($1)")
	harness.Eventually(t, "two rows that came apart to share a commit", func() bool {
		clients, resume := s.crowd(s.proxied().As("writer", ""), 2).clients, s.paused()
		for i, client := range clients {
			harness.Must(t, client.Send(row(0)))
			harness.Eventually(t, "the row to be parked", func() bool { return s.metrics().Parked() > i })
			time.Sleep(time.Millisecond)
		}
		resume()
		for _, client := range clients {
			expect(t, client, "")
			client.Close()
		}
		return s.count("SELECT count(*) - count(DISTINCT xmin::text) FROM t") > 0
	})
}
