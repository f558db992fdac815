package operation

import (
	"strconv"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// What drivers and pools send beside each statement gets a direct client's answer, and keeps a client docked.
func TestErrandsAreAnsweredInTheDock(t *testing.T) {
	t.Parallel()
	prepare := harness.Step{harness.Parse("s", insertEvent), harness.Sync()}
	errands := []harness.Step{
		prepare, harness.Query("DEALLOCATE s"), prepare, {harness.CloseStatement("s"), harness.Sync()}, prepare, harness.Query("DISCARD ALL"),
		prepare, harness.Query("CLOSE ALL; UNLISTEN *; SELECT pg_advisory_unlock_all(); DEALLOCATE ALL"), harness.Query("-- ping"), harness.Query("RESET ALL"),
	}
	c := dock(t, newSite(t))
	direct := c.direct.Dial(t)
	play := func(steps ...harness.Step) {
		for _, step := range steps {
			want := direct.Do(step).String()
			for _, client := range c.clients {
				if got := client.Do(step).String(); got != want {
					t.Fatalf("got:\n%s\nwant:\n%s", got, want)
				}
			}
		}
	}
	harness.Eventually(t, "the clients to stay docked", func() bool {
		c.park(t)
		c.console.Exec(t, "RESUME")
		for _, client := range c.clients {
			wantCode(t, client.Receive(), "")
		}
		play(errands...)
		return int(c.Metrics(t).Sum("pgcarpool_docked_connections")) == len(c.clients)
	})
	play(harness.Query("DEALLOCATE s"), prepare, prepare)
}

// A docked client reads its own rows, in a convoy or alone.
func TestDockedClientsReadMergesOnlyInACrowd(t *testing.T) {
	t.Parallel()
	for from, merges := range map[string]bool{"16": false, "0": true} {
		t.Run("convoy-from="+from, func(t *testing.T) {
			t.Parallel()
			c := dock(t, newSite(t, "--convoy-from", from))
			stored := 0
			for range 3 {
				c.park(t)
				c.console.Exec(t, "RESUME")
				for _, client := range c.clients {
					wantCode(t, client.Receive(), "")
				}
				stored += len(c.clients)
				for _, client := range c.clients {
					wantRows(t, client.MustQuery(t, "SELECT count(*) FROM events"), strconv.Itoa(stored))
				}
			}
			if merged := c.Metrics(t).Sum("pgcarpool_reads_total", `outcome="merged"`); (merged > 0) != merges {
				t.Errorf("%v reads that came one at a time have had a convoy", merged)
			}
		})
	}
}
