package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Unlogged rows leave nothing in the log, so only a barrier makes the row durable that their trigger has met.
const skippingTriggers = `CREATE UNLOGGED TABLE job AS SELECT 1 n; CREATE UNLOGGED TABLE vetoed AS SELECT 1 n; CREATE UNLOGGED TABLE routed (n int);
CREATE UNLOGGED TABLE both_ways (n int);
CREATE TRIGGER skip AFTER INSERT OR UPDATE OR DELETE ON job FOR EACH ROW EXECUTE FUNCTION skip_again();
CREATE TRIGGER skip BEFORE UPDATE OR DELETE ON vetoed FOR EACH ROW EXECUTE FUNCTION skip_again();
CREATE TRIGGER skip BEFORE INSERT ON routed FOR EACH ROW EXECUTE FUNCTION skip_again();
CREATE TRIGGER a AFTER UPDATE ON both_ways FOR EACH ROW EXECUTE FUNCTION skip_again();
CREATE TRIGGER b AFTER UPDATE ON both_ways EXECUTE FUNCTION skip_again();
CREATE TRIGGER c AFTER UPDATE ON both_ways FOR EACH ROW EXECUTE FUNCTION skip_again()`

func TestRowTriggersSkipWaitsOnlyIfThereWasARow(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.behind.Exec(t, skippingTriggers)
		for _, send := range []func(string) harness.Step{harness.Query, func(sql string) harness.Step { return harness.Extended(sql) }} {
			for _, sql := range []string{"UPDATE job SET n = 1 WHERE n = 0", "DELETE FROM job WHERE n = 0", "UPDATE vetoed SET n = 1 WHERE n = 0"} {
				expectEnding(t, s.proxied.Dial(t).Do(send(sql)), "", "I")
			}
			for _, sql := range []string{
				"UPDATE job SET n = 1", "UPDATE vetoed SET n = 1", "DELETE FROM vetoed", "INSERT INTO routed SELECT 1", "UPDATE both_ways SET n = 1",
				"WITH w AS (UPDATE job SET n = 1) DELETE FROM job WHERE false",
			} {
				expectWait(t, s, s.proxied.Dial(t), send(sql), sql)
			}
		}
		expectEnding(t, s.proxied.Dial(t).Query("DO 'BEGIN PERFORM skip(); PERFORM 1/0; END'"), "22012", "I")
	})
}
