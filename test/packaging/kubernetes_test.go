//go:build packaging

package packaging

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The test does what the kubelet would: it mounts the files, fills in the pod's address and asks the probes.
func TestManifestStartsANode(t *testing.T) {
	db, dir := harness.Newest(t).NewDatabase(t, "CREATE TABLE t (a int)"), t.TempDir()
	text, err := os.ReadFile("../../packaging/kubernetes.yaml")
	harness.Must(t, err)
	manifest := strings.NewReplacer("/etc/pgcarpool/config", dir, "/etc/pgcarpool/secret", dir, `"$(POD_IP):6432"`, "127.0.0.1:6432",
		"postgres://pgcarpool@db.example.com:5432/postgres", db.URL()).Replace(string(text))
	find := func(pattern string) string { return regexp.MustCompile(pattern).FindStringSubmatch(manifest)[1] }
	harness.Must(t, os.WriteFile(filepath.Join(dir, "pgcarpool.toml"), []byte(find(`(?s)pgcarpool.toml: \|(.*?)---`)), 0o600))
	harness.Must(t, os.WriteFile(filepath.Join(dir, "password"), []byte("secret"), 0o600))

	node := harness.NewProxy(t, db.URL())
	node.Args = append(strings.Split(find(`args: \[(.*)\]`), ", "), harness.TrustAll(t))
	node.Addr, node.HTTP = "127.0.0.1:"+find(`postgres, containerPort: (\d+)`), "127.0.0.1:"+find(`http, containerPort: (\d+)`)
	node.Start(t)
	node.AwaitReady(t)
	for _, probe := range []string{"startup", "readiness", "liveness"} {
		response, err := http.Get("http://" + node.HTTP + find(probe+`Probe:\s+httpGet: \{path: (\S+),`))
		harness.Must(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Errorf("the %s probe got %s", probe, response.Status)
		}
	}
	db.Via(node.Addr).Exec(t, "INSERT INTO t VALUES (1)")
}
