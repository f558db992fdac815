package merging

import (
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
		eachStage(t, schema, func(t *testing.T, s *stage) {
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
		})
	})
}
