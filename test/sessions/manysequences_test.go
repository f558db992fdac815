package sessions

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const manySequences = 200

// forSequences fills in a format for the number of each table.
func forSequences(format string) (texts []string) {
	for n := range manySequences {
		texts = append(texts, fmt.Sprintf(format, n))
	}
	return texts
}

// drawnFromMany returns a client that has drawn 1 from each table's sequence, in a transaction each.
func drawnFromMany(t *testing.T, pg *harness.Postgres) *harness.Client {
	s := bareStage(t, pg)
	s.behind.Exec(t, forSequences("CREATE TABLE many%d (id serial, n int)")...)
	c := s.proxied.Dial(t)
	for _, sql := range forSequences("BEGIN; INSERT INTO many%d (n) VALUES (1); COMMIT") {
		c.MustQuery(t, sql)
	}
	return c
}

func TestCurrvalOfManySequences(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		c := drawnFromMany(t, pg)
		expectSum := func(sum int) {
			t.Helper()
			for _, call := range []string{"currval('many%d_id_seq')", "currval(pg_get_serial_sequence('public.MANY%d', 'id'))", "currval('many' || %d || '_id_seq')"} {
				expectValues(t, c, "SELECT "+strings.Join(forSequences(call), " + "), strconv.Itoa(sum))
			}
		}
		expectSum(manySequences)
		c.MustQuery(t, "SELECT nextval(oid) FROM pg_class WHERE relname IN ('many100_id_seq', 'many101_id_seq')")
		expectSum(manySequences + 2)
		c.MustQuery(t, strings.Join(forSequences("INSERT INTO many%d (n) SELECT 2"), ";"))
		expectSum(2*manySequences + 2)
	})
}

func TestCallsOfCurrvalDoNotGrowWithTheSequences(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		const calls = 3 * manySequences
		c := drawnFromMany(t, pg)
		for _, call := range []string{`currval('"many%d_id_seq"'::regclass)`, "currval(pg_get_serial_sequence('many%d', 'id'))"} {
			list := strings.Repeat(", "+strings.Join(forSequences(call), ", "), calls/manySequences)
			expectValues(t, c, fmt.Sprintf("SELECT length(current_query()) / %d < 3000, least(2%s)", calls, list), "t|1")
		}
	})
}

func TestCurrvalLocksFewOtherSequences(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		c := drawnFromMany(t, pg)
		for i, before := range []string{"SELECT", "SELECT pg_advisory_lock(1)"} {
			c.MustQuery(t, before)
			c.MustQuery(t, "BEGIN; SELECT nextval(oid) FROM pg_class WHERE relname = 'many100_id_seq'")
			expectValues(t, c, "SELECT currval('many' || 100 || '_id_seq'), currval('many101_id_seq')", fmt.Sprintf("%d|1", 2+i))
			expectValues(t, c, "SELECT count(*) < 100 FROM pg_locks JOIN pg_sequence ON relation = seqrelid WHERE pid = pg_backend_pid()", "t")
			c.MustQuery(t, "COMMIT")
		}
	})
}

func TestCurrvalOfARenamedOneOfManySequences(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		expectValues(t, drawnFromMany(t, pg), "ALTER SEQUENCE many100_id_seq RENAME TO renamed; SELECT currval('renamed')", "1")
	})
}

func TestPinnedClientHasCurrvalOfManySequences(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		c := drawnFromMany(t, pg)
		c.MustQuery(t, "SELECT pg_advisory_lock(1)")
		for drawn := range 3 {
			expectValues(t, c, "SELECT sum(currval(seqrelid)) FROM pg_sequence WHERE seqrelid::regclass::text LIKE 'many%'", strconv.Itoa(manySequences+drawn))
			c.MustQuery(t, "SELECT nextval('many0_id_seq')")
		}

		// No count shows a draw from the backend's cache.
		c.MustQuery(t, "CREATE SEQUENCE cached CACHE 10; SELECT nextval('cached')")
		c.MustQuery(t, "SELECT "+strings.Join(forSequences("nextval('many%d_id_seq')"), "+"))
		expectValues(t, c, "SELECT nextval('cached'), currval('cach' || 'ed')", "2|2")
		c.MustQuery(t, "SELECT pg_sleep(0.5)") // for a new mark
		c.MustQuery(t, "SELECT nextval(reverse('dehcac')), nextval('many0_id_seq')")
		c.MustQuery(t, "SELECT pg_advisory_unlock(1)")
		expectValues(t, c, "SELECT currval('cached')", "3")
	})
}
