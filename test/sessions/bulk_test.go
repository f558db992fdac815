package sessions

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The query that a rewritten call may run looks into pg_sequence, which the server counts.
func TestLastvalRunsNoQueryForEachRow(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		s.behind.Exec(t, "CREATE TABLE parted (n bigint) PARTITION BY RANGE (n); CREATE TABLE part PARTITION OF parted DEFAULT")
		for _, insert := range []string{"keyless SELECT lastval()", "parted SELECT lastval()", "child (parent) SELECT least(lastval(), 1)"} {
			harness.Eventually(t, "an insert that no ANALYZE disturbs", func() bool {
				c.MustQuery(t, "INSERT INTO t (v) VALUES ('a')")
				counts := c.MustQuery(t, "INSERT INTO "+insert+" FROM generate_series(1, 20) "+
					"RETURNING pg_stat_get_xact_numscans('pg_sequence_seqrelid_index'::regclass) + pg_stat_get_xact_numscans('pg_sequence'::regclass)")
				return len(counts) == 20 && len(slices.Compact(counts[1:])) == 1
			})
		}
	})
}

// Only the proof can know of a draw that comes later than the second row.
func TestLastvalSeesALateDrawByANewTrigger(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.Exec(t, "CREATE TABLE late (n int, seen bigint); CREATE SEQUENCE old START 50; CREATE SEQUENCE new",
			"CREATE FUNCTION draw_late() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('new'); RETURN NEW; END $$")
		const insert = "INSERT INTO late SELECT n, lastval() FROM generate_series(1, 5) n RETURNING seen"
		c := s.proxied.Dial(t)
		c.MustQuery(t, "SELECT nextval('old')")
		expectValues(t, c, insert, "50", "50", "50", "50", "50")
		s.behind.Exec(t, "CREATE TRIGGER draw BEFORE INSERT ON late FOR EACH ROW WHEN (NEW.n = 4) EXECUTE FUNCTION draw_late()")
		expectValues(t, c, insert, "50", "50", "50", "50", "1")
	})
}

// The default comes after the proxy's check of the catalog has taken its snapshot.
func TestLastvalSeesADefaultThatIsAddedMeanwhile(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		for table, begin := range map[string]string{"alone": "", "committed": "BEGIN; SELECT 2", "repeatable": "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 2"} {
			s.behind.Exec(t, "CREATE TABLE "+table+" (seen bigint, id bigint)", "CREATE SEQUENCE "+table+"_old START 50", "CREATE SEQUENCE "+table+"_new")
			c, migration := s.proxied.Dial(t), s.behind.Dial(t)
			insert := "INSERT INTO " + table + " SELECT lastval() FROM generate_series(1, 3) RETURNING seen"
			for _, sql := range []string{"SELECT nextval('" + table + "_old')", insert, begin} {
				c.MustQuery(t, sql)
			}
			migration.MustQuery(t, "BEGIN; ALTER TABLE "+table+" ALTER id SET DEFAULT nextval('"+table+"_new')")
			harness.Must(t, c.Send(harness.Query(insert)))
			harness.Eventually(t, "the insert to wait", func() bool {
				return migration.MustQuery(t, "SELECT FROM pg_locks WHERE NOT granted AND relation = '"+table+"'::regclass AND pg_backend_pid() = ANY (pg_blocking_pids(pid))") != nil
			})
			migration.MustQuery(t, "COMMIT")
			if replies := c.Receive(); !slices.Equal(replies.Rows(), []string{"50", "1", "2"}) {
				t.Errorf("%s:\n%v", table, replies)
			}
			c.Close()
		}
	})
}
