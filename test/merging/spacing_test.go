package merging

import (
	"fmt"
	"strings"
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

// Each table has a key in whole seconds, and gets two statements a second apart during a pause.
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
		sent, want := 0, map[string]int{}
		for round := range 2 {
			time.Sleep(time.Duration(round) * time.Second)
			for name, f := range forms {
				both := strings.Split(f.rows, "|")
				rows := both[round%len(both)]
				harness.Must(t, clients[sent].Send(harness.Query("INSERT INTO "+name+" "+rows+" ON CONFLICT DO NOTHING")))
				sent, want[name] = sent+1, want[name]+1+strings.Count(rows, "), (")
			}
			harness.Eventually(t, "the rows to be parked", func() bool { return s.metrics().Parked() == sent })
		}
		resume()
		for _, client := range clients {
			expect(t, client, "")
		}
		for name, rows := range want {
			if stored := s.count("SELECT count(*) FROM " + name); stored != rows {
				t.Errorf("%s: %d of %d rows were stored", name, stored, rows)
			}
		}
	}, harness.OutwaitLocks...)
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
