package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// skippingMerge meets the row that writers has stored.
const skippingMerge = "MERGE INTO t USING (VALUES (1)) s (k) ON t.k = s.k WHEN NOT MATCHED THEN INSERT (k) VALUES (s.k)"

func TestMergeThatShowsNoCountMakesTheRowThatItMetDurable(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.behind.Exec(t,
			"CREATE FUNCTION in_sql() RETURNS void LANGUAGE sql AS $$ "+skippingMerge+" $$",
			"CREATE FUNCTION parsed() RETURNS void BEGIN ATOMIC "+skippingMerge+"; END",
			"CREATE FUNCTION in_block() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "+skippingMerge+"; RETURN NULL; END $$",
			"CREATE TABLE triggering (); CREATE TRIGGER fill AFTER DELETE ON triggering EXECUTE FUNCTION in_block()",
			"CREATE FUNCTION branch() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF false THEN INSERT INTO keyless VALUES ('a'); END IF; END $$")
		statements := []string{
			"SELECT in_sql()", "SELECT parsed()", "DELETE FROM triggering", "DO $$ BEGIN " + skippingMerge + "; END $$",
			"EXPLAIN ANALYZE " + skippingMerge, "EXPLAIN ANALYZE EXECUTE m",
		}
		if install.Major >= 17 {
			statements = append(statements, "WITH m AS ("+skippingMerge+" RETURNING t.k) TABLE m", "COPY ("+skippingMerge+" RETURNING t.k) TO STDOUT")
		}
		db := s.proxied.With("synchronous_commit", "on")
		for _, sql := range statements {
			for _, step := range []harness.Step{harness.Query(sql), harness.Extended(sql)} {
				c := db.Dial(t)
				c.MustQuery(t, "PREPARE m AS "+skippingMerge)
				expectWait(t, s, c, step, sql)
				c.Close()
			}
		}
		db.Dial(t).MustQuery(t, "SELECT branch()")
	})
}

func TestMergeWaitsForTheStandbyOnlyIfItMayInsert(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		db := s.proxied.With("synchronous_commit", "on")
		const deleting = "MERGE INTO keyless USING (SELECT 1 inserted_at) s ON false WHEN MATCHED THEN DELETE"
		for _, step := range []harness.Step{harness.Query(deleting), harness.Extended(deleting)} {
			expectEnding(t, db.Dial(t).Do(step), "", "I")
		}
		db.Dial(t).MustQuery(t, "PREPARE m AS "+deleting+"; EXECUTE m")
		const unseen = "DO $$ BEGIN EXECUTE 'PREPARE m AS " + skippingMerge + "'; END $$"
		for _, skip := range []struct{ before, messages string }{
			{"", "Q WITH w AS (SELECT) " + skippingMerge},
			{"BEGIN; " + skippingMerge, "Q COMMIT"},
			{"", "Q PREPARE m AS " + skippingMerge + "; EXECUTE m"},
			{"PREPARE m AS SELECT 1", "Q DEALLOCATE m; PREPARE m AS " + skippingMerge + "; EXECUTE m"},
			{"PREPARE m AS " + skippingMerge, "P - EXECUTE m | B | E | S"},
			{"PREPARE m AS " + skippingMerge, "B m | E | S"},
		} {
			c := db.Dial(t)
			c.MustQuery(t, skip.before)
			expectWait(t, s, c, parseMessages(t, skip.messages), skip.before+" / "+skip.messages)
			c.Close()
		}
		for _, messages := range []string{"Q EXECUTE m", "B m | E | S"} {
			c := db.Dial(t)
			c.MustQuery(t, "BEGIN; "+unseen+"; ROLLBACK")
			expectWait(t, s, c, parseMessages(t, messages), unseen+" / "+messages)
			c.Close()
		}
	})
}
