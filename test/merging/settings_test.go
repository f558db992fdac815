package merging

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestSettings sends rows of clients with unlike settings at once, a few and then many, so that each
// encoding meets them. The cases have no keys that repeated rows could collide on.
func TestSettings(t *testing.T) {
	t.Parallel()
	eachCase(t, "settings", func(t *testing.T, pg *harness.Postgres, c testCase) {
		c.play(t, pg, func(s *stage) {
			s.compare(c.inserts, false)
			r := s.compareAbreast(c.inserts)
			c.checkCodes(t, r)
			c.how.check(s, r, false)
			const many = 72
			r = s.connect(s.proxied(), slices.Repeat(c.inserts, many/len(c.inserts)))
			s.play(r, s.abreast)
			s.check("abreast", r, true, func(i int) harness.Transcript { return s.alone(r.inserts[i]) })
		})
	})
}
