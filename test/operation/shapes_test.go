package operation

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// counted adds up the inserts that SHOW SHAPES has for a table.
func (s site) counted(t *testing.T, table string) (inserts int) {
	t.Helper()
	for _, row := range s.show(t, "SHAPES", "table", "inserts") {
		if name, count, _ := strings.Cut(row, "|"); name == table || name == "public."+table {
			n, err := strconv.Atoi(count)
			harness.Must(t, err)
			inserts += n
		}
	}
	return inserts
}

func TestShowShapesKeepsCountingAcrossDDL(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	client, sent := s.proxied.Dial(t), 0
	for _, ddl := range []string{"SELECT", "ALTER TABLE events ADD extra int", "CREATE INDEX ON events (n)", "TRUNCATE events"} {
		s.direct.Exec(t, ddl)
		before := s.Metrics(t)
		harness.Eventually(t, "inserts to merge after "+ddl, func() bool {
			client.MustQuery(t, insertEvent)
			sent++
			return s.Metrics(t).Since(before).Inserts("merged") >= 10
		})
		if got := s.counted(t, "events"); got != sent {
			t.Errorf("after %s: %d inserts are shown, of %d", ddl, got, sent)
		}
	}
	if merged := slices.DeleteFunc(s.show(t, "SHAPES", "merged"), func(v string) bool { return v != "true" }); len(merged) != 1 {
		t.Errorf("one statement has %d rows that merge", len(merged))
	}
}

func TestShowShapesKeepsABusyTableThroughABurstOfOthers(t *testing.T) {
	t.Parallel()
	const busy, others = 200, 1100
	s := newSite(t, "--max-insert-forms=100")
	s.direct.Exec(t, fmt.Sprintf(`CREATE TABLE other (n int);
		DO $$ BEGIN FOR i IN 1..%d LOOP EXECUTE format('CREATE VIEW view_%%s AS TABLE other', i); END LOOP; END $$`, others))
	client := s.proxied.Dial(t)
	for range busy {
		client.MustQuery(t, insertEvent)
		client.MustQuery(t, "INSERT INTO audited VALUES (1)")
	}
	for i := range others {
		client.MustQuery(t, fmt.Sprintf("INSERT INTO view_%d VALUES (1)", i+1))
		client.MustQuery(t, fmt.Sprintf("INSERT INTO other VALUES (1) RETURNING n AS name_%d", i%300))
	}
	for table, want := range map[string]int{"events": busy, "audited": busy} {
		if got := s.counted(t, table); got != want {
			t.Errorf("%d inserts into %s are shown, of %d", got, table, want)
		}
	}
}
