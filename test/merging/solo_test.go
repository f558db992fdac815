package merging

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestBusyRowsThatSeeTheirTransactionGetOneEach(t *testing.T) {
	schema := []string{
		"CREATE TABLE t (id bigserial, k int UNIQUE, made timestamptz DEFAULT now(), updated timestamptz, zone text, shown text)",
		"CREATE TABLE log (id bigserial, k int, at timestamptz DEFAULT now(), tx xid8 DEFAULT pg_current_xact_id())",
		`CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			NEW.updated := now(); NEW.shown := to_char(now(), 'OF'); INSERT INTO log (k) VALUES (NEW.k); PERFORM pg_notify('t', ''); RETURN NEW; END$$`,
		"CREATE TRIGGER fired BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION fired()",
		"INSERT INTO t (k) VALUES (0); DELETE FROM log",
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		const repeats = 20
		c, listener, stored := &crowd{s: s}, s.direct.Dial(t), 0
		listener.MustQuery(t, "LISTEN t")
		for _, zone := range []string{"UTC", "Asia/Kolkata"} {
			c.clients = append(c.clients, s.crowd(s.proxied().With("TimeZone", zone), 16).clients...)
		}
		harness.Eventually(t, "rows to share a check", func() bool {
			made := c.send(10*len(c.clients), func(n int) harness.Step {
				if n%repeats == 0 {
					n = 0
				}
				return harness.Extended("INSERT INTO t (k) VALUES ($1) RETURNING k, shown", n)
			})
			expectCodes(t, made, func(n int) string { return map[bool]string{true: "23505"}[n%repeats == 0] })
			for i, e := range made {
				if e.replies.Failed() {
					continue
				}
				if stored++; fmt.Sprint(e.replies.Rows()) != fmt.Sprintf("[%d|%s]", e.n, []string{"+00", "+05:30"}[2*e.client/len(c.clients)]) {
					t.Fatalf("row %d of client %d got %v", e.n, e.client, e.replies)
				}
				if i+1 == len(made) || made[i+1].client != e.client {
					if last := c.clients[e.client].MustQuery(t, "SELECT lastval()"); s.count("SELECT k FROM log WHERE id = "+last[0]) != e.n {
						t.Fatalf("lastval() gives %s behind row %d", last, e.n)
					}
				}
			}
			return s.metrics().Sum("pgcarpool_solo_rows_total", `check="shared"`) >= float64(len(c.clients))
		})
		for what, sql := range map[string]string{
			"rows":         "SELECT count(*) FROM log",
			"transactions": "SELECT count(DISTINCT tx) FROM log",
			"whole rows":   "SELECT count(*) FROM t JOIN log USING (k) WHERE made = updated AND made = at AND t.xmin = tx::xid",
		} {
			if n := s.count(sql); n != stored {
				t.Errorf("%d rows were stored, and there are %d %s", stored, n, what)
			}
		}
		heard := 0
		harness.Eventually(t, "a notification for each of "+strconv.Itoa(stored)+" rows", func() bool {
			heard += len(listener.Do(harness.Query("")).Lines("NotificationResponse"))
			return heard == stored
		})
		if merged := s.metrics().Inserts("merged"); merged > 0 {
			t.Errorf("%d rows count as merged", merged)
		}
	})
}

// A flush cannot set a solo row's time back, and only a session refuses one that is late.
func TestRowsGoSoloUnlessTheirTimeMayDecide(t *testing.T) {
	schema := []string{
		"CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW IS DISTINCT FROM OLD THEN NEW.at := now(); END IF; RETURN NEW; END'",
		"CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF OLD.at > now() THEN NEW.v := OLD.v; END IF; RETURN NEW; END'",
	}
	for table, of := range map[string][2]string{"stamped": {"k", "stamp"}, "guarded": {"k", "guard"}, "timed": {"k, at", "stamp"}} {
		schema = append(schema, fmt.Sprintf(`CREATE TABLE %[1]s (k int, v int, at timestamptz(1), PRIMARY KEY (%[2]s)); INSERT INTO %[1]s SELECT generate_series(0, 99), 0, now();
			CREATE TRIGGER t BEFORE INSERT OR UPDATE ON %[1]s FOR EACH ROW EXECUTE FUNCTION %[3]s()`, table, of[0], of[1]))
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		c := s.crowd(s.proxied(), 16)
		solo := func(sql string) float64 {
			before := s.metrics()
			expectCodes(t, c.send(200, func(n int) harness.Step { return harness.Extended(sql, n%100, n) }), nil)
			s.awaitStudies()
			return s.metrics().Since(before).Sum("pgcarpool_solo_rows_total")
		}
		var updates, upserts float64 // each has its own trials
		harness.Eventually(t, "updates and upserts to go solo", func() bool {
			for _, sql := range []string{
				"UPDATE guarded SET v = $2, at = now() WHERE k = $1",
				"UPDATE stamped SET v = $2 WHERE k = $1 AND at < now()",
				"INSERT INTO timed (k, v) VALUES ($1, $2) ON CONFLICT DO NOTHING",
			} {
				if n := solo(sql) + solo(sql); n > 0 {
					t.Fatalf("%s: %v rows have gone solo", sql, n)
				}
			}
			const update, upsert = "UPDATE stamped SET v = $2 WHERE k = $1", "INSERT INTO stamped (k, v) VALUES ($1, $2) ON CONFLICT (k) DO UPDATE SET v = $2"
			updates, upserts = updates+solo(update)+solo(update), upserts+solo(upsert)+solo(upsert)
			return updates > 0 && upserts > 0
		})
	})
}

func TestRowsOfFewClientsStopGoingSolo(t *testing.T) {
	schema := []string{
		"CREATE TABLE t (k int, at timestamptz)",
		"CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := now(); RETURN NEW; END'",
		"CREATE TRIGGER stamp BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION stamp()",
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		c := s.crowd(s.proxied(), 3)
		goSolo := func() bool {
			before := s.metrics()
			expectCodes(t, c.send(60, func(n int) harness.Step { return harness.Extended("INSERT INTO t VALUES ($1)", n) }), nil)
			return s.metrics().Since(before).Sum("pgcarpool_solo_rows_total") > 0
		}
		harness.Eventually(t, "a trial", goSolo)
		harness.Eventually(t, "its end", func() bool { return !goSolo() })
		harness.Eventually(t, "another trial", goSolo)
	})
}
