package sessions

import (
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Pipelines of the same reads in opposite orders share convoys, while a counter rises.
func TestPipelinedReadsKeepTheirOrderAndTheirTime(t *testing.T) {
	eachRidingStage(t, nil, func(t *testing.T, s *stage) {
		const a, b = "SELECT n, now() FROM counter", "SELECT c.n, now() FROM counter c"
		s.behind.Exec(t, "CREATE UNLOGGED TABLE counter AS SELECT 0 AS n")
		var readers, writer sync.WaitGroup
		direct, done := s.behind.Dial(t), make(chan struct{})
		writer.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					direct.Query("UPDATE counter SET n = n + 1")
				}
			}
		})
		for i := range 8 {
			c, step := s.proxied.Dial(t), [...]harness.Step{pipelined(a, b, b, a), pipelined(b, a, a, b)}[i%2]
			readers.Go(func() {
				for round := 0; round < 30 && !t.Failed(); round++ {
					if rows := c.Do(step).Rows(); len(rows) != 4 || !isOneTransaction(rows) {
						t.Errorf("a pipeline has read %q", rows)
					}
				}
			})
		}
		readers.Wait()
		close(done)
		writer.Wait()
		if s.reads(t, "merged") == 0 {
			t.Error("none was merged")
		}
	})
}

// isOneTransaction takes rows of a counter and a time.
func isOneTransaction(rows []string) bool {
	last, began := 0, ""
	for i, row := range rows {
		count, now, _ := strings.Cut(row, "|")
		n, err := strconv.Atoi(count)
		if err != nil || n < last || i > 0 && now != began {
			return false
		}
		last, began = n, now
	}
	return true
}

func TestReadsRideOnLentBackends(t *testing.T) {
	t.Parallel()
	harness.EachUndisturbed(t, func(t *testing.T, pg *harness.Postgres) {
		s := newTenants(t, pg, allRide)
		for _, c := range s.clients[2:8] {
			s.both(t, c, harness.Query("INSERT INTO notes VALUES (1, '2020-02-03 04:05')"))
			harness.Eventually(t, "a read to be merged", func() bool {
				s.both(t, c, harness.Query("SELECT mine()"))
				before := s.reads(t, "merged")
				s.both(t, c, harness.Extended("SELECT *, current_setting('app.tenant', true) FROM notes WHERE at < $1", "2020-02-03 04:06"))
				return s.reads(t, "merged") > before
			})
			for _, sql := range []string{"SELECT set_config('DateStyle', 'default', true) FROM notes", "SELECT set_config('TimeZone', NULL, true) FROM notes", "SELECT reset_val FROM pg_settings WHERE name = 'TimeZone'"} {
				s.both(t, c, harness.Query("SELECT mine()"), harness.Query(sql))
			}
		}
	})
}
