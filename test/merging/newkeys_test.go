package merging

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// After many new keys a node copies upserts without a probe. An old key must then still update its row.
func TestOldKeysAfterManyNewOnes(t *testing.T) {
	const upsert = "INSERT INTO t (k) VALUES ($1) ON CONFLICT (k) DO UPDATE SET hits = t.hits + 1 RETURNING id, k, hits"
	eachStage(t, []string{"CREATE TABLE t (id uuid DEFAULT gen_random_uuid(), k int PRIMARY KEY, hits int DEFAULT 1)"}, func(t *testing.T, s *stage) {
		const newKeys = 24_000
		c := s.crowd(s.proxied(), 200)
		row := func(n int) harness.Step {
			if n > newKeys && n%10 == 0 {
				n -= newKeys / 2
			}
			return harness.Extended(upsert, int4(n))
		}
		made := slices.Concat(c.send(newKeys, row), c.abreast(row), c.send(2000, row))
		expectCodes(t, made, nil)
		var got []string
		for _, e := range made {
			got = append(got, e.replies.Rows()...)
		}
		want := s.direct.Rows(t, "SELECT id, k, generate_series(1, hits) FROM t")
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Errorf("%d replies such as %s differ from the table's %d versions, such as %s", len(got), got[0], len(want), want[0])
		}
		if s.count("SELECT count(*) FROM t WHERE hits = 2") == 0 || s.metrics().Sum("pgcarpool_flushed_rows_total", `encoding="copy"`) == 0 {
			t.Error("no row was updated, or none was copied")
		}
	})
}
