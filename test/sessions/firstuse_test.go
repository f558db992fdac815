package sessions

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const manyPartitions = `CREATE TABLE parted (id serial, n int PRIMARY KEY CHECK (n >= 0), parent int) PARTITION BY LIST (n);
CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1); ALTER TABLE parted ADD FOREIGN KEY (parent) REFERENCES parents;
DO $$BEGIN FOR n IN 0..39 LOOP EXECUTE format('CREATE TABLE part%s PARTITION OF parted FOR VALUES IN (%1$s)', n); END LOOP; END$$`

// A backend that meets a partition reads its definition. That is a reason for a sweep only if some relation has changed.
func TestFirstUseOfAPartitionIsToldFromDDL(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		s.behind.Exec(t, manyPartitions)
		c, next := s.proxied.Dial(t), 0
		insert := func(rows int) (sweeps int) {
			before := s.probes(t, "tripped")
			for range rows {
				c.MustQuery(t, fmt.Sprintf("BEGIN; INSERT INTO parted (n, parent) VALUES (%d, 1); COMMIT", next))
				c.MustQuery(t, ";") // answered once the backend is back
				next++
			}
			return s.probes(t, "tripped") - before
		}
		insert(8)
		if sweeps := insert(30); sweeps > 10 { // on a slow machine the server may zero its counts in the middle of some
			t.Errorf("30 partitions cost %v sweeps", sweeps)
		}

		// The backend has called this function, so it reads nothing but the partition.
		s.behind.Exec(t, fmt.Sprintf("ALTER TABLE part%d ADD CHECK (set_config('work_mem', '4321', false) IS NOT NULL)", next))
		if insert(1) == 0 {
			t.Error("a new constraint cost no sweep")
		}
		expectValues(t, c, "SHOW work_mem", "4321kB")
		expectValues(t, s.proxied.Dial(t), "SHOW work_mem", "4MB")
	})
}
