package merging

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// An insert locks its table before it draws an ID. So whoever holds the table
// may read or move the sequence, and knows that no older ID is still to come.
func TestCopyDrawsNoIDWhileItsTableIsLocked(t *testing.T) {
	t.Parallel()
	const table = "CREATE TABLE t (id bigserial PRIMARY KEY, v int)"
	schemas := map[string]string{
		"plain":       table,
		"partitioned": table + " PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF t DEFAULT",
	}
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		for name, schema := range schemas {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				moveSequenceUnderCopy(t, newCopyStage(t, pg, []string{schema}))
			})
		}
	})
}

func moveSequenceUnderCopy(t *testing.T, s *copyStage) {
	inserts := slices.Repeat([]insert{statement{sql: "INSERT INTO t (v) VALUES ($1) RETURNING id"}.with(1)}, 40)
	s.compare(inserts[:1], false)
	if r, copied := s.bulk(inserts, ""); !copied {
		t.Fatalf("no COPY was tried: %s", r.summary())
	}

	last := s.tables.count(t, "SELECT last_value FROM t_id_seq")
	const leap = 1000
	move := fmt.Sprintf("ASSERT (SELECT last_value FROM t_id_seq) = %d, 'IDs were drawn'; PERFORM setval('t_id_seq', %d);", last, last+leap)
	moveOnceAwaited := strings.Replace(commitOnceAwaited, "END LOOP;", "END LOOP; "+move, 1)
	r := s.connect(s.proxied(), inserts)
	s.operator.MustQuery(t, "PAUSE")
	s.sendHeld(r, func() {
		s.tables.lock(t)
		harness.Must(t, s.tables.admin.Send(harness.Query(moveOnceAwaited)))
		s.operator.MustQuery(t, "RESUME")
		expect(t, s.tables.admin, "")
	})
	if r.stores() != len(inserts) {
		t.Fatalf("not all rows were stored:\n%v", r.replies)
	}
	if first := s.tables.count(t, "SELECT min(id) FROM t"); first <= last+leap {
		t.Errorf("a row has ID %d, though the sequence was moved to %d before the table was unlocked", first, last+leap)
	}
}
