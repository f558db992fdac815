package flush

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestOneLookServesOtherNodesWhileNobodyWaitsForLong(t *testing.T) {
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		db := harness.StartPostgres(t, localpg.Options{Install: install}).NewDatabase(t, "CREATE TABLE t AS SELECT 1 AS k")
		node := func() func() map[string]int {
			c := db.Dial(t)
			c.MustQuery(t, "SET deadlock_timeout = '4s'; PREPARE look (oid[], text, text) AS "+sharedLookStatement.SQL)
			return func() map[string]int {
				fields := map[string]int{}
				for _, row := range c.MustQuery(t, "EXECUTE look('{}', '25ms', '1')") {
					number, name, _ := strings.Cut(row, "|")
					fields[name], _ = strconv.Atoi(number)
				}
				return fields
			}
		}
		first, second := node(), node()
		harness.Eventually(t, "a look that another node's has spared", func() bool {
			_, posted := first()["posted"]
			seen := second()
			if lasts := time.Duration(seen["lasts"]) * time.Millisecond; lasts > 3*lookLasts || lasts > 0 && seen["all"] > 0 {
				t.Fatalf("a bulletin has given %v", seen)
			}
			return posted && seen["lasts"] > 0
		})

		holder, waiter := db.Dial(t), db.Dial(t)
		holder.MustQuery(t, "BEGIN; UPDATE t SET k = 2")
		harness.Must(t, waiter.Send(harness.Query("UPDATE t SET k = 3")))
		table, _ := strconv.Atoi(db.Value(t, "SELECT 't'::regclass::oid"))
		waited := func() float64 {
			seconds, _ := strconv.ParseFloat(db.Value(t, "SELECT COALESCE(max(date_part('epoch', clock_timestamp() - waitstart)), 0) FROM pg_locks"), 64)
			return seconds
		}
		harness.Eventually(t, "a wait that nears its look for a deadlock", func() bool {
			near := waited() > 2.4 // three fifths of its timeout
			looks := []map[string]int{first(), second()}
			if near && (looks[0]["NULL"] != table || looks[1]["NULL"] != table) && waited() < 4 {
				t.Fatalf("the nodes see %v, and not table %d", looks, table)
			}
			return near
		})
	})
}
