package sessions

import (
	"strconv"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// On a direct connection a client's IDs rise, whatever the sequence's cache.
func TestIDsFromACachedSequenceRise(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		s.behind.Exec(t, "CREATE TABLE cached (id bigint GENERATED ALWAYS AS IDENTITY (CACHE 1000), n int)")
		var wg sync.WaitGroup
		for _, db := range []harness.Target{s.behind, s.proxied} {
			for range 8 {
				c := db.Dial(t)
				wg.Go(func() {
					last := 0
					for n := range 100 {
						source := "VALUES ($1)"
						if n%10 == 9 {
							source = "SELECT $1::int" // passes through
						}
						replies := c.Do(harness.Extended("INSERT INTO cached (n) "+source+" RETURNING id", n))
						id, _ := strconv.Atoi(append(replies.Rows(), "")[0])
						if id <= last {
							t.Errorf("%s, after ID %d:\n%v", db.Addr, last, replies)
							return
						}
						last = id
					}
				})
			}
		}
		wg.Wait()
	})
}
