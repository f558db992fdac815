package merging

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestUpsertsOfAKeySeeEachOthersTimesAsOlder(t *testing.T) {
	const clients = 20
	schema := []string{"CREATE TABLE t (k int PRIMARY KEY, hits int DEFAULT 1, seen timestamptz DEFAULT now(), runs int DEFAULT 1)"}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		upsert := harness.Query(`INSERT INTO t (k) VALUES (1) ON CONFLICT (k) DO UPDATE
			SET seen = excluded.seen, runs = t.runs + 1, hits = CASE WHEN t.seen <> excluded.seen THEN t.hits + 1 ELSE t.hits END`)
		expect(t, s.send(s.proxied(), upsert), "")
		for _, client := range s.gather(s.proxied(), slices.Repeat([]harness.Step{upsert}, clients)...) {
			expect(t, client, "")
		}
		if runs, hits := s.count("SELECT runs FROM t"), s.count("SELECT hits FROM t"); runs != 1+clients || hits != runs {
			t.Errorf("of %d upserts %d have run, and %d with another time than the last", 1+clients, runs, hits)
		}
	})
}
