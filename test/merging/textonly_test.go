package merging

import (
	"testing"
	"time"
)

// A binary COPY into this table fails whatever its rows are, so a pause is no reason to try it again.
func TestTextOnlyColumnFailsNoFlushAfterAPause(t *testing.T) {
	eachStage(t, []string{"CREATE EXTENSION seg; CREATE TABLE t (id bigserial, k int, v seg)"}, func(t *testing.T, s *stage) {
		const waves = 10
		c, row := s.crowd(s.proxied(), 150), numbered("INSERT INTO t (k) VALUES ($1)")
		c.warm(row)
		for range waves {
			expectCodes(t, c.abreast(row), nil)
			time.Sleep(500 * time.Millisecond) // the stimulus
		}
		if failed := s.metrics().Flushes("rolled_back"); failed >= waves/2 {
			t.Errorf("%d waves of good rows cost %d failed flushes", waves, failed)
		}
		s.expectFewIDs()
	}, fewBackends...)
}
