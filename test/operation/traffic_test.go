package operation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestPassedRequestsAreCountedByDatabaseAndRole(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--max-labelled-logins=1", "--study-wait=1m")
	client := s.proxied.Dial(t)
	wantCode(t, client.Do(harness.Query("SELECT pg_sleep(0.2)"), harness.Extended("TABLE events"),
		harness.Query("BEGIN; TABLE events"), harness.Query("TABLE events"), harness.Query("COMMIT")), "")
	into(s.proxied, "postgres").Exec(t, "SELECT now()")

	m, mine := s.Metrics(t), []string{fmt.Sprintf("database=%q", s.direct.Database), fmt.Sprintf("role=%q", s.direct.User)}
	got := []float64{m.Sum("pgcarpool_request_seconds_count", mine...), m.Sum("pgcarpool_transactions_total", mine...), m.Sum("pgcarpool_transactions_total", `role="(other)"`)}
	if seconds := m.Sum("pgcarpool_request_seconds_sum", mine...); !slices.Equal(got, []float64{5, 3, 1}) || seconds < 0.2 {
		t.Errorf("requests, transactions and those of others: %v, in %v s", got, seconds)
	}
}

func TestClientsShowWhoBlocksThemAndForHowLong(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	began := time.Now()
	outsider, middle, last := s.direct.Dial(t), s.proxied.Dial(t), s.proxied.Dial(t)
	outsider.MustQuery(t, "BEGIN; LOCK audited")
	middle.MustQuery(t, "BEGIN; LOCK events; SELECT pg_sleep(0.2)")
	harness.Must(t, middle.Send(harness.Query("TABLE audited")))
	harness.Must(t, last.Send(harness.Query(insertEvent)))
	want := []string{fmt.Sprint(middle.PID, "|backend ", outsider.PID), fmt.Sprint(last.PID, "|", middle.PID)}
	slices.Sort(want)
	harness.Eventually(t, fmt.Sprint("the blockers ", want), func() bool { return slices.Equal(s.show(t, "CLIENTS", "pid", "blocked_by"), want) })

	var present, active, merging float64
	times := s.show(t, "CLIENTS", "blocked_by", "state_s", "active_s", "merging_s")[1] // letters sort behind digits
	_, err := fmt.Sscanf(times, "backend %d|%g|%g|%g", new(int), &present, &active, &merging)
	if err != nil || present < 0.1 || active < 0.3 || active > time.Since(began).Seconds() || merging != 0 {
		t.Errorf("blocked for %v s, active for %v, merging for %v, error %v", present, active, merging, err)
	}

	s.console.Exec(t, fmt.Sprint("KILL ", middle.PID))
	wantCode(t, last.Receive(), "")
}
