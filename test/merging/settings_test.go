package merging

import (
	"fmt"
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

// Each zone has statements of its own, of which a backend keeps only so many.
func TestClientsInMoreZonesThanFormsAreKept(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (zone text, at timestamptz)"}, func(t *testing.T, s *stage) {
		const zones = 300
		var clients []*harness.Client
		for n := range zones {
			zone := fmt.Sprintf("ABC%d:%02d", n/60, n%60)
			clients = append(clients, s.send(s.proxied().With("TimeZone", zone), harness.Extended("INSERT INTO t VALUES ($1, $2)", zone, "2030-01-10 09:00")))
		}
		for _, client := range clients {
			expect(t, client, "")
		}
		if right := s.count("SELECT count(*) FROM t WHERE at AT TIME ZONE zone = '2030-01-10 09:00'"); right != zones {
			t.Errorf("%d of %d rows have their client's time", right, zones)
		}
	}, "--max-insert-forms", "16")
}

// Each of these rows has a flush to itself. If they passed through for that, they could wait for one lock on all of the sessions' backends.
func TestLoneRowsOfManyZonesDoNotPassThrough(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int)"}, func(t *testing.T, s *stage) {
		var clients []*harness.Client
		for n := range 10 {
			clients = append(clients, s.proxied().With("TimeZone", fmt.Sprint("ABC", n)).Dial(t))
		}
		for _, client := range clients {
			harness.Eventually(t, "a row to merge", func() bool { return s.proxy.Merges(t, func() { client.MustQuery(t, "INSERT INTO t VALUES (0)") }) })
		}
		s.admin("DELETE FROM t")
		before, turns := s.metrics(), slices.Repeat(clients, 70)
		for k, client := range turns {
			client.MustQuery(t, fmt.Sprintf("INSERT INTO t VALUES (%d)", k))
		}
		if passed := s.metrics().Since(before).Inserts("passed"); passed > 0 {
			t.Errorf("%d rows have passed through", passed)
		}
		if rows, distinct := s.count("SELECT count(*) FROM t"), s.count("SELECT count(DISTINCT k) FROM t"); rows != len(turns) || distinct != rows {
			t.Errorf("%d rows were sent, and the table has %d with %d keys", len(turns), rows, distinct)
		}
	}, fewBackends...)
}
