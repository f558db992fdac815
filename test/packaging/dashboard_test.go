//go:build packaging

package packaging

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func startPrometheus(t *testing.T, targets ...string) (addr string) {
	t.Helper()
	dir, addr := t.TempDir(), harness.FreeAddr(t)
	config := fmt.Sprintf("scrape_configs: [{job_name: pgcarpool, scrape_interval: 1s, static_configs: [{targets: ['%s']}]}]", strings.Join(targets, "','"))
	harness.Must(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600))
	process, err := localpg.Spawn(exec.Command("prometheus", "--config.file="+dir+"/prometheus.yml", "--storage.tsdb.path="+dir, "--web.listen-address="+addr))
	harness.Must(t, err)
	t.Cleanup(func() { _ = process.End(os.Kill) })
	return addr
}

// givesNumber reports whether Prometheus answers a query with one.
func givesNumber(prometheus, query string) bool {
	response, err := http.PostForm("http://"+prometheus+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var answer struct {
		Data struct{ Result []struct{ Value [2]any } }
	}
	_ = json.NewDecoder(response.Body).Decode(&answer) // an error has no result
	for _, series := range answer.Data.Result {
		if series.Value[1] != "NaN" {
			return true
		}
	}
	return false
}

func TestEachQueryOfTheDashboardGivesANumber(t *testing.T) {
	var dashboard struct {
		Templating struct{ List []struct{ Query string } }
		Panels     []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../../packaging/grafana.json")
	harness.Must(t, err)
	harness.Must(t, json.Unmarshal(text, &dashboard))
	var queries []string
	for _, variable := range dashboard.Templating.List[1:] { // the first picks the data source
		queries = append(queries, regexp.MustCompile(`label_values\((\w+), (\w+)\)`).ReplaceAllString(variable.Query, `$1{$2!=""}`))
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	if want := strings.Count(string(text), `"expr"`) + strings.Count(string(text), "label_values"); len(queries) != want {
		t.Fatalf("found %d of %d queries", len(queries), want)
	}

	db := harness.Newest(t).NewDatabase(t, "CREATE TABLE t (a int)")
	file := filepath.Join(t.TempDir(), "pgcarpool.toml")
	harness.Must(t, os.WriteFile(file, fmt.Appendf(nil, "[upstreams.second]\nupstream = %q\ndatabases = %q", db.URL(), db.Database), 0o600))
	one, several := harness.StartProxy(t, db.URL()), harness.StartProxy(t, db.URL(), "--config", file)
	prometheus := startPrometheus(t, one.HTTP, several.HTTP)
	for upstream, node := range map[string]*harness.Proxy{".*": one, "second": several} {
		client := db.Via(node.Addr).Dial(t)
		variables := strings.NewReplacer("$instance", node.HTTP, "$upstream", upstream, "$__rate_interval", "1m")
		for _, query := range queries {
			harness.Eventually(t, "a number from "+query, func() bool {
				client.MustQuery(t, "INSERT INTO t VALUES (1)")
				client.MustQuery(t, "SELECT count(*) FROM t")
				return givesNumber(prometheus, variables.Replace(query))
			})
		}
	}
}
