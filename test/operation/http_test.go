package operation

import (
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func get(t *testing.T, proxy *harness.Proxy, path string) (status int, body string) {
	t.Helper()
	response, err := http.Get("http://" + proxy.HTTP + path)
	harness.Must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	harness.Must(t, err)
	return response.StatusCode, string(text)
}

func wantStatus(t *testing.T, proxy *harness.Proxy, path string, want int) {
	t.Helper()
	if status, body := get(t, proxy, path); status != want {
		t.Errorf("%s: got %d, want %d: %s", path, status, want, body)
	}
}

func TestReadinessFollowsTheDatabase(t *testing.T) {
	t.Parallel()
	pg := harness.StartPostgres(t, localpg.Options{})
	pg.Admin().Exec(t, createEvents)
	harness.Must(t, pg.Crash())

	proxy := harness.NewProxy(t, pg.URL)
	proxy.Start(t)
	proxy.AwaitLog(t, "listening")
	for range 2 {
		wantStatus(t, proxy, "/readyz", http.StatusServiceUnavailable)
		wantStatus(t, proxy, "/healthz", http.StatusOK)

		harness.Must(t, pg.Restart(t.Context()))
		proxy.AwaitReady(t)
		pg.Admin().Via(proxy.Addr).Exec(t, insertEvent)

		harness.Must(t, pg.Crash())
		harness.Eventually(t, "the node to notice", func() bool { return !proxy.Ready() })
	}
}

// A series that first appears with the value 1 escapes increase(), so the alerts
// need theirs from the start.
func TestAlertsAndManualNameMetricsOfAFreshNode(t *testing.T) {
	t.Parallel()
	metrics := newSite(t).Metrics(t)
	selector := regexp.MustCompile(`(pgcarpool_\w+)(?:\{(\w+)[=!~]+"([\w|]+)"\})?`)
	for _, path := range append(released("metrics.txt"), "../../packaging/alerts.yml", "../../docs/operation.md", "../../docs/monitoring.md") {
		uses := selector.FindAllStringSubmatch(readFile(t, path), -1)
		if len(uses) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, use := range uses {
			for value := range strings.SplitSeq(use[3], "|") {
				if !hasSeries(metrics, use[1], use[2], value) {
					t.Errorf("%s: a node has no series for %s", path, use[0])
				}
			}
		}
	}
}

func hasSeries(metrics harness.Metrics, name, label, value string) bool {
	for series := range metrics {
		got, labels, _ := strings.Cut(series, "{")
		if (got == name || got == name+"_bucket") && (label == "" || strings.Contains(labels, label+`="`+value+`"`)) {
			return true
		}
	}
	return false
}

func TestProfilesAreServedOnRequest(t *testing.T) {
	t.Parallel()
	config := tempFile(t, "")
	s := newSite(t, "--config", config)
	wantStatus(t, s.Proxy, "/debug/pprof/heap", http.StatusNotFound)

	writeFile(t, config, "pprof = true")
	s.console.Exec(t, "RELOAD")
	wantStatus(t, s.Proxy, "/debug/pprof/heap", http.StatusOK)
	wantStatus(t, s.Proxy, "/debug/pprof/profile?seconds=1", http.StatusOK)
	wantStatus(t, s.Proxy, "/debug/pprof/cmdline", http.StatusNotFound)
}

func TestLogIsJSONAndNothingShowsThePassword(t *testing.T) {
	t.Parallel()
	const password = "never-shown"
	admin := harness.Newest(t).Admin()
	s := newSite(t, "--upstream", admin.As(admin.User, password).URL(), "--log-format=json", "--log-level=debug")
	wantRefusal(t, s.proxied.As("no\n\"such role", ""), "28000")

	s.AwaitLog(t, "such role")
	for line := range strings.Lines(s.Log(t)) {
		if !json.Valid([]byte(line)) {
			t.Errorf("not JSON: %s", line)
		}
	}
	_, metrics := get(t, s.Proxy, "/metrics")
	if all := s.Log(t) + metrics + strings.Join(s.show(t, "CONFIG", "value"), "\n"); strings.Contains(all, password) {
		t.Errorf("the password is in:\n%s", all)
	}
}
