//go:build packaging

package packaging

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const chart = "../../packaging/helm"

type probe struct {
	HTTPGet struct{ Path, Port string } `yaml:"httpGet"`
}

type container struct {
	Args  []string
	Ports []struct {
		Name   string
		Number int `yaml:"containerPort"`
	}
	Mounts []struct {
		Name string
		Path string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	Startup   probe `yaml:"startupProbe"`
	Readiness probe `yaml:"readinessProbe"`
	Liveness  probe `yaml:"livenessProbe"`
}

// object has what the kubelet would read of a ConfigMap or a Deployment.
type object struct {
	Data map[string]string
	Spec struct {
		Template struct {
			Spec struct {
				Containers []container
				Volumes    []struct {
					Name      string
					ConfigMap struct{ Name string } `yaml:"configMap"`
					Secret    struct {
						Name string `yaml:"secretName"`
					}
				}
			}
		}
	}
}

// render lints the chart with those values, and returns its objects by kind and name.
func render(t *testing.T, values map[string]string) map[string]object {
	t.Helper()
	text, err := yaml.Marshal(values)
	harness.Must(t, err)
	file := filepath.Join(t.TempDir(), "values.yaml")
	harness.Must(t, os.WriteFile(file, text, 0o600))
	harness.Run(t, ".", "helm", "lint", "--strict", chart, "--values", file)
	objects := map[string]object{}
	for decoder := yaml.NewDecoder(strings.NewReader(harness.Run(t, ".", "helm", "template", "proxy", chart, "--values", file))); ; {
		var next struct {
			Kind     string
			Metadata struct{ Name string }
			Object   object `yaml:",inline"`
		}
		if err = decoder.Decode(&next); errors.Is(err, io.EOF) {
			return objects
		}
		harness.Must(t, err)
		objects[next.Kind+"/"+next.Metadata.Name] = next.Object
	}
}

// The test does what the kubelet would: it mounts the files, fills in the pod's address and asks the probes.
func TestChartStartsANode(t *testing.T) {
	db, keys := harness.Newest(t).NewDatabase(t, "CREATE TABLE t (a int)"), t.TempDir()
	harness.Run(t, keys, "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=node", "-out", "cert", "-keyout", "key")
	objects := render(t, map[string]string{"image": "pgcarpool:1", "upstream": db.URL() + `&application_name="a"`, "tlsSecret": "keys"})
	objects["Secret/pgcarpool"] = object{Data: map[string]string{"password": "secret"}}
	objects["Secret/keys"] = object{Data: map[string]string{"tls.crt": harness.Run(t, keys, "cat", "cert"), "tls.key": harness.Run(t, keys, "cat", "key")}}
	pod := objects["Deployment/proxy"].Spec.Template.Spec
	proxy := pod.Containers[0]

	folders := map[string]string{}
	for _, volume := range pod.Volumes {
		folders[volume.Name] = t.TempDir()
		for _, source := range []string{"ConfigMap/" + volume.ConfigMap.Name, "Secret/" + volume.Secret.Name} {
			for name, text := range objects[source].Data {
				harness.Must(t, os.WriteFile(filepath.Join(folders[volume.Name], name), []byte(text), 0o600))
			}
		}
	}
	inPod := []string{"$(POD_IP)", "127.0.0.1"}
	for _, mount := range proxy.Mounts {
		inPod = append(inPod, mount.Path, folders[mount.Name])
	}
	ports := map[string]string{}
	for _, port := range proxy.Ports {
		ports[port.Name] = fmt.Sprint("127.0.0.1:", port.Number)
	}

	node := harness.NewProxy(t, db.URL())
	node.Args, node.Addr, node.HTTP = nil, ports["postgres"], ports["http"]
	for _, arg := range append(proxy.Args, harness.TrustAll(t)) {
		node.Args = append(node.Args, strings.NewReplacer(inPod...).Replace(arg))
	}
	node.Start(t)
	node.AwaitReady(t)
	for _, probe := range []probe{proxy.Startup, proxy.Readiness, proxy.Liveness} {
		response, err := http.Get("http://" + ports[probe.HTTPGet.Port] + probe.HTTPGet.Path)
		harness.Must(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Errorf("%s got %s", probe.HTTPGet.Path, response.Status)
		}
	}
	harness.Run(t, ".", "psql", strings.Replace(db.Via(node.Addr).URL(), "sslmode=disable", "sslmode=require", 1), "-c", "INSERT INTO t VALUES (1)")
}

func TestChartNamesAValueThatIsMissing(t *testing.T) {
	for given, missing := range map[string]string{"image": "upstream", "upstream": "image"} {
		out, err := exec.CommandContext(t.Context(), "helm", "template", "proxy", chart, "--set", given+"=x").CombinedOutput()
		if err == nil || !strings.Contains(string(out), "Set "+missing) {
			t.Errorf("without %s, helm printed:\n%s", missing, out)
		}
	}
}
