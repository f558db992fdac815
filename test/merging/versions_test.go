package merging

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestUpsertsOfAKeySeeEachOthersTimesAsOlder(t *testing.T) {
	const clients = 20
	schema := []string{"CREATE TABLE t (k int PRIMARY KEY, hits int DEFAULT 1, seen timestamptz DEFAULT now())"}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		upsert := harness.Query(`INSERT INTO t (k) VALUES (1) ON CONFLICT (k) DO UPDATE
			SET seen = excluded.seen, hits = CASE WHEN t.seen <> excluded.seen THEN t.hits + 1 ELSE t.hits END`)
		expect(t, s.send(s.proxied(), upsert), "")
		for _, client := range s.gather(s.proxied(), slices.Repeat([]harness.Step{upsert}, clients)...) {
			expect(t, client, "")
		}
		if hits := s.count("SELECT hits FROM t"); hits != 1+clients {
			t.Errorf("%d upserts counted %d hits", 1+clients, hits)
		}
	})
}
