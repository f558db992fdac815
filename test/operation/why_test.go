package operation

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMergedRequestShowsItsStatementAndTraceButNoValue(t *testing.T) {
	t.Parallel()
	const (
		trace   = "4bf92f3577b34da6a3ce929d0e0e4736"
		comment = "/*route='%2Fbuy',traceparent='00-" + trace + "-00f067aa0ba902b7-01'*/"
		shown   = "INSERT INTO events (n) VALUES (?)|" + comment
	)
	s := newSite(t)
	client, console := s.proxied.Dial(t), s.console.Dial(t)
	console.MustQuery(t, "PAUSE")
	harness.Must(t, client.Send(harness.Query("INSERT INTO events (n) VALUES (424242) "+comment)))
	harness.Eventually(t, "the row to wait", func() bool {
		return slices.Equal(s.show(t, "CLIENTS", "state", "statement", "comment"), []string{"merging|" + shown})
	})
	console.MustQuery(t, "RESUME")
	wantCode(t, client.Receive(), "")

	wantRows(t, s.show(t, "CLIENTS", "statement", "comment"), "|")
	harness.Eventually(t, "an exemplar", func() bool { return strings.Contains(s.openMetrics(t), `# {trace_id="`+trace+`"}`) })
	wantRows(t, s.show(t, "SLOW", "pid", "statement", "comment"), fmt.Sprint(client.PID, "|", shown))
}

func TestMergedReadIsAmongTheSlow(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--convoy-from", "0")
	client := s.proxied.Dial(t)
	harness.Eventually(t, "a merged read", func() bool {
		client.MustQuery(t, "-- name: Find\nSELECT n FROM events WHERE id = 424242")
		return slices.Contains(s.show(t, "SLOW", "statement", "comment"), "SELECT n FROM events WHERE id = ?|-- name: Find")
	})
}

func TestStatementThatCannotMergeIsNotAmongTheSlow(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.proxied.Exec(t, "CREATE TABLE other (id int)", "INSERT INTO other SELECT id FROM events")
	wantRows(t, s.show(t, "SLOW", "statement"))
}

func (s site) openMetrics(t *testing.T) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+s.HTTP+"/metrics", nil)
	harness.Must(t, err)
	request.Header.Set("Accept", "application/openmetrics-text")
	response, err := http.DefaultClient.Do(request)
	harness.Must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	harness.Must(t, err)
	return string(body)
}

func TestEachKindOfOverheadIsBookedToItsCause(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	client := s.proxied.Dial(t)
	for _, step := range []struct{ sql, kinds string }{
		{"SELECT count(*) FROM events", "check catalog"},
		{insertEvent, "study"},
		{"SET work_mem = '5MB'; SELECT count(*) FROM events", "sweep scrub"},
	} {
		before := s.Metrics(t)
		client.MustQuery(t, step.sql)
		for kind := range strings.FieldsSeq(step.kinds) {
			harness.Eventually(t, "a "+kind+" behind "+step.sql, func() bool {
				return s.Metrics(t).Since(before).Sum("pgcarpool_overhead_seconds_sum", `kind="`+kind+`"`) > 0
			})
		}
	}
	harness.Eventually(t, "a barrier", func() bool { // none is needed if the log has reached the disk by then
		client.MustQuery(t, "BEGIN; SET LOCAL synchronous_commit = off; "+insertEvent+"; COMMIT")
		return s.Metrics(t).Sum("pgcarpool_overhead_seconds_sum", `kind="barrier"`) > 0
	})
	costs := s.show(t, "COSTS", "work", "overhead", "total")
	for _, work := range []string{"passing through|false", "flush|false", "check|true", "sweep|true", "login|true", "lookup|true"} {
		if wantMentions(t, strings.Join(costs, "\n"), work+"|"); slices.Contains(costs, work+"|0") {
			t.Errorf("SHOW COSTS has no %s: %q", work, costs)
		}
	}
}
